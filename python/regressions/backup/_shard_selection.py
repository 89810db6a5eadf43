"""Selects the nodes of a shard whose loss leaves the control group its quorum."""

import json

from harness import Cluster


def select_replica_indexes(cluster: Cluster) -> list[int]:
    """Returns the node indexes of the data shard that shares the fewest nodes with the control group."""
    control_names = {
        node["name"]
        for node in cluster.get_status()["nodes"]
        if any(replica["shard_id"] == 0 for replica in node["replicas"])
    }
    shard = min(
        json.loads(cluster.run_checked_command("shard", "list", "--json")),
        key=lambda shard: len(control_names.intersection(shard["replicas"])),
    )
    print(f"shard {shard['shard_id']}: {shard['replicas']}; control group: {sorted(control_names)}")
    return [int(name.removeprefix("node-")) - 1 for name in shard["replicas"]]
