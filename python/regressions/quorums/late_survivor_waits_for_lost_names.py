"""A late survivor with a newer map makes all groups wait for nodes that were declared lost.

Promise: O5 (`declare-lost` resumes waiting shards).

Trigger:
1. node-1, which has no data shard, stops with node-6 and is marked as down. node-2 stops, and node-1 starts.
   Three nodes join and become voters.
2. All nodes stop. node-2 starts, and all other nodes but node-1 are declared lost with --accept-data-loss.
3. node-1 and three replacements start.

Expected: the cluster becomes healthy.

With --control, node-1 does not start in step 1, so its map lacks the joins too.
"""

import time

from harness import Cluster, poll_until, run_main
from harness.membership import get_voters


def main(is_control):
    with Cluster(
        6, '[cluster]\nfailure_timeout = "4s"\nmax_moves_per_node = 0\n', omits_stopped_nodes=True
    ) as cluster:
        cluster.start(shard_count=1)
        late_survivor, first_survivor, *retired_nodes = cluster.nodes
        # A member of a data shard would have to answer the command.
        assert late_survivor not in get_voters(cluster)[1], "node-1 has a data shard"
        late_survivor.stop()
        retired_nodes[-1].stop()
        time.sleep(12)
        first_survivor.stop()
        if not is_control:
            late_survivor.start()
        unknown_nodes = [cluster.join_node() for _ in range(3)]
        cluster.run_checked_command("node", "drain", retired_nodes[0].name, "--no-wait")

        def has_unknown_voter():
            return not set(unknown_nodes).isdisjoint(get_voters(cluster).get(0, []))

        assert poll_until(has_unknown_voter, 20), "no new node became a voter"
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
        is_healthy = cluster.poll_until_healthy(35)
        print(f"expected: healthy=True\nactual:   healthy={is_healthy}")
        cluster.print_problems()
        return not is_healthy


run_main(main)
