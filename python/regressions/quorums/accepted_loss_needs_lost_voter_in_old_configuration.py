"""A shard never resumes after `--accept-data-loss` if the configuration of its survivors has no lost node.

Promise: O5, and docs/reference/guarantees.md: "`declare-lost --accept-data-loss` resumes it with what the others have".

Trigger, on five nodes and three that join later, with `cluster.failure_timeout` above the duration of the test:
1. Two voters stop. The other three are drained, and keep running.
2. Their three successors are destroyed. The first two restart.
3. The successors are declared lost with --accept-data-loss, and three replacements start.

Expected: all values, which are in the archive, are readable within 30 s.

With --control, the two voters stop after the drains.
"""

import time

from harness import Cluster, poll_until, run_main
from harness.membership import get_voters
from harness.values import count_values, write_value

GROUPS = [f"group-{index}" for index in range(10)]


def main(is_control):
    with Cluster(5, '[cluster]\nfailure_timeout = "10m"\n', omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        for group in GROUPS:
            assert write_value(cluster.endpoints, "bela", group, b"value")
            cluster.run_checked_command("move", f"bela/{group}", "archive")
        for _ in range(3):
            cluster.join_node()
        time.sleep(5)
        assert cluster.poll_until_healthy(30)
        voters = get_voters(cluster)[1]
        drained_nodes, survivors = voters[:3], voters[3:]
        successors = [node for node in cluster.nodes if node not in voters]
        for node in [] if is_control else survivors:
            node.stop()
        for node in drained_nodes:
            cluster.run_checked_command("node", "drain", node.name, "--no-wait")

        def is_replaced():
            return set(get_voters(cluster).get(1, [])) == {*survivors, *successors}

        assert poll_until(is_replaced, 40), "the drained voters were not replaced"
        time.sleep(5)
        for node in survivors:
            node.stop()
        for node in successors:
            node.destroy()
        for node in survivors:
            node.start()
        time.sleep(3)
        cluster.run_checked_command(
            "node", "declare-lost", *[node.name for node in successors], "--accept-data-loss"
        )
        for _ in successors:
            cluster.add_node().start(survivors)
        expected = {b"value": len(GROUPS)}
        poll_until(lambda: count_values(cluster.endpoints, "bela", GROUPS) == expected, 30)
        actual = count_values(cluster.endpoints, "bela", GROUPS)
        print(f"expected: {expected}\nactual:   {actual}")
        cluster.print_problems()
        return actual != expected


run_main(main)
