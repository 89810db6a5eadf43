"""`upgrade finalize` stops the shards that have resumed after `--accept-data-loss` at cluster version 4.

Promise: O5, and docs/reference/guarantees.md: "`declare-lost --accept-data-loss` resumes it with what the others have".

Trigger, with default settings: five nodes of the released build (TIERMEM_RELEASED_BINARY) are stopped and upgraded.
Three are destroyed and declared lost with --accept-data-loss, and the values are readable again. The operator runs
`upgrade finalize`, and then starts three replacements.

Expected: the replacements join, and all values are readable within 30 s.

With --control, the upgrade is not finalized.
"""

import os

from harness import BINARY, Cluster, poll_until, run_main, select_binary
from harness.values import count_values, write_value

GROUPS = [f"group-{index}" for index in range(10)]


def main(is_control):
    with Cluster(5, omits_stopped_nodes=True) as cluster:
        select_binary(os.environ["TIERMEM_RELEASED_BINARY"])
        cluster.start(shard_count=1)
        for group in GROUPS:
            assert write_value(cluster.endpoints, "bela", group, b"value")
            cluster.run_checked_command("move", f"bela/{group}", "archive")
        select_binary(BINARY)
        cluster.restart_all_nodes()
        cluster.wait_until_healthy(30)
        for node in cluster.nodes[2:]:
            node.destroy()
        names = [node.name for node in cluster.nodes[2:]]
        cluster.run_checked_command(
            "node", "declare-lost", *names, "--accept-data-loss", "--assume-no-other-quorum"
        )
        expected = {b"value": len(GROUPS)}
        assert poll_until(lambda: count_values(cluster.endpoints, "bela", GROUPS) == expected, 30)
        if not is_control:
            result = cluster.run_command("upgrade", "finalize")
            print(
                f"finalize: exit code {result.returncode} {result.stdout.strip()} {result.stderr.strip()}"
            )
        for _ in names:
            cluster.add_node().start(cluster.nodes[:2])
        is_healthy = cluster.poll_until_healthy(30)
        actual = count_values(cluster.endpoints, "bela", GROUPS)
        print(f"expected: {expected}\nactual:   {actual}, healthy={is_healthy}")
        cluster.print_problems()
        return actual != expected


run_main(main)
