"""Promises X4, B1 and B2: a drill does not harm its source, and an acknowledged write is kept.

Trigger: a client of the source, whose endpoints do not include node-1, is idle while node-1 is
drained and retired. That address then hosts a node of a clone, and the client commits again.

Expected: the source has every write that was acknowledged to its client.
With --control, the clone does not use the retired address.
"""

import collections

import tiermem
from harness import run_main, start_deployment

NAMESPACES = [f"user-{index}" for index in range(60)]


def check_client(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster(node_count=6)
        source.fixed_endpoints = source.endpoints.split(",", 1)[1]
        client = tiermem.Client(source.endpoints, timeout=30)
        for namespace in NAMESPACES:
            client.group(namespace, "chat").commit(puts={"state": b"before the drill"})
        source.run_checked_command("node", "drain", "node-1")
        source.nodes[0].stop()
        source.run_checked_command("node", "declare-lost", "node-1")
        source.wait_until_healthy()
        source.run_checked_command("backup")

        clone = deployment.start_empty_nodes(
            ports=[7496 if is_control else source.ports[0], 7500, 7504, 7508, 7512]
        )
        clone.run_checked_command("restore", "--clone")
        clone.wait_until_healthy()
        for namespace in NAMESPACES:
            client.group(namespace, "chat").commit(puts={"state": b"acknowledged"})

        def count_values(cluster) -> dict:
            reader = tiermem.Client(cluster.endpoints.split(",")[-3:], timeout=30)
            return dict(
                collections.Counter(reader.group(name, "chat").get("state") for name in NAMESPACES)
            )

        print("values in the clone:", count_values(clone))
        clone.stop_nodes()
        actual, expected = count_values(source), {b"acknowledged": len(NAMESPACES)}
        print(f"expected values in the source: {expected}\nactual values in the source:   {actual}")
        return actual != expected


run_main(check_client)
