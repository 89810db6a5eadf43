"""Reads the leaders and voters of the shards from `status`."""

from collections.abc import Iterable
from typing import Any

from harness.cluster import Cluster
from harness.servers import Node
from harness.waiting import wait_until


def find_leader_replicas(node_statuses: list[Any]) -> dict[int, Any]:
    """Maps each shard ID to the status of its leader. The added `voter_names` begin with the leader."""
    names, leaders = {node["node_id"]: node["name"] for node in node_statuses}, {}
    for node in node_statuses:
        for replica in node["replicas"]:
            if replica["leader_id"] == node["node_id"]:
                voter_ids = sorted(replica["voter_ids"], key=node["node_id"].__ne__)
                voter_names = [names[node_id] for node_id in voter_ids]
                leaders[replica["shard_id"]] = {**replica, "voter_names": voter_names}
    return leaders


def get_leader_replicas(cluster: Cluster) -> dict[int, Any]:
    """Returns the leaders in the order of their shard IDs, with the sorted `voter_numbers`."""
    leaders = find_leader_replicas(cluster.get_status()["nodes"])
    for leader in leaders.values():
        leader["voter_numbers"] = sorted(int(name.split("-")[1]) for name in leader["voter_names"])
    return dict(sorted(leaders.items()))


def get_voters(cluster: Cluster) -> dict[int, list[Node]]:
    """Returns the voters of each shard that has a leader, which is the first in its list."""
    nodes = {node.name: node for node in cluster.nodes}
    return {
        shard_id: [nodes[name] for name in leader["voter_names"]]
        for shard_id, leader in find_leader_replicas(cluster.list_node_statuses()).items()
    }


def wait_until_replaced(cluster: Cluster, nodes: Iterable[Node]) -> None:
    """Waits until the cluster is healthy, and none of `nodes` is a voter."""
    replaced_nodes = set(nodes)

    def is_replaced() -> bool:
        voter_lists = get_voters(cluster).values()
        return all(map(replaced_nodes.isdisjoint, voter_lists)) and cluster.is_healthy()

    wait_until(is_replaced, 90, f"{[node.name for node in replaced_nodes]} are replaced")
