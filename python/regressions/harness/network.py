"""Drops packets between processes with iptables."""

import contextlib
import subprocess
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from harness.cluster import Cluster
from harness.processes import run_checked
from harness.script import SetupError
from harness.servers import ArchiveService, Node


def run_iptables(arguments: str) -> None:
    if b"run_isolated" not in Path("/proc/1/cmdline").read_bytes():
        raise SetupError("this script changes iptables rules, so it must run under test_scripts.py")
    run_checked("iptables", "-w", *arguments.split())


def partition_nodes(
    left_nodes: Iterable[Node], right_nodes: Iterable[Node], action: str = "-A"
) -> None:
    """Drops the peer traffic between two sets of nodes. `action` "-D" deletes those rules."""
    for left in left_nodes:
        for right in right_nodes:
            for source, target in ((left, right), (right, left)):
                match = f"--dport {target.peer_port} -m owner --gid-owner {source.group_id}"
                run_iptables(f"{action} OUTPUT -p tcp {match} -j DROP")


def set_peer_partition(node: Node, is_partitioned: bool, is_rejected: bool = False) -> None:
    """Drops, rejects or admits all packets between `node` and its peers. Clients still reach it."""
    peers = [peer for peer in node.cluster.nodes if peer is not node]
    peer_ports = ",".join(f"{peer.port},{peer.peer_port}" for peer in peers)
    target = "REJECT --reject-with tcp-reset" if is_rejected else "DROP"
    for match in (
        f"--dport {node.peer_port}",
        f"-m owner --gid-owner {node.group_id} -m multiport --dports {peer_ports}",
    ):
        run_iptables(f"{'-A' if is_partitioned else '-D'} OUTPUT -p tcp {match} -j {target}")


def remove_partitions() -> None:
    """Deletes the rules of `partition_nodes` and `set_peer_partition`."""
    run_iptables("-F OUTPUT")


def restore_network() -> None:
    """Deletes all filter rules and the queueing discipline of the loopback interface."""
    run_iptables("-F")
    subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], capture_output=True)


def map_source_address(group_id: int | None, host: str) -> None:
    """Gives the connections of the processes with `group_id` the source address `host`."""
    run_iptables(
        f"-t nat -A POSTROUTING -m owner --gid-owner {group_id} -j SNAT --to-source {host}"
    )


def add_node_on_host(cluster: Cluster) -> Node:
    """Defines a node with its own loopback address, by which rules can select its links."""
    node = cluster.add_node(7400)
    node.host = f"127.0.0.{10 + node.number}"
    map_source_address(node.group_id, node.host)
    return node


@contextlib.contextmanager
def start_cluster_on_hosts(
    node_count: int = 5,
    config: str = "",
    shard_count: int | None = None,
    data_directories: Sequence[Path] = (),
) -> Iterator[Cluster]:
    """Yields a healthy cluster whose servers have distinct hosts. The first nodes use `data_directories`."""
    with Cluster(0, config, command_timeout_s=60) as cluster:
        cluster.archives.append(ArchiveService(cluster.directory, "archive", 7403, "127.0.0.9"))
        cluster.archives[0].start()
        for _ in range(node_count):
            add_node_on_host(cluster)
        for node, data_directory in zip(cluster.nodes, data_directories, strict=False):
            node.data_directory = data_directory
        cluster.start(shard_count)
        yield cluster


def drop_connections(source_host: str, destination_host: str, action: str = "DROP") -> None:
    """Blocks the connections that `source_host` opens. Those of the other direction still work."""
    match = f"-s {source_host} -d {destination_host} --dport 7400:7403"
    run_iptables(f"-A INPUT -p tcp {match} -j {action}")


def drop_replies(source_host: str, destination_host: str) -> None:
    """Delivers the requests of `source_host` on open connections, but not the replies to them."""
    match = f"-s {destination_host} -d {source_host} --sport 7400:7403 -m length --length 80:"
    run_iptables(f"-A OUTPUT -p tcp {match} -j DROP")


def partition_hosts(
    left_hosts: Iterable[str], right_hosts: Iterable[str], action: str = "DROP"
) -> None:
    left, right = ",".join(left_hosts), ",".join(right_hosts)
    for source, destination in ((left, right), (right, left)):
        drop_connections(source, destination, action)
        if action == "DROP":
            drop_replies(source, destination)
