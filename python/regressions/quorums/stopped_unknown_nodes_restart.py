"""Lost nodes that only the archive listed forget the declaration when they restart.

Promise: O5 (`declare-lost` bars that name), B1 and B2. docs/operations: "A node that was declared lost cannot
return under its name", and nodes run "under a supervisor that restarts it".

Trigger, with default settings:
1. Two of five nodes stop. Five nodes join and replace all voters. The other three are destroyed, and the new
   nodes are killed.
2. The two restart. All eight are declared lost with --accept-data-loss.
3. Three replacements join, the cluster becomes healthy, and a value is written.
4. The five nodes of step 1 start, and exit with "was declared lost".
5. They start again, and cannot reach the survivors.

Expected: after that exit, those nodes return no value from before step 3, and acknowledge no commit.

With --control, the two nodes stop after the joins of step 1, so their map lists all lost nodes.
"""

import time

from harness import Cluster, join_endpoints, poll_until, run_main
from harness.membership import get_voters
from harness.network import partition_nodes
from harness.values import read_value, write_value


def main(is_control):
    with Cluster(5, omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        assert write_value(cluster.endpoints, "bela", "trip", b"old")
        cluster.run_checked_command("move", "bela/trip", "archive")
        time.sleep(1)
        survivors, retired_nodes = cluster.nodes[3:], cluster.nodes[:3]
        for node in [] if is_control else survivors:
            node.stop()
        unknown_nodes = [cluster.add_node() for _ in range(5)]
        for node in unknown_nodes:
            node.start(retired_nodes)
        assert poll_until(lambda: len(cluster.list_node_statuses()) == 10, 20, 0.02)
        for node in survivors:
            node.stop()
        for node in survivors + retired_nodes:
            cluster.run_checked_command("node", "drain", node.name, "--no-wait")

        def are_voters_replaced():
            voters = get_voters(cluster).values()
            return len(voters) >= 2 and all(set(nodes) == set(unknown_nodes) for nodes in voters)

        assert poll_until(are_voters_replaced, 60), "the voters were not replaced"
        time.sleep(2)
        for node in retired_nodes:
            node.destroy()
        for node in unknown_nodes:
            node.stop()
        for node in survivors:
            node.start(survivors + retired_nodes)
        time.sleep(3)
        names = [node.name for node in retired_nodes + unknown_nodes]
        cluster.run_checked_command("node", "declare-lost", *names, "--accept-data-loss")
        cluster.excluded_nodes = unknown_nodes
        for _ in range(3):
            cluster.add_node().start(survivors)
        assert cluster.poll_until_healthy(60), cluster.list_problems()
        assert write_value(cluster.endpoints, "bela", "trip", b"new")
        for node in unknown_nodes:
            node.start(unknown_nodes)
        assert poll_until(lambda: not any(node.is_running() for node in unknown_nodes), 30)
        assert all("was declared lost" in node.read_log() for node in unknown_nodes)
        partition_nodes(unknown_nodes, [node for node in cluster.nodes if node.is_running()])
        for node in unknown_nodes:
            node.start(unknown_nodes)
        time.sleep(6)
        endpoints = join_endpoints(unknown_nodes)
        value = read_value(endpoints, "bela", "trip")
        is_acknowledged = write_value(endpoints, "bela", "trip", b"late", timeout_s=2)
        print("expected: no b'old' and no acknowledged commit through the lost nodes")
        print(f"actual:   value={value} acknowledged={is_acknowledged}")
        print(f"through the survivors: {read_value(cluster.endpoints, 'bela', 'trip')}")
        print(cluster.run_command("archive", "claims").stdout)
        return value == b"old" or is_acknowledged


run_main(main)
