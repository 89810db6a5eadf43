"""docs/operations/backup.md: "If a shard is unavailable, it backs up the others, and then fails". The backup of a shard waits for
the control group only after a restart of its leader's node, a split, or a change of tenants, tokens or policy.

Trigger: three of ten nodes fail, all members of the control group. Each data shard keeps its quorum. Clients commit,
the operator runs `tiermem backup`, and then restores the cluster.

Expected: the restored cluster has all those commits.
With --control, two of the three nodes fail.
"""

import itertools
import json

import tiermem
from harness import Cluster, run_main, start_deployment

NAMESPACES = [f"user-{index}" for index in range(40)]


def select_failed_names(cluster: Cluster) -> list[str]:
    """Selects three control members that lead the most data shards, and take no quorum from one."""
    shards = json.loads(cluster.run_checked_command("shard", "list", "--json"))
    control_names = [
        node["name"]
        for node in cluster.get_status()["nodes"]
        if any(replica["shard_id"] == 0 for replica in node["replicas"])
    ]
    candidates = [
        names
        for names in itertools.combinations(control_names, 3)
        if all(len(set(names) & set(shard["replicas"])) < 3 for shard in shards)
    ]
    return list(
        max(candidates, key=lambda names: sum(shard["leader"] in names for shard in shards))
    )


def check_backups(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster("--shards", "2", node_count=10)
        source.run_checked_command("backup")
        for name in select_failed_names(source)[: 2 if is_control else 3]:
            source.nodes[int(name.removeprefix("node-")) - 1].stop()
        client = tiermem.Client(source.endpoints, timeout=30)
        for namespace in NAMESPACES:
            client.group(namespace, "chat").commit(puts={"state": b"value"})
        result = source.run_command("backup", "--max-wait", "30s")
        print(f"backup exited with {result.returncode}: {result.stderr.strip()}")
        source.stop_nodes()
        client = tiermem.Client(deployment.restore_cluster().endpoints)
        missing_count = sum(
            "state" not in client.group(namespace, "chat").read(["state"]).objects
            for namespace in NAMESPACES
        )
        print(f"expected: all {len(NAMESPACES)} values\nactual:   {missing_count} are missing")
        return missing_count > 0


run_main(check_backups)
