"""Promises O5 and M2: `declare-lost --accept-data-loss` resumes waiting shards, and `status` shows the
cause and the remedy of each condition.

Trigger: in a cluster of ten nodes, all five members of one shard are lost, and declared so.

Expected: the shard resumes, or the command or `status` tells the operator to restore a backup.
With --control, four members are lost.
"""

import time

from _shard_selection import select_replica_indexes

from harness import run_main, start_deployment


def check_recovery(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster = deployment.create_cluster("--shards", "4", node_count=10)
        cluster.run_checked_command("backup")
        lost_indexes = select_replica_indexes(cluster)[1 if is_control else 0 :]
        for index in lost_indexes:
            cluster.nodes[index].stop()
        names = [f"node-{index + 1}" for index in lost_indexes]
        for _ in range(2):
            result = cluster.run_command("node", "declare-lost", *names, "--accept-data-loss")
            print(f"declare-lost exited with {result.returncode}: {result.stderr.strip()}")
            time.sleep(20)
        status = cluster.try_get_status()
        print("expected: an available cluster, or a remedy with `restore`")
        print(f"actual:   {status['health']}: {status['problems']}")
        has_remedy = "restore" in result.stderr + "".join(status["problems"])
        return status["health"] == "unavailable" and not has_remedy


run_main(check_recovery)
