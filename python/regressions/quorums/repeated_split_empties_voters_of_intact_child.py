"""A child that has lost only two voters stays down after its parent has resumed from before the split.

Promise: O5, and docs/reference/guarantees.md: "`declare-lost --accept-data-loss` resumes it with what the others have".

Trigger, with default settings:
1. Two voters of a shard stop. The shard splits twice, and a drain gives the three parts different voters.
2. The three running voters of the parent are destroyed. Only two of them are voters of each child.
3. The first two restart, and the three are at once declared lost with --accept-data-loss.

Expected: the values of both children are readable within 20 s.

With --control, the two voters stop after the splits.
"""

import time

from harness import Cluster, poll_until, run_main
from harness.membership import get_voters
from harness.values import count_values, write_value

GROUPS = [f"{prefix}-{index}" for prefix in "gz" for index in range(5)]


def main(is_control):
    with Cluster(8, omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        for group in ["a", *GROUPS]:
            assert write_value(cluster.endpoints, "bela", group, b"value")
            cluster.run_checked_command("move", f"bela/{group}", "archive")
        first_voters = sorted(get_voters(cluster)[1], key=lambda node: node.index)
        lagging_nodes = first_voters[:2]
        time.sleep(1)
        for node in [] if is_control else lagging_nodes:
            node.stop()
        for key in ["bela/h", "bela/f"]:
            cluster.run_checked_command("shard", "split", "--at", key)
            time.sleep(0.7)
        for node in lagging_nodes:
            node.stop()
        cluster.run_checked_command("node", "drain", first_voters[2].name, "--no-wait")
        time.sleep(4)
        voters = get_voters(cluster)
        lost_nodes = [node for node in voters[1] if node not in lagging_nodes]
        assert is_control or len(set(lost_nodes) & set(voters[2])) == 2, (
            "shards 1 and 2 have the same voters"
        )
        for node in lost_nodes:
            node.destroy()
        for node in lagging_nodes:
            node.start()
        time.sleep(0.7)
        arguments = [
            "node",
            "declare-lost",
            *[node.name for node in lost_nodes],
            "--accept-data-loss",
        ]
        assert poll_until(lambda: cluster.run_command(*arguments).returncode == 0, 10), (
            "declare-lost failed"
        )
        for _ in lost_nodes:
            cluster.add_node().start(lagging_nodes)
        cluster.poll_until_healthy(20)
        expected, actual = {b"value": len(GROUPS)}, count_values(cluster.endpoints, "bela", GROUPS)
        print(f"expected: {expected}\nactual:   {actual}")
        if actual != expected:
            cluster.print_problems()
            cluster.run_checked_command(*arguments)
            cluster.poll_until_healthy(8)
            print(f"after a second declare-lost: {count_values(cluster.endpoints, 'bela', GROUPS)}")
        return actual != expected


run_main(main)
