"""An outdated copy of the whole archive takes packs on each service that has not changed since the copy.

Promise: R3. Up to acfe92bb, the missing marker of one service made the cluster refuse all.

Trigger: the operator copies four idle services, and one group moves to the archive. 25 s later, all services
restart on their copies by mistake, and eight groups move. The operator then corrects the directories.

Expected: all groups are readable with the real archive.
With `--control`, the services restart on their own directories.
"""

import contextlib
import shutil
import subprocess
import time

from harness import run_main, start_cluster
from harness.values import find_bad_reads, write_groups


def restart_archives(cluster, directories) -> None:
    for archive in cluster.archives:
        archive.stop()
    for archive, directory in zip(cluster.archives, directories, strict=True):
        archive.data_directory = directory
        archive.start()


def reproduce_bug(is_control: bool, restart_delay_s: float = 25) -> bool:
    with start_cluster(5, shard_count=1, archive_count=4) as cluster:
        client = cluster.create_client()
        values = write_groups(client, "user", 9, 5_000)
        time.sleep(30)
        real_directories = [archive.data_directory for archive in cluster.archives]
        copies = [shutil.copytree(path, path.with_suffix(".copy")) for path in real_directories]
        cluster.run_checked_command("move", "user-0/group", "archive")
        time.sleep(restart_delay_s)
        restart_archives(cluster, real_directories if is_control else copies)
        for index in range(1, 9):
            with contextlib.suppress(subprocess.TimeoutExpired):
                cluster.run_command("move", f"user-{index}/group", "archive", timeout_s=5)
        restart_archives(cluster, real_directories)
        time.sleep(3)
        failures = find_bad_reads(client, values)
        print(f"expected: 0 reads fail\nactual:   {len(failures)}", *list(failures.values())[:1])
        return bool(failures)


if __name__ == "__main__":
    run_main(reproduce_bug)
