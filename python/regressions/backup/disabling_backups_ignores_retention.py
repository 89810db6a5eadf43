"""`backup.enabled=false` deletes the current backup of an idle shard at once, not after the retention.

Promise: docs/reference/configuration.md ("those of the shards are deleted after the retention") and X3 (`--at` works within it).
Trigger (plain use): the shards have been unchanged for longer than `backup.retention` when backups are turned off.
Expected: `restore --at` with a time 8 s ago, when backups were on and `current`, succeeds; the retention is 20 s.
Control: the backups are new when they are turned off.
"""

import os
import time

import tiermem
from harness import run_main, start_deployment
from harness.deployment import format_current_time, get_backup_status_line

RETENTION_S = 20


def reproduce_bug(is_control: bool) -> bool:
    with start_deployment(f'[backup]\nmax_age = "12s"\nretention = "{RETENTION_S}s"') as deployment:
        source = deployment.create_cluster("--shards", "1")
        tiermem.Client(source.endpoints).group("bela", "group").commit(
            puts={"state": os.urandom(1 << 20)}
        )
        source.run_checked_command("backup")
        time.sleep(1 if is_control else RETENTION_S + 2)
        print(get_backup_status_line(source))
        restore_time = format_current_time()
        source.run_checked_command("policy", "set", "backup.enabled=false")
        time.sleep(8)
        source.stop_nodes()
        result = deployment.start_empty_nodes().run_command("restore", "--at", restore_time)
        print(
            f"restore --at: expected exit code 0, actual {result.returncode}: {result.stderr.splitlines()[-1]}"
        )
        return result.returncode != 0


if __name__ == "__main__":
    run_main(reproduce_bug)
