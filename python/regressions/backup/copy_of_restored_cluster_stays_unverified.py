"""Promises O6 and M2. docs/operations: a copy becomes healthy if the archive has all its packs.

Trigger: a cluster with 160 MiB of fresh payloads is backed up and restored. The directories of the
restored cluster are later copied and started, as in a drill or a move.

Expected: the copy is healthy within a minute.
With --control, the payloads are moved to the archive before the backup.
"""

import os
import shutil
import time

import tiermem
from harness import run_main, start_deployment
from harness.deployment import select_directory

TIMEOUT_S = 60


def check_copy(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster("--shards", "1")
        client = tiermem.Client(source.endpoints, timeout=60)
        for index in range(20):
            group = client.group("bela", f"chat-{index}")
            group.commit(puts={"file": os.urandom(8 << 20)})
            if is_control:
                group.move("archive")
        source.run_checked_command("backup")
        source.stop_nodes()
        shutil.rmtree(source.directory)

        cluster = deployment.restore_cluster()
        cluster.stop_nodes()
        copy_directory = shutil.copytree(cluster.directory, deployment.directory / "copy")
        shutil.rmtree(cluster.directory)
        select_directory(cluster, copy_directory)
        cluster.start_all_nodes()
        start_time = time.monotonic()
        while time.monotonic() - start_time < TIMEOUT_S:
            status = cluster.try_get_status()
            if status.get("healthy") and "take-ownership" in "".join(status["warnings"]):
                break
            time.sleep(1)
        print(f"expected: no problem after {TIMEOUT_S} s")
        print(f"actual:   {status['problems']} after {time.monotonic() - start_time:.0f} s")
        return not status["healthy"]


run_main(check_copy)
