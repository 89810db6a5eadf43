"""Promise: "Nodes and clients stay in their own cluster" (operations.md), and one failed node causes no outage.

Trigger: a running client has one endpoint, and has learned the other four nodes. The node at that endpoint is started
on a directory that has run in a drill. The cluster refuses it, and it exits, as the manual describes.

Expected: the client continues with the four other nodes.
With --control, the node stays down.
"""

import contextlib
import shutil
import time

import tiermem
from harness import run_main, start_deployment

NAMESPACES = [f"user-{index}" for index in range(20)]


def check_client(is_control: bool) -> bool:
    with start_deployment() as deployment:
        original = deployment.create_cluster()
        time.sleep(3)
        original.stop_nodes()
        drill = deployment.define_cluster("drill", [7500 + 4 * index for index in range(5)], "")
        shutil.copytree(original.directory, drill.directory, dirs_exist_ok=True)
        for cluster in (drill, original):
            cluster.start_all_nodes()
            cluster.wait_until_healthy()
        time.sleep(5)
        drill.stop_nodes()

        client = tiermem.Client(original.endpoints.split(",")[0], timeout=3)
        groups = [client.group(namespace, "chat") for namespace in NAMESPACES]
        for group in groups:
            group.commit(puts={"state": b"before"})
        original.nodes[0].stop()
        if not is_control:
            shutil.rmtree(original.nodes[0].data_directory)
            shutil.copytree(drill.nodes[0].data_directory, original.nodes[0].data_directory)
            original.nodes[0].start()
        deadline = time.monotonic() + 8
        for group in groups * 1000:
            with contextlib.suppress(tiermem.TiermemError):
                group.commit(puts={"state": b"during"})
            if time.monotonic() > deadline:
                break
        assert original.nodes[0].process.poll() is not None, "node-1 has not exited"
        tiermem.Client(original.endpoints).group(NAMESPACES[0], "chat").commit(
            puts={"state": b"other client"}
        )

        errors = []
        for group in groups[:4]:
            try:
                group.commit(puts={"state": b"after"})
            except tiermem.TiermemError as error:
                errors.append(error)
        print(f"expected: 0 of 4 commits fail\nactual:   {len(errors)}", *errors[:1])
        return bool(errors)


run_main(check_client)
