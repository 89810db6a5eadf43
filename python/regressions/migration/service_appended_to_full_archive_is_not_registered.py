"""A service that is appended to a full archive takes backups, but a restore does not require it.

Trigger: both bundled services refuse uploads, and a third is appended. A value is overwritten, and
`tiermem backup` runs. All nodes are lost, and the third service lacks its volume during the restore.
With --control, the services get space before the backup.

Expected: the restore fails, or returns the value of the last backup that succeeded.
"""

import contextlib
import subprocess

from _archive_proxy import FAST_ARCHIVE_CONFIG

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(config=FAST_ARCHIVE_CONFIG, shard_count=1, archive_count=2) as cluster:
        expected = "old"
        cluster.run_checked_command("put", "ana/chat/state", "--value", expected)
        cluster.run_checked_command("backup")
        first, second = cluster.archives
        for service in (first, second):
            service.set_faults(full=True)
        appended = cluster.add_archive()
        cluster.restart_all_nodes()
        cluster.poll_until_healthy(20)
        for service in (first, second) if is_control else ():
            service.set_faults()
        cluster.run_checked_command("put", "ana/chat/state", "--value", "new")
        # The first attempts go to the full services, and later ones avoid them.
        for _ in range(4):
            with contextlib.suppress(subprocess.TimeoutExpired):
                result = cluster.run_command("backup", timeout_s=15)
                print("backup:", result.returncode, result.stderr.strip())
                if result.returncode == 0:
                    expected = "new"
                    break

        cluster.stop_nodes()
        for service in (first, second):
            service.set_faults()
        appended.destroy()
        appended.start()
        for node in cluster.nodes:
            node.erase_directory()
        cluster.start_all_nodes()
        actual = None
        with contextlib.suppress(subprocess.TimeoutExpired):
            if cluster.run_command("restore", timeout_s=30).returncode == 0:
                actual = cluster.run_checked_command("get", "ana/chat/state")
        print(f"expected: {expected}, or None if the restore fails\nactual:   {actual}")
        return actual not in (None, expected)


run_main(reproduce_bug)
