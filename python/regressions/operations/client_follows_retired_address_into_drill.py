"""A running production client switches to the restore drill, and its acknowledged writes are lost.

Promises: B1 (no acknowledged write is lost), O7 (a cluster and its copy stay apart).

Trigger, with default settings and no fault: node-6 is retired as docs/operations describes
(drain, stop, erase, declare-lost). Later, the operator runs the documented drill, and one node of
the copy runs on that free machine. The production client lists only node-1 to node-3, and keeps
retrying while the original is stopped for the copy.

Expected: after the drill, the original has every write that was acknowledged to the production
client. With `--control`, no node of the copy has the former address of node-6.
"""

import contextlib
import shutil
import signal
import time

import tiermem
from harness import Cluster, run_main, start_cluster
from harness.values import find_bad_reads, write_groups


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(6) as original:
        original.run_checked_command("node", "drain", "node-6")
        retired_node = original.nodes.pop()
        retired_node.stop(signal.SIGTERM)
        retired_node.erase_directory()
        original.run_checked_command("node", "declare-lost", "node-6")
        original.wait_until_settled()

        client = original.create_client([1, 2, 3], timeout_s=3)
        values = write_groups(client, "before", 10, 100)

        def write_if_available(prefix: str, group_count: int) -> None:
            for index in range(group_count):
                with contextlib.suppress(tiermem.TiermemError):
                    values.update(write_groups(client, f"{prefix}-{index}", 1, 100))

        original.stop_nodes(signal_number=signal.SIGTERM)
        drill = Cluster(0, base_port=8400, omits_stopped_nodes=True)
        drill.archives = original.archives
        try:
            for number, node in original.nodes_by_number.items():
                shutil.copytree(node.data_directory, drill.define_node(number).data_directory)
            if not is_control:
                drill.nodes_by_number[5].port = retired_node.port
            for number in drill.nodes_by_number:
                drill.start_node(number)
            drill.wait_until_healthy(90)
            write_if_available("while-stopped", 2)

            for number in original.nodes_by_number:
                original.start_node(number)
            original.wait_until_healthy(90)
            time.sleep(5)
            write_if_available("after-restart", 50)
            drill_count = len(values) - 10 - len(find_bad_reads(drill.create_client(), values))
        finally:
            drill.stop_nodes()
        shutil.rmtree(drill.directory)

        lost = find_bad_reads(original.create_client(), values)
        print(f"expected: the original has all {len(values)} acknowledged writes")
        print(f"actual:   it lacks {len(lost)}; the drill had received {drill_count}")
        return bool(lost)


run_main(reproduce_bug)
