"""A change of `policy.time_scale` and a restart reset the backup age of a new cluster.

Promise: K1 ("a restore misses at most backup.max_age of writes"), K2 (`backup_overdue`).

Trigger: before the first backups, `time_scale` changes and the nodes restart, as when a user tries
some aging speeds. `backup.max_age` is 60 s, and this happens every 15 s.

Expected: 75 s after the commit, each shard has a backup, or `status` shows `backup_overdue`.

With --control, the nodes restart just as often, but `time_scale` stays.
"""

import signal
import time

from harness import run_main, start_cluster


def run(is_control):
    with start_cluster(config='[backup]\nmax_age = "60s"\n') as cluster:
        cluster.run_checked_command("put", "bela/trip/state", "--value", "Lisbon")
        start_time = time.monotonic()
        for index in range(1, 5):
            time.sleep(max(0, start_time + 15 * index - time.monotonic()))
            if not is_control:
                cluster.run_checked_command("policy", "set", f"policy.time_scale={index + 1}")
            cluster.restart_all_nodes(signal.SIGTERM)
            cluster.wait_until_healthy()
        time.sleep(max(0, start_time + 75 - time.monotonic()))
        status = cluster.get_status()
        backups, codes = (
            status["backups"],
            [condition["code"] for condition in status["conditions"]],
        )
        print("expected: no shard without a backup, or backup_overdue")
        print(
            f"actual:   {backups['missing_shard_count']} shards without a backup, age {backups['age_us'] / 1e6:.0f} s, conditions {codes}"
        )
        return backups["missing_shard_count"] > 0 and "backup_overdue" not in codes


run_main(run)
