"""A wiped node that has joined through a stale seed lets one former member revive a split child.

Promise: B1, B2, G1 and G3. A node with an empty disk catches up before it votes or answers.

Trigger: no disk is rolled back, and --accept-data-loss is not used. The cluster of ten nodes is
healthy after each of the steps 1 to 3. A to E are the first voters of a shard.
(`cluster.failure_timeout` is 3 s to shorten the test, and the balancer is off to keep the placement
fixed.)
1. A stops, the shard splits, and B stops. Both are replaced.
2. C and D are retired as docs/operations describes: drain, stop, erase, `declare-lost`.
3. The disk of E fails, and E is replaced. A and the empty E start during a partition of 2 s from
the other nodes,
so E joins with the old cluster map of A.
4. The value is overwritten. B starts with its intact disk, while A, B and E are partitioned from
the other nodes.

Expected: a client of A, B and E reads the new value or gets an error, and its acknowledged commits
remain.

With --control, there is no partition in step 3, so E joins with the current map.
With --no-second-partition, there is none in step 4; the bug is then a race against the probe of B.
"""

import sys
import time
from collections import Counter

from harness import Cluster, join_endpoints, run_main
from harness.membership import get_voters, wait_until_replaced
from harness.network import partition_nodes, remove_partitions
from harness.values import count_values, read_value, write_value


def main(is_control):
    with Cluster(
        10, '[cluster]\nfailure_timeout = "3s"\nmax_moves_per_node = 0\n', omits_stopped_nodes=True
    ) as cluster:
        cluster.start(shard_count=1)
        assert write_value(cluster.endpoints, "bela", "trip", b"old")
        time.sleep(6)
        first_voters = node_b, node_a, node_c, node_d, node_e = get_voters(cluster)[1]
        other_nodes = [node for node in cluster.nodes if node not in first_voters]
        node_a.stop()
        cluster.run_checked_command("shard", "split", "--at", "bela")
        assert write_value(cluster.endpoints, "bela", "other", b"value")
        node_b.stop()
        wait_until_replaced(cluster, [node_a, node_b])
        for node in [node_c, node_d]:
            cluster.run_checked_command("node", "drain", node.name)
            node.destroy()
            cluster.run_checked_command("node", "declare-lost", node.name)
        assert cluster.poll_until_healthy(30), "the cluster is not healthy after the drains"

        node_e.destroy()
        wait_until_replaced(cluster, [node_e])
        if not is_control:
            partition_nodes([node_a, node_e], other_nodes)
        node_a.start()
        time.sleep(1)
        node_e.start(other_nodes if is_control else [node_a, *other_nodes])
        time.sleep(1)
        remove_partitions()
        time.sleep(6)
        assert cluster.poll_until_healthy(30), (
            "the cluster is not healthy after the return of A and E"
        )
        assert write_value(cluster.endpoints, "bela", "trip", b"new")

        if "--no-second-partition" not in sys.argv:
            partition_nodes([node_a, node_b, node_e], other_nodes)
        node_b.start()
        endpoints, deadline = join_endpoints([node_b, node_a, node_e]), time.monotonic() + 8
        answers, groups = Counter(), []
        while (now := time.monotonic()) < deadline:
            time.sleep(0.02)
            answers[read_value(endpoints, "bela", "trip", 0.5)] += 1
            if write_value(endpoints, "bela", f"group-{now}", b"value", 0.5):
                groups.append(f"group-{now}")
        remove_partitions()
        time.sleep(8)
        is_healthy = cluster.poll_until_healthy(30)
        values = count_values(join_endpoints(other_nodes), "bela", groups)
        lost_count = len(groups) - values.get(b"value", 0)
        print(
            f"expected: no read returns b'old', and 0 of {len(groups)} acknowledged commits are lost"
        )
        print(
            f"actual:   reads {dict(answers)}, {lost_count} commits are lost {values}, healthy={is_healthy}"
        )
        return lost_count > 0 or b"old" in answers


run_main(main)
