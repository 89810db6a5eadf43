"""A loss that two outdated nodes accept rolls back a healthy shard that has lost no voter.

Promise: B1, and docs/internals/architecture.md: "`--accept-data-loss` applies only to the groups that need it at that moment".

Trigger, with default settings:
1. A partition isolates two of five nodes. Three nodes join. The other three of the first five are drained, and
   destroyed after their replacement as voters. Values are written to the three new voters.
2. Through the two isolated nodes, the three destroyed nodes are declared lost with --accept-data-loss.
3. The partition ends.

Expected: the three new nodes keep returning the values of step 1.

With --control, step 2 is left out. With --outage, there is no partition: the two nodes are stopped during step 1,
and the three new nodes during step 2.
"""

import sys
import time

from harness import Cluster, join_endpoints, poll_until, run_main
from harness.membership import get_voters
from harness.network import partition_nodes, remove_partitions
from harness.values import count_values, write_value

GROUPS = [f"group-{index}" for index in range(10)]


def main(is_control):
    is_outage = "--outage" in sys.argv
    with Cluster(5, omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        for group in GROUPS:
            assert write_value(cluster.endpoints, "bela", group, b"old")
        time.sleep(1)
        stale_nodes, retired_nodes = cluster.nodes[:2], cluster.nodes[2:]
        new_nodes = [cluster.add_node() for _ in range(3)]
        cluster.excluded_nodes = stale_nodes
        if is_outage:
            for node in stale_nodes:
                node.stop()
        else:
            partition_nodes(stale_nodes, retired_nodes + new_nodes)
        for node in new_nodes:
            node.start(retired_nodes)
        assert poll_until(lambda: len(cluster.list_node_statuses()) == 8, 40), (
            "the new nodes did not join"
        )
        for node in retired_nodes:
            cluster.run_checked_command("node", "drain", node.name, "--no-wait")

            def is_removed():
                return [len(v) == 5 and node not in v for v in get_voters(cluster).values()] == [
                    True
                ] * 2

            assert poll_until(is_removed, 15), f"{node.name} was not replaced"

        def is_moved():
            return set().union(*get_voters(cluster).values()) == set(stale_nodes + new_nodes)

        assert poll_until(is_moved, 10), "the voters were not replaced"
        time.sleep(2)
        for node in retired_nodes:
            node.destroy()
        for group in GROUPS:
            assert write_value(cluster.endpoints, "bela", group, b"new")
        if is_outage:
            for node in new_nodes:
                node.stop()
            for node in stale_nodes:
                node.start(stale_nodes + retired_nodes)
            time.sleep(3)
        if not is_control:
            arguments = [
                "node",
                "declare-lost",
                *[node.name for node in retired_nodes],
                "--accept-data-loss",
            ]
            result = cluster.run_command(*arguments, endpoints=join_endpoints(stale_nodes))
            print(f"declare-lost: exit code {result.returncode} {result.stderr.strip()}")
        time.sleep(3)
        remove_partitions()
        for node in new_nodes if is_outage else []:
            node.start()
        expected = {b"new": len(GROUPS)}

        def read_values():
            return count_values(join_endpoints(new_nodes), "bela", GROUPS)

        poll_until(lambda: b"old" in read_values(), 12)
        time.sleep(5)
        actual = read_values()
        print(f"expected: {expected}\nactual:   {actual}, healthy={cluster.is_healthy()}")
        print(
            f"through the two outdated nodes: {count_values(join_endpoints(stale_nodes), 'bela', GROUPS)}"
        )
        cluster.print_problems()
        return actual != expected


run_main(main)
