"""A late survivor with a newer map makes all groups wait for nodes that were declared lost.

Promise: O5 (`declare-lost` resumes waiting shards).

Trigger:
1. node-2 stops and is marked as down. node-1 stops, and node-2 starts. Three nodes join and become voters.
2. All nodes stop. node-1 starts, and all nodes but node-2 are declared lost with --accept-data-loss.
3. node-2 and three replacements start.

Expected: the cluster becomes healthy.

With --control, node-2 does not start in step 1, so its map lacks the joins too.
"""

import time

from _cluster import Cluster, run_main, wait_until


def main(is_control):
    with Cluster(5, '[cluster]\nfailure_timeout = "4s"\n') as cluster:
        cluster.start(shard_count=1)
        first_survivor, late_survivor, *retired_nodes = cluster.nodes
        late_survivor.stop()
        time.sleep(12)
        first_survivor.stop()
        if not is_control:
            late_survivor.start()
        unknown_nodes = [cluster.join_node() for _ in range(3)]
        cluster.run_checked_command("node", "drain", retired_nodes[0].name, "--no-wait")

        def has_unknown_voter():
            return not set(unknown_nodes).isdisjoint(cluster.get_voters().get(0, []))

        assert wait_until(has_unknown_voter, 20), "no new node became a voter"
        time.sleep(2)
        for node in cluster.nodes:
            node.stop()
        first_survivor.start([late_survivor, *retired_nodes])
        time.sleep(2)
        names = [node.name for node in retired_nodes + unknown_nodes]
        cluster.run_checked_command("node", "declare-lost", *names, "--accept-data-loss")
        late_survivor.start([first_survivor])
        for _ in range(3):
            cluster.add_node().start([first_survivor, late_survivor])
        is_healthy = cluster.wait_until_healthy(35)
        print(f"expected: healthy=True\nactual:   healthy={is_healthy}")
        cluster.print_problems()
        return not is_healthy


run_main(main)
