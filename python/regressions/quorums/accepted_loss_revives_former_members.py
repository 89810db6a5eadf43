"""After `--accept-data-loss`, two former members with intact disks form a second quorum.

Promise: B2, G1 and G3. The option may drop earlier writes (L7), but the value that is missed here
is acknowledged after the recovery, by a healthy cluster.

Trigger: eleven nodes, and no disk is rolled back or wiped. (`cluster.failure_timeout` is 3 s to
shorten the test, and the balancer is off to keep the placement fixed.)
1. Voters A and B of a shard are partitioned from all other nodes, and are replaced.
2. The other three first voters are destroyed, and declared lost with --accept-data-loss. No write
is lost.
3. The cluster is healthy. A value is written. A and B regain their links to one node, which is no
voter of
the shard, and learn of the declaration from it.

Expected: each read through A or B returns the new value or fails.

With --control, the three fail one at a time, and are declared lost without --accept-data-loss.
"""

import time

from harness import Cluster, join_endpoints, poll_until, run_main
from harness.membership import get_voters, wait_until_replaced
from harness.network import partition_nodes
from harness.values import count_values, read_value, write_value


def main(is_control):
    with Cluster(
        11, '[cluster]\nfailure_timeout = "3s"\nmax_moves_per_node = 0\n', omits_stopped_nodes=True
    ) as cluster:
        cluster.start(shard_count=1)
        time.sleep(6)
        voters = get_voters(cluster)[1]
        former_members, lost_nodes = voters[:2], voters[2:]
        partition_nodes(
            former_members, [node for node in cluster.nodes if node not in former_members]
        )
        cluster.excluded_nodes = former_members
        wait_until_replaced(cluster, former_members)
        for node in lost_nodes:
            node.destroy()
            if is_control:
                wait_until_replaced(cluster, [node])
        options = [] if is_control else ["--accept-data-loss"]
        cluster.run_checked_command(
            "node", "declare-lost", *[node.name for node in lost_nodes], *options
        )
        wait_until_replaced(cluster, lost_nodes)
        assert write_value(cluster.endpoints, "bela", "trip", b"new")

        current_voters = get_voters(cluster)[1]
        assert (
            sum(node.is_running() for node in cluster.nodes)
            == len(current_voters + former_members) + 1
        )
        for node in cluster.nodes:
            if node not in current_voters + former_members:
                partition_nodes(former_members, [node], action="-D")
        endpoints = join_endpoints(former_members)
        poll_until(lambda: read_value(endpoints, "bela", "trip") is None, 20)
        answers = count_values(endpoints, "bela", ["trip"] * 20)
        print(f"expected: each read returns b'new' or fails\nactual:   {answers}")
        return None in answers


run_main(main)
