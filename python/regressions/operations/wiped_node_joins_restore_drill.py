"""A production node with a replaced disk joins the restore drill, and production writes follow it
there.

Promises: O7 (a cluster and its copy accept no messages of each other), O3 (a wiped node rejoins
under its name), B1 and B2 (no acknowledged write is lost, and no read is stale).

Trigger, with default settings: the disk of node-6 fails, and the other five nodes replace its
replicas. The operator runs the drill of docs/operations: stop, copy the directories, start the
copy at new addresses, start the original. Node-6 starts with its new, empty disk some seconds
before the other nodes of the original. Its `--join` lists only nodes of the original, and all
clients list only endpoints of the original.

Expected: node-6 joins the original. After the drill is deleted, the original has every acknowledged
write. With `--control`, node-6 starts after the other nodes of the original.
"""

import random
import shutil
import signal
import time

from harness import Cluster, run_main, start_cluster, wait_until
from harness.values import find_bad_reads, write_groups

CLIENT_COUNT = 60


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(6) as original:
        write_groups(original.create_client(), "user", 20, 3_000)
        original.stop_nodes([6])
        original.nodes_by_number[6].erase_directory()
        wait_until(
            lambda: original.get_status()["nodes"][5]["state"] == "down",
            100,
            "node-6 has the state down",
        )
        original.wait_until_settled()

        original.stop_nodes(signal_number=signal.SIGTERM)
        drill = Cluster(0, base_port=8400, omits_stopped_nodes=True)
        drill.archives = original.archives
        try:
            for number in range(1, 6):
                shutil.copytree(
                    original.nodes_by_number[number].data_directory,
                    drill.define_node(number).data_directory,
                )
            for number in range(1, 6):
                drill.start_node(number)
            drill.wait_until_healthy(90)

            if not is_control:
                original.start_node(6)
                time.sleep(10)
            for number in range(1, 6):
                original.start_node(number)
            wait_until(
                lambda: original.try_get_status(original.format_endpoints([1])).get("healthy"),
                60,
                "the original is healthy",
            )
            if is_control:
                original.start_node(6)
            time.sleep(10)

            # Each client lists all six endpoints of the original, in a random order.
            values = {}
            for index in range(CLIENT_COUNT):
                client = original.create_client(random.sample(range(1, 7), 6))
                values |= write_groups(client, f"production-{index}", 1, 100)
            # Each of these clients lists three endpoints, starting with that of node-6.
            stale_count = sum(
                len(find_bad_reads(original.create_client([6, 1, 2]), value))
                for value in [
                    write_groups(original.create_client([1, 2, 3]), f"new-{i}", 1, 100)
                    for i in range(20)
                ]
            )
            drill_count = len(values) - len(find_bad_reads(drill.create_client(), values))
        finally:
            drill.stop_nodes()
        shutil.rmtree(drill.directory)

        lost = find_bad_reads(original.create_client(range(1, 6)), values)
        print(
            f"expected: the original has all {len(values)} acknowledged writes, and 0 of 20 reads are stale"
        )
        print(
            f"actual:   it lacks {len(lost)}, the drill had {drill_count}, and {stale_count} reads were stale"
        )
        return bool(lost or stale_count)


run_main(reproduce_bug)
