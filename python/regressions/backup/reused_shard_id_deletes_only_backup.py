"""Promises X1 and X2. backup.md: "The newest backup of a key range does not expire by any clock".

Trigger: as in expired_loss_hold_deletes_only_backup.py, but another shard splits after the accepted
loss. Unless that split is refused, its child gets the ID of the dropped child.

Expected: one of the restores returns both groups, which were backed up before any fault.
With --control, no shard splits after the loss.
"""

import secrets
import time

from _dropped_split import DroppedSplitScenario

from harness import run_main, start_deployment

CONFIG = '[erasure]\ndeadline = "48s"\nrestart_hold = "1s"\n'
VALUE = secrets.token_hex(12).encode()
SPLIT_REFUSAL = "may have the only backup of a dropped shard"


def check_restore(is_control: bool) -> bool:
    with start_deployment(CONFIG) as deployment:
        scenario = DroppedSplitScenario(deployment)
        namespace = scenario.find_namespace([5])
        other_namespace = scenario.find_namespace([0, 1, 2])
        scenario.write_groups(namespace, VALUE)
        scenario.cluster.run_checked_command("backup")
        scenario.kill_survivors()
        scenario.split_shard(namespace)
        scenario.cluster.run_checked_command("policy", "set", "backup.max_age=10s")
        scenario.write_groups(namespace, VALUE)
        time.sleep(30)
        loss_time = scenario.accept_loss()
        if not is_control:
            arguments = "shard", "split", "--at", f"{other_namespace}/m", "--timeout", "20s"
            result = scenario.cluster.run_command(*arguments, timeout_s=60)
            print(f"shard split exited with {result.returncode}: {result.stderr}")
            if result.returncode != 0 and SPLIT_REFUSAL not in result.stderr:
                raise RuntimeError(f"the split has failed without {SPLIT_REFUSAL!r}")
        for delay_s in [0, 50]:
            time.sleep(delay_s)
            print(f"after {delay_s} s, the value is in {deployment.find_archive_files(VALUE)}")
        expected = [VALUE] * 2
        for options in [(), ("--at", loss_time), ("--at", loss_time, "--accept-data-loss")]:
            if actual := scenario.read_restored_values(namespace, *options):
                break
        print(f"expected: {expected}\nactual:   {actual}")
        return actual != expected


run_main(check_restore)
