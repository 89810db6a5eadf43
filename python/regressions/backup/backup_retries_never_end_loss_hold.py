"""Promise X1; operations.md: if the archive fills during the hold of a restored cluster, `status`
names the hold, and `tiermem erase` ends it, so that deletions make space.

Trigger: as in restored_cluster_keeps_archive_full.py, but the refused upload is a backup, which the
cluster retries by itself. With the default `backup.max_age`, the retry delay grows to 60 s.

Expected: the backup reaches the archive within TIMEOUT_S of the first refusal.
With --control, `backup.max_age` is 1 min, which limits the retry delay to 20 s.
"""

import contextlib
import os
import subprocess
import time

import tiermem
from harness import run_main, start_deployment

CONFIG = 'archive.emulator.capacity = "12 MiB"\n'
TIMEOUT_S = 260


def check_backup(is_control: bool) -> bool:
    with start_deployment(CONFIG + ('backup.max_age = "1m"\n' if is_control else "")) as deployment:
        source = deployment.create_cluster("--shards", "1")
        group = tiermem.Client(source.endpoints, timeout=60).group("app", "old")
        group.commit(puts={"state": os.urandom(8 << 20)})
        group.set_target("archive")
        group.move("archive")
        source.run_checked_command("backup")
        source.stop_nodes()
        cluster = deployment.restore_cluster()
        client = tiermem.Client(cluster.endpoints, timeout=30)
        client.group("app", "old").delete()
        time.sleep(3)
        cluster.run_checked_command("backup")
        value = os.urandom(5 << 20)
        client.group("app", "new").commit(puts={"state": value})
        start_time = time.monotonic()
        # The request stands for the periodic backup, which is due after 10 minutes.
        with contextlib.suppress(subprocess.TimeoutExpired):
            cluster.run_checked_command("backup", timeout_s=5)
            raise RuntimeError("the archive is not full")
        time.sleep(5)
        status_text = cluster.run_command("status").stdout
        if "frees no space" not in status_text or "tiermem erase" not in status_text:
            print(f"expected: a warning that names the hold\nactual:   {status_text}")
            return True
        cluster.run_checked_command("erase", timeout_s=TIMEOUT_S)
        while (elapsed_s := time.monotonic() - start_time) < TIMEOUT_S:
            if deployment.find_archive_files(value[1000:1032]):
                print(f"the backup reached the archive after {elapsed_s:.0f} s")
                return False
            time.sleep(2)
        print(cluster.run_command("status").stdout)
        print(f"expected: a backup within {TIMEOUT_S} s\nactual:   the archive lacks the value")
        return True


run_main(check_backup)
