"""Promise O9: a value of `policy set` holds once the command has succeeded.

Trigger: `tiermem backup` directly follows `policy set backup.enabled=true`.

Expected: no backup fails with "backup.enabled is false".
With --control, 1.5 s pass between the two commands.
"""

import time

from harness import run_main, start_deployment

TRIAL_COUNT = 10


def check_policy(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster, refusal_count = deployment.create_cluster(), 0
        for _ in range(TRIAL_COUNT):
            cluster.run_checked_command("policy", "set", "backup.enabled=false")
            time.sleep(1.2)
            cluster.run_checked_command("policy", "set", "backup.enabled=true")
            time.sleep(1.5 if is_control else 0)
            refusal_count += "backup.enabled is false" in cluster.run_command("backup").stderr
        print(f"expected: 0 refusals\nactual:   {refusal_count} of {TRIAL_COUNT}")
        return refusal_count > 0


run_main(check_policy)
