"""A node of a snapshot becomes a member of its original, whose `--join` it has.

Promise O7: a cluster and its copy stay apart.

Trigger: node-5 stops, and its directory starts at another address without `--moved-from`. That has the
inputs of a block-level snapshot on a device without a serial number.

Expected: the original refuses the node, whose log names the option. With `--control`, the files are copied.
"""

import shutil
import signal

from harness import poll_until, run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        cluster.wait_until_settled(stable_s=2)
        cluster.stop_nodes([5], signal.SIGTERM)
        node = cluster.nodes_by_number[5]
        if is_control:
            node.data_directory = shutil.copytree(node.data_directory, cluster.directory / "copy")
        expected_option = f"--moved-from {node.endpoint}"
        node.port += 100
        cluster.start_node(5)

        def has_new_endpoint() -> bool:
            members = cluster.get_status(cluster.format_endpoints([1]))["nodes"]
            return any(member["endpoint"] == node.endpoint for member in members)

        is_admitted = poll_until(has_new_endpoint, 10)
        names_option = expected_option in node.read_log()
        print("expected: is_admitted=False, names_option=True")
        print(f"actual:   {is_admitted=}, {names_option=}")
        return is_admitted or not names_option


run_main(reproduce_bug)
