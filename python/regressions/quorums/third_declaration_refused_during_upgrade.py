"""During a rolling upgrade, `declare-lost` of a drained node demands `--accept-data-loss` in a healthy cluster.

Promise: O5 (the option is needed above two lost members).

Trigger, with default settings: in a cluster of the released build (TIERMEM_RELEASED_BINARY), two nodes were drained
and declared lost. A node that is no voter of some shard is upgraded. A third node is drained, stopped, and declared
lost through the upgraded node.

Expected: the command succeeds, because all shards have five running voters.

With --control, the first two nodes are not declared lost.
"""

import os

from harness import BINARY, Cluster, run_main, select_binary
from harness.membership import get_voters


def main(is_control):
    with Cluster(9, omits_stopped_nodes=True) as cluster:
        select_binary(os.environ["TIERMEM_RELEASED_BINARY"])
        cluster.start(shard_count=1)
        for node in cluster.nodes[6:]:
            cluster.run_checked_command("node", "drain", node.name)
            node.stop()
        for node in [] if is_control else cluster.nodes[7:]:
            cluster.run_checked_command("node", "declare-lost", node.name)
        assert cluster.poll_until_healthy(20)
        voters = get_voters(cluster)[1]
        upgraded_node = next(node for node in cluster.nodes[:6] if node not in voters)
        select_binary(BINARY)
        upgraded_node.stop()
        upgraded_node.start()
        assert cluster.poll_until_healthy(20)
        result = cluster.run_command(
            "node", "declare-lost", "node-7", endpoints=upgraded_node.endpoint
        )
        print(
            f"expected: exit code 0\nactual:   exit code {result.returncode} {result.stderr.strip()}"
        )
        return result.returncode != 0


run_main(main)
