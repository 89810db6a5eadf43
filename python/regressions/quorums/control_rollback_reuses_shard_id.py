"""After `--accept-data-loss` for the control group, a later split reuses a shard ID and deletes its
groups.

Promise: B1 and O1. The option may drop earlier writes of the groups that lost three voters (L7).
Here the lost values are acknowledged after the recovery, in a shard that lost at most two voters.

Trigger, with default settings, on ten nodes:
1. Two voters of the control group are down for some seconds, during which a shard splits.
2. The other three are destroyed. The first two restart, and the three are declared lost with
--accept-data-loss.
3. Values are written, and the shard splits again.

Expected: all values of step 3 are readable.

With --control, the two voters stop after the first split.
"""

import time

from harness import Cluster, poll_until, run_main
from harness.membership import get_voters
from harness.values import count_values, write_value

GROUPS = [f"h-{index}" for index in range(10)]


def main(is_control):
    with Cluster(10, omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        time.sleep(3)
        voters = get_voters(cluster)
        control_voters = sorted(voters[0], key=lambda node: node in voters[1])
        lost_nodes, survivors = control_voters[:3], control_voters[3:]
        lost_data_voter_count = len(set(lost_nodes) & set(voters[1]))
        assert lost_data_voter_count <= 2, "the data shard would lose three voters"
        for node in [] if is_control else survivors:
            node.stop()
        first_id = cluster.run_checked_command("shard", "split", "--at", "bela/m").strip()
        time.sleep(3)
        for node in survivors:
            node.stop()
        for node in lost_nodes:
            node.destroy()
        for node in survivors:
            node.start()
        time.sleep(3)
        cluster.run_checked_command(
            "node", "declare-lost", *[node.name for node in lost_nodes], "--accept-data-loss"
        )
        is_healthy = cluster.poll_until_healthy(20)
        print(f"the data shard lost {lost_data_voter_count} voters; healthy={is_healthy}")

        for group in GROUPS:
            assert write_value(cluster.endpoints, "bela", group, b"value")
        result = cluster.run_command("shard", "split", "--at", "bela/f")
        print(
            f"first split: {first_id}; second split: {result.stdout.strip()} {result.stderr.strip()}"
        )
        time.sleep(3)
        expected = {b"value": len(GROUPS)}
        poll_until(lambda: count_values(cluster.endpoints, "bela", GROUPS) == expected, 20)
        actual = count_values(cluster.endpoints, "bela", GROUPS)
        print(f"expected: {expected}\nactual:   {actual}, healthy={cluster.is_healthy()}")
        print(cluster.run_command("shard", "list").stdout)
        return actual != expected


run_main(main)
