"""Promise X2. operations.md: if all five members of a shard are gone, `tiermem restore` is the remedy.

Trigger: as in expired_loss_hold_deletes_only_backup.py, but the survivors also miss the split of a
second shard, which they resume and write to.

Expected: a plain `restore` returns both groups of the lost shard, whose backups exist.
With --control, the second shard does not split.
"""

import time

from _dropped_split import DroppedSplitScenario

from harness import run_main, start_deployment

CONFIG = '[erasure]\ndeadline = "48s"\nrestart_hold = "1s"\n'


def check_restore(is_control: bool) -> bool:
    with start_deployment(CONFIG) as deployment:
        scenario = DroppedSplitScenario(deployment)
        namespace, resumed_namespace = scenario.find_namespace([5]), scenario.find_namespace([3, 4])
        for name in (namespace, resumed_namespace):
            scenario.write_groups(name, b"value")
        scenario.cluster.run_checked_command("backup")
        scenario.kill_survivors()
        scenario.split_shard(namespace)
        if not is_control:
            scenario.split_shard(resumed_namespace)
        scenario.cluster.run_checked_command("policy", "set", "backup.max_age=10s")
        scenario.write_groups(namespace, b"value")
        time.sleep(30)
        loss_time = scenario.accept_loss()
        scenario.write_groups(resumed_namespace, b"after the loss")
        time.sleep(40)
        expected, actual = [b"value"] * 2, scenario.read_restored_values(namespace)
        if actual is None:
            print(f"with --at: {scenario.read_restored_values(namespace, '--at', loss_time)}")
        print(f"expected: {expected}\nactual:   {actual}")
        return actual != expected


run_main(check_restore)
