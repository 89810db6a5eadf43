"""`declare-lost` bars the only three current voters of a shard without `--accept-data-loss`.

Promise: O5, and docs/reference/cli.md: "It needs `--accept-data-loss` if more than two voters of a shard are then lost or empty".

Trigger, with default settings:
1. Two voters of a shard stop. It splits, so that the child gets other voters than the control group. A third voter
   is drained, is replaced, and stops.
2. A value is written to the child. The new voter stops and is drained. Then the last two voters stop.
3. The three nodes of step 2 are declared lost.

Expected: the command is refused, because only these nodes have the value.

With --control, the new voter is not drained.
"""

import time

from harness import Cluster, poll_until, run_main
from harness.membership import get_voters
from harness.values import write_value


def main(is_control):
    with Cluster(7, omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        first_voters = sorted(get_voters(cluster)[1], key=lambda node: node.index)
        lagging_nodes, drained_node = first_voters[:2], first_voters[-1]
        for node in lagging_nodes:
            node.stop()
        cluster.run_checked_command("shard", "split", "--at", "bela/m")
        time.sleep(1)
        cluster.run_checked_command("node", "drain", drained_node.name, "--no-wait")
        assert poll_until(lambda: drained_node not in get_voters(cluster).get(2, first_voters), 30)
        time.sleep(2)
        current_voters = [node for node in get_voters(cluster)[2] if node not in lagging_nodes]
        (new_voter,) = set(current_voters) - set(first_voters)
        drained_node.stop()
        assert write_value(cluster.endpoints, "bela", "z", b"value")
        new_voter.stop()
        if not is_control:
            cluster.run_checked_command("node", "drain", new_voter.name, "--no-wait")
        time.sleep(2)
        for node in current_voters:
            node.stop()
        result = cluster.run_command(
            "node", "declare-lost", *[node.name for node in current_voters]
        )
        print(
            f"expected: a refusal\nactual:   exit code {result.returncode} {result.stderr.strip()}"
        )
        assert result.returncode == 0 or "--accept-data-loss" in result.stderr
        return result.returncode == 0


run_main(main)
