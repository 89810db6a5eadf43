"""An outdated copy of the archive is accepted after a clone has run on it, and the real archive is then refused.

Promises: B1 (a write survives any migration), and "An outdated copy of the archive is refused" in docs/operations/archive.md.

Trigger: the operator copies the archive, and runs `restore --clone` on that copy, to keep the drill away from
the real archive. The clone raises the sequence number of the copy above that of the source. The source changes
its own archive meanwhile. After the drill, its service restarts on the directory of the copy by mistake, and
one group moves to the archive. The operator then corrects the directory.

Expected: the copy takes no pack, and all groups are readable with the real archive.
With `--control`, no clone runs on the copy.
"""

import contextlib
import shutil
import signal
import subprocess
import time

from _archive_load import run_archive_load

from harness import Cluster, run_main, start_cluster
from harness.values import find_bad_reads, write_groups

DRILL_DURATION_S = 30


def restart_archive(cluster, directory) -> None:
    archive = cluster.archives[0]
    archive.stop(signal.SIGTERM)
    archive.data_directory = directory
    archive.start()


def run_drill(clone: Cluster) -> None:
    try:
        clone.add_archive()
        for number in range(1, 6):
            clone.define_node(number)
        for number in clone.nodes_by_number:
            clone.start_node(number)
        clone.run_checked_command("restore", "--clone")
        with run_archive_load(clone.create_client(), 1, "drill"):
            time.sleep(DRILL_DURATION_S)
    finally:
        clone.kill_servers()


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5, shard_count=1) as source:
        client, archive = source.create_client(), source.archives[0]
        source.run_checked_command("backup")
        clone = Cluster(
            0, base_port=7500, directory=source.directory / "drill", omits_stopped_nodes=True
        )
        real_directory, copy_directory = archive.data_directory, clone.directory / "archive-1"
        archive.stop(signal.SIGTERM)
        shutil.copytree(real_directory, copy_directory)
        archive.start()
        values = write_groups(client, "user", 2, 5_000)
        source.run_checked_command("move", "user-0/group", "archive")
        if is_control:
            time.sleep(DRILL_DURATION_S)
        else:
            run_drill(clone)

        restart_archive(source, copy_directory)
        is_moved = False
        with contextlib.suppress(subprocess.TimeoutExpired):
            result = source.run_command("move", "user-1/group", "archive", timeout_s=8)
            is_moved = result.returncode == 0
        restart_archive(source, real_directory)
        time.sleep(5)
        failures = find_bad_reads(client, values)
        print(f"with the real archive: warnings={str(source.get_status()['warnings'])[:600]}")
        print("expected: is_moved=False, failed reads {}")
        print(f"actual:   {is_moved=}, failed reads {failures}")
        return is_moved or bool(failures)


run_main(reproduce_bug)
