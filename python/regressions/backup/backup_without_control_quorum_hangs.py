"""docs/operations/backup.md: "If a shard is unavailable, it backs up the others, and then fails. With `admin.token`, the same
holds for the control group."

Trigger: a tenant is created. Before the backup of that change, three of ten nodes fail, all members of the control
group. Each data shard keeps its quorum. The operator runs `tiermem backup`.

Expected: the command fails before its `--max-wait`.
With --control, no tenant is created.
"""

import itertools
import json

import tiermem
from harness import Cluster, run_main, start_deployment


def select_failed_indexes(cluster: Cluster) -> list[int]:
    """Selects three control members that take no quorum from a data shard."""
    shards = json.loads(cluster.run_checked_command("shard", "list", "--json"))
    control_names = [
        node["name"]
        for node in cluster.get_status()["nodes"]
        if any(replica["shard_id"] == 0 for replica in node["replicas"])
    ]
    return next(
        [int(name.removeprefix("node-")) - 1 for name in names]
        for names in itertools.combinations(control_names, 3)
        if all(len(set(names) & set(shard["replicas"])) < 3 for shard in shards)
    )


def check_backup(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster = deployment.create_cluster("--shards", "2", node_count=10)
        cluster.run_checked_command("backup")
        failed_indexes = select_failed_indexes(cluster)
        if not is_control:
            cluster.run_checked_command("tenant", "create", "acme")
        for index in failed_indexes:
            cluster.nodes[index].stop()
        client = tiermem.Client(cluster.endpoints, timeout=30)
        for index in range(40):
            client.group(f"user-{index}", "chat").commit(puts={"state": b"value"})
        result = cluster.run_command("backup", "--max-wait", "40s")
        print("expected: an error before --max-wait")
        print(f"actual:   exit code {result.returncode}: {result.stderr.strip()}")
        return "--max-wait" in result.stderr


run_main(check_backup)
