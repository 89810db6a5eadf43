"""Promises X1 and X2: `restore` uses the newest backup of each key range, and loses at most the writes
of the last `backup.max_age`.

Trigger: as in expired_loss_hold_deletes_only_backup.py, but the loss follows the split within
`backup.retention`, so the last backup from before the split still exists.

Expected: the restored groups have the values that were backed up after the split.
With --control, the shard does not split.
"""

import time

from _dropped_split import DroppedSplitScenario

from harness import run_main, start_deployment

CONFIG = '[backup]\nmax_age = "10s"\nretention = "1h"\n'


def check_restore(is_control: bool) -> bool:
    with start_deployment(CONFIG) as deployment:
        scenario = DroppedSplitScenario(deployment)
        namespace = scenario.find_namespace([5])
        scenario.write_groups(namespace, b"before the split")
        scenario.cluster.run_checked_command("backup")
        scenario.kill_survivors()
        if not is_control:
            scenario.split_shard(namespace)
        scenario.write_groups(namespace, b"after the split")
        time.sleep(30)
        print(f"the new value is in {deployment.find_archive_files(b'after the split')}")
        scenario.accept_loss()
        time.sleep(25)
        expected, actual = [b"after the split"] * 2, scenario.read_restored_values(namespace)
        print(f"expected: {expected}\nactual:   {actual}")
        return actual != expected


run_main(check_restore)
