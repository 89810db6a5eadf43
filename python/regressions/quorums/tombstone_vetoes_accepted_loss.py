"""The tombstone of a removed replica prevents `--accept-data-loss` from resuming a shard.

Promise: O5, and docs/reference/guarantees.md: "`declare-lost --accept-data-loss` resumes it with what the
others have".

Trigger, with default settings, on ten nodes:
1. Voters A and B of a shard are down for some seconds, during which the replica of E moves to F (a
drain).
2. The voters C, D and F are destroyed. A and B restart, and the three are declared lost with
--accept-data-loss.

Expected: the shard accepts a commit within 40 s.

With --control, A and B stop after the move.
"""

import time

from harness import Cluster, poll_until, run_main
from harness.membership import get_voters
from harness.values import write_value


def main(is_control):
    with Cluster(10, omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        time.sleep(3)
        voters = get_voters(cluster)
        node_e, _, _, *survivors = sorted(voters[1], key=lambda node: node in voters[0])
        for node in [] if is_control else survivors:
            node.stop()
        cluster.run_checked_command("node", "drain", node_e.name, timeout_s=40)
        time.sleep(2)
        lost_nodes = [node for node in get_voters(cluster)[1] if node not in survivors]
        assert len(lost_nodes) == 3
        assert node_e not in lost_nodes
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

        def commit_value():
            return write_value(cluster.endpoints, "bela", "trip", b"value", 3)

        is_committed = poll_until(commit_value, 40)
        print(
            f"expected: is_committed=True\nactual:   is_committed={is_committed}; E is {node_e.name}"
        )
        cluster.print_problems()
        if not is_committed:
            node_e.destroy()
            node_e.start()
            print(
                f"after a wipe of E, which deletes its tombstone: is_committed={poll_until(commit_value, 20)}"
            )
        return not is_committed


run_main(main)
