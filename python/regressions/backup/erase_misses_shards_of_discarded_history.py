"""Promises E1 and E2: after `tiermem erase`, no backup has the erased data.

Trigger: a cluster is restored during an outage, splits a shard and is backed up. The operator kills it at once, starts the
old nodes again, and runs `archive take-ownership`. A group of the discarded child shard is then erased.

Expected: no object of the archive has a value of that group.
With --control, the discarded cluster does not split.
"""

import os
import time

import tiermem
from harness import run_main, start_deployment, wait_until

GROUP, VALUE = "z", os.urandom(100_000)


def check_erasure(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster()
        source.run_checked_command("put", f"app/{GROUP}/state", "--value", "value")
        source.run_checked_command("backup")
        source.stop_nodes()

        discarded = deployment.restore_cluster()
        if not is_control:
            discarded.run_checked_command("shard", "split", "--at", "app/m")
        tiermem.Client(discarded.endpoints).group("app", GROUP).commit(puts={"state": VALUE})
        discarded.run_checked_command("backup")
        assert deployment.find_archive_files(VALUE[1000:1100]), "the backup does not have the value"
        discarded.stop_nodes()

        source.start_all_nodes()
        source.wait_until_healthy()
        wait_until(
            lambda: "take-ownership" in source.run_checked_command("status"),
            60,
            "status names take-ownership",
        )
        source.run_checked_command("archive", "take-ownership")
        source.run_checked_command("backup")
        print("tiermem erase:", source.run_checked_command("erase", f"app/{GROUP}").strip())
        time.sleep(20)
        paths = deployment.find_archive_files(VALUE[1000:1100])
        print(f"expected: no file has the value\nactual:   {paths}")
        return bool(paths)


run_main(check_erasure)
