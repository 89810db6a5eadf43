"""`--accept-data-loss` rolls back a shard that has lost only two voters, and discards its intact, current voter.

Promise: B1, and docs/internals/architecture.md: "`--accept-data-loss` applies only to the groups that need it at that moment".

Trigger, with default settings:
1. Two voters of a shard stop. The shard splits, and a drain gives each half another new voter.
2. Values are written to the child. Its new voter stops with an intact disk, and is drained.
3. The three running voters of the parent are destroyed, and declared lost with --accept-data-loss. Only two of them
   are voters of the child.
4. The three other voters of the child run again.

Expected: the child returns the values of step 2.

With --control, the new voter of the child is not drained. The command then refuses until that node runs.
"""

import time

from harness import Cluster, poll_until, run_main
from harness.membership import get_voters
from harness.values import count_values, write_value

GROUPS = [f"z-{index}" for index in range(10)]


def main(is_control):
    with Cluster(7, omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        for group in GROUPS:
            assert write_value(cluster.endpoints, "bela", group, b"old")
        first_voters = sorted(get_voters(cluster)[1], key=lambda node: node.index)
        lagging_nodes = first_voters[:2]
        time.sleep(1)
        for node in lagging_nodes:
            node.stop()
        cluster.run_checked_command("shard", "split", "--at", "bela/m")
        time.sleep(1)
        cluster.run_checked_command("node", "drain", first_voters[-1].name, "--no-wait")
        time.sleep(4)
        voters = get_voters(cluster)
        lost_nodes = [node for node in voters[1] if node not in lagging_nodes]
        (child_voter,) = set(voters[2]) - set(voters[1])
        for group in GROUPS:
            assert write_value(cluster.endpoints, "bela", group, b"new")
        child_voter.stop()
        if not is_control:
            cluster.run_checked_command("node", "drain", child_voter.name, "--no-wait")
        time.sleep(2)
        for node in lost_nodes:
            node.destroy()
        for node in lagging_nodes:
            node.start()
        time.sleep(3)
        arguments = [
            "node",
            "declare-lost",
            *[node.name for node in lost_nodes],
            "--accept-data-loss",
        ]
        result = cluster.run_command(*arguments)
        print(f"declare-lost: exit code {result.returncode} {result.stderr.strip()}")
        child_voter.start()
        if result.returncode != 0:
            time.sleep(3)
            cluster.run_checked_command(*arguments)
        for _ in lost_nodes:
            cluster.add_node().start(lagging_nodes)
        is_healthy = cluster.poll_until_healthy(20)
        expected = {b"new": len(GROUPS)}
        poll_until(lambda: count_values(cluster.endpoints, "bela", GROUPS) == expected, 5)
        actual = count_values(cluster.endpoints, "bela", GROUPS)
        print(f"expected: {expected}\nactual:   {actual}, healthy={is_healthy}")
        return actual != expected


run_main(main)
