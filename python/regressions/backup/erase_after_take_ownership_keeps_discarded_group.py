"""Promises E1 and E2: `erase` prints `erased` only when no node or pack has the data.

Trigger: the directories of a stopped cluster are copied. The cluster then archives a new group and
backs it up. Its disks are lost, the operator starts the copies, and runs `archive take-ownership`
and `backup`. The owner of that group then asks for its erasure.

Expected: after `erased`, no archive object has the value.
With --control, the group is written before the copy.
"""

import os
import shutil
import sys
import time

import tiermem
from harness import run_main, start_deployment, wait_until
from harness.deployment import select_directory

VALUE = os.urandom(2000)
DEADLINE_S = 60


def write_group(endpoints: str) -> None:
    group = tiermem.Client(endpoints, timeout=60).group("bela", "chat")
    group.commit(puts={"state": VALUE})
    group.move("archive")


def check_erasure(is_control: bool) -> bool:
    with start_deployment(f'[erasure]\ndeadline = "{DEADLINE_S}s"\n') as deployment:
        cluster = deployment.create_cluster("--shards", "2")
        if is_control:
            write_group(cluster.endpoints)
        cluster.run_checked_command("backup")
        cluster.stop_nodes()
        copy_directory = shutil.copytree(cluster.directory, deployment.directory / "copy")
        cluster.start_all_nodes()
        cluster.wait_until_healthy()
        if not is_control:
            write_group(cluster.endpoints)
        cluster.run_checked_command("backup")
        cluster.stop_nodes()

        shutil.rmtree(cluster.directory)
        select_directory(cluster, copy_directory)
        cluster.start_all_nodes()
        cluster.wait_until_healthy()
        wait_until(
            lambda: "take-ownership" in cluster.run_checked_command("status"),
            60,
            "status names take-ownership",
        )
        cluster.run_checked_command("archive", "take-ownership")
        cluster.run_checked_command("backup")
        print(cluster.run_checked_command("erase", "bela/chat", "--max-wait", "2m").strip())
        paths = deployment.find_archive_files(VALUE)
        print(f"expected: no file with the value\nactual:   {paths}")
        if "--beyond-deadline" in sys.argv:
            time.sleep(1.5 * DEADLINE_S)
            cluster.run_checked_command("erase", "bela/chat", "--max-wait", "2m")
            print(f"after the deadline and a second erase: {deployment.find_archive_files(VALUE)}")
            print(f"health: {cluster.get_status()['health']}")
        return bool(paths)


run_main(check_erasure)
