"""After `--accept-data-loss` in the control group, the cluster treats itself as a copy and writes no backups.

Promise: O5, and docs/reference/guarantees.md: "`declare-lost --accept-data-loss` resumes it with what the others have".

Trigger, with default settings: two of five nodes stop. Five seconds later, the other three are destroyed. The two
restart, the three are declared lost with --accept-data-loss, and three replacements join. No directory is copied.

Expected: the status reports no copy, `tiermem backup` succeeds, and a client from before the loss reads and commits.

With --control, the two nodes keep running.
"""

import time

import tiermem
from harness import Cluster, run_main


def main(is_control):
    with Cluster(5, omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        group = tiermem.Client(cluster.endpoints, timeout=5).group("bela", "chat")
        group.commit(puts={"state": b"value"})
        cluster.run_checked_command("move", "bela/chat", "archive")
        time.sleep(3)
        survivors, lost_nodes = cluster.nodes[:2], cluster.nodes[2:]
        for node in [] if is_control else survivors:
            node.stop()
        for _ in range(10):
            group.commit(puts={"other": b"value"})
            time.sleep(0.5)
        for node in lost_nodes:
            node.destroy()
        for node in [] if is_control else survivors:
            node.start()
        time.sleep(2)
        cluster.run_checked_command(
            "node", "declare-lost", *[node.name for node in lost_nodes], "--accept-data-loss"
        )
        for _ in lost_nodes:
            cluster.add_node().start(survivors)
        print(f"healthy={cluster.poll_until_healthy(20)}")
        time.sleep(5)
        warnings = [
            warning for warning in cluster.get_status()["warnings"] if "copied" in str(warning)
        ]
        result = cluster.run_command("backup", "--max-wait", "5s")
        print(
            f"expected: no warning, and exit code 0\nactual:   {warnings}, {result.returncode} {result.stderr.strip()}"
        )
        try:
            assert group.get("state") == b"value"
            group.commit(puts={"other": b"last"})
        except tiermem.TiermemError as error:
            print(f"client: {error}")
            return True
        return bool(warnings) or result.returncode != 0


run_main(main)
