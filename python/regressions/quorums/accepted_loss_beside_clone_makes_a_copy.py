"""A cluster counts as a copy after an accepted loss if a clone has a claim, and writes no backups.

Promise: O5 and X1.

Trigger, with default settings: two of five nodes stop. After a backup, the other three are destroyed. The operator
restores a clone to check the backup. The two then accept the loss, and three replacements join.

Expected: the cluster is the owner of the archive, and `tiermem backup` succeeds.

With --control, no clone is restored.
"""

import time

from harness import Cluster, join_endpoints, run_main
from harness.membership import get_voters
from harness.values import write_value


def main(is_control):
    with Cluster(5, omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        assert write_value(cluster.endpoints, "bela", "chat", b"value")
        cluster.run_checked_command("move", "bela/chat", "archive")
        # The next control leader replaces the claim.
        voters = get_voters(cluster)[0]
        survivors, lost_nodes = voters[:2], voters[2:]
        for node in survivors:
            node.stop()
        time.sleep(5)
        cluster.run_checked_command("backup")
        for node in lost_nodes:
            node.destroy()
        for node in survivors:
            node.start()
        if not is_control:
            cluster.excluded_nodes = clone_nodes = [cluster.add_node() for _ in range(5)]
            for node in clone_nodes:
                node.start(clone_nodes)
            time.sleep(1)
            cluster.run_checked_command("restore", "--clone", endpoints=join_endpoints(clone_nodes))
        time.sleep(2)
        names = [node.name for node in lost_nodes]
        cluster.run_checked_command("node", "declare-lost", *names, "--accept-data-loss")
        for _ in lost_nodes:
            cluster.add_node().start(survivors)
        time.sleep(15)
        print(f"healthy={cluster.poll_until_healthy(20)}")
        print(cluster.run_command("archive", "claims").stdout)
        result = cluster.run_command("backup", "--max-wait", "8s")
        print(f"expected: exit code 0\nactual:   {result.returncode} {result.stderr.strip()}")
        return result.returncode != 0


run_main(main)
