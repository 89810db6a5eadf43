"""BACKUP-57: under archive faults, a shard once had no backup long after its split.

Promise: K1 (a restore misses at most `backup.max_age` of writes).
Trigger: the archive fails a fifth of its requests from the start, while a shard splits repeatedly under writes.
With --control, the archive has no faults. The bug was seen in one run, and this script has not shown it.

Expected: five times `backup.max_age` after the last split, each shard has a backup.
"""

import time

from harness import poll_until, run_main, start_deployment

MAX_AGE_S = 8


def check_backups(is_control: bool) -> bool:
    with start_deployment(f'[backup]\nmax_age = "{MAX_AGE_S}s"\n') as deployment:
        cluster = deployment.create_cluster("--shards", "1")
        deployment.set_archive_faults(unavailable_probability=0 if is_control else 0.2)
        client = cluster.create_client(timeout_s=30)
        for split_index in range(6):
            for index in range(20):
                client.group(f"user-{index}", "chat").commit({"state": bytes([split_index]) * 5000})
            cluster.run_checked_command("shard", "split", "--at", f"user-{split_index}")
            time.sleep(1)

        def count_missing_backups() -> int:
            return int(cluster.get_status()["backups"]["missing_shard_count"])

        is_complete = poll_until(lambda: count_missing_backups() == 0, 5 * MAX_AGE_S)
        print(f"shards without a backup: expected 0, actual {count_missing_backups()}")
        return not is_complete


run_main(check_backups)
