"""Promises B1 and X1: `tiermem backup` backs up every shard, and a documented recovery keeps the data
that is intact.

Trigger: in a cluster of ten nodes, all five members of one shard are lost. `status` and
docs/operations name `tiermem restore`, whose first step stops the other nodes for good. The operator
first runs `tiermem backup` three times, to save the writes of the shards that still serve.

Expected: the restored cluster has each value that was readable before `tiermem backup`.
With --control, two members are lost, so all shards serve.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from _shard_selection import select_replica_indexes

import tiermem
from harness import Cluster, run_main, start_deployment

NAMESPACES = [f"user-{index}" for index in range(60)]


def list_readable_namespaces(cluster: Cluster, timeout_s: float) -> set[str]:
    client = tiermem.Client(cluster.endpoints, timeout=timeout_s)

    def is_readable(namespace: str) -> bool:
        with contextlib.suppress(tiermem.UnavailableError):
            return "state" in client.group(namespace, "chat").read(["state"]).objects
        return False

    with ThreadPoolExecutor(len(NAMESPACES)) as pool:
        results = zip(NAMESPACES, pool.map(is_readable, NAMESPACES), strict=True)
        return {namespace for namespace, result in results if result}


def check_restore(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster("--shards", "4", node_count=10)
        source.run_checked_command("backup")
        client = tiermem.Client(source.endpoints)
        for namespace in NAMESPACES:
            client.group(namespace, "chat").commit(puts={"state": b"value"})
        lost_indexes = select_replica_indexes(source)[: 2 if is_control else 5]
        for index in lost_indexes:
            source.nodes[index].stop()
        time.sleep(3)
        expected = list_readable_namespaces(source, 4)
        for _ in range(3):
            result = source.run_command("backup", "--max-wait", "20s", "--timeout", "5s")
            print(f"backup exited with {result.returncode}: {result.stderr.strip()}")
        source.stop_nodes()
        missing = expected - list_readable_namespaces(deployment.restore_cluster(), 30)
        print(f"expected: all {len(expected)} values of the serving shards")
        print(f"actual:   {len(missing)} are missing")
        return bool(missing)


run_main(check_restore)
