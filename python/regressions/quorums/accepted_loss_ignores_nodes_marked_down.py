"""A loss that two outdated nodes accept rolls back a running majority whose nodes are `down` in their map.

Promise: B1, and docs/reference/cli.md: "If no reachable voter has the newest state of a shard, every node counts as its voter".

Trigger, with a short `failure_timeout`:
1. Three of eight nodes stop, and become `down`. A partition then isolates two of the five voters.
2. The three restart, and replace the two isolated voters and a drained one. Values are written.
3. The drained node and two voters are destroyed. The shard still serves, with three of its five voters.
4. Through the two isolated nodes, the three destroyed nodes are declared lost with --accept-data-loss.
5. The partition ends.

Expected: step 4 is refused, because three known nodes do not answer, and the values of step 2 remain.

With --control, step 4 is left out.
"""

import time

from harness import Cluster, join_endpoints, poll_until, run_main
from harness.membership import get_voters
from harness.network import partition_nodes, remove_partitions
from harness.values import count_values, write_value

GROUPS = [f"group-{index}" for index in range(10)]


def main(is_control):
    with Cluster(8, '[cluster]\nfailure_timeout = "3s"\n', omits_stopped_nodes=True) as cluster:

        def wait_until_removed(nodes):
            def are_removed():
                voters = get_voters(cluster).values()
                return [
                    len(members) == 5 and set(members).isdisjoint(nodes) for members in voters
                ] == [True] * 2

            assert poll_until(are_removed, 30), f"{[node.name for node in nodes]} were not replaced"
            time.sleep(1)

        cluster.start(shard_count=1)
        stale_nodes, lost_nodes, majority_nodes = (
            cluster.nodes[:2],
            cluster.nodes[2:5],
            cluster.nodes[5:],
        )
        for node in majority_nodes:
            node.stop()
        assert poll_until(
            lambda: [node["state"] for node in cluster.list_node_statuses()].count("down") == 3, 30
        )
        wait_until_removed(majority_nodes)
        for group in GROUPS:
            assert write_value(cluster.endpoints, "bela", group, b"old")
        time.sleep(1)
        partition_nodes(stale_nodes, lost_nodes + majority_nodes)
        cluster.excluded_nodes = stale_nodes
        for node in majority_nodes:
            node.start()
        wait_until_removed(stale_nodes)
        cluster.run_checked_command("node", "drain", lost_nodes[0].name, "--no-wait")
        wait_until_removed([*stale_nodes, lost_nodes[0]])
        for group in GROUPS:
            assert write_value(cluster.endpoints, "bela", group, b"new")
        for node in lost_nodes:
            node.destroy()
        expected = {b"new": len(GROUPS)}

        def read_values():
            return count_values(join_endpoints(majority_nodes), "bela", GROUPS)

        assert poll_until(lambda: read_values() == expected, 10), "the majority does not serve"
        if not is_control:
            arguments = [
                "node",
                "declare-lost",
                *[node.name for node in lost_nodes],
                "--accept-data-loss",
            ]
            result = cluster.run_command(*arguments, endpoints=join_endpoints(stale_nodes))
            print(f"declare-lost: exit code {result.returncode} {result.stderr.strip()}")
        time.sleep(2)
        remove_partitions()
        time.sleep(5)
        is_healthy = cluster.poll_until_healthy(15)
        actual = read_values()
        print(f"expected: {expected}\nactual:   {actual}, healthy={is_healthy}")
        cluster.print_problems()
        return actual != expected


run_main(main)
