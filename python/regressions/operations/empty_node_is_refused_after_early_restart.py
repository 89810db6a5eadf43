"""A node with an empty directory and a new address is refused if it restarts before it has rejoined.

Promise (docs/operations): a node with an empty directory needs no `--moved-from`.

Trigger: all nodes stop. node-1 starts with an empty directory at another address, and stops again.
Then all nodes start.

Expected: the cluster becomes healthy. With `--control`, node-1 first starts together with the others.
"""

from harness import poll_until, run_main, start_cluster, wait_until


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        cluster.wait_until_settled(stable_s=2)
        cluster.stop_nodes()
        node = cluster.nodes_by_number[1]
        node.erase_directory()
        node.port += 100
        if not is_control:
            cluster.start_node(1)
            message = f"listening on {node.endpoint}"
            wait_until(lambda: message in node.read_log(), 30, "node-1 has started")
            cluster.stop_nodes()
        for number in cluster.nodes_by_number:
            cluster.start_node(number)
        is_healthy = poll_until(
            lambda: cluster.try_get_status(cluster.format_endpoints([2])).get("healthy"), 20
        )
        is_refused = "address_refused" in node.read_log()
        print("expected: is_healthy=True, is_refused=False")
        print(f"actual:   {is_healthy=}, {is_refused=}")
        return not is_healthy


run_main(reproduce_bug)
