"""Drops the peer traffic of one node with iptables. Use it only in a private network namespace."""

import subprocess

GROUP_ID = "4242"


def use_partition_group(node):
    """Gives the next process of `node` a group ID by which a rule matches its connections."""
    node.command = ["setpriv", "--regid", GROUP_ID, "--clear-groups", *node.command]


def get_peer_port(node):
    return str(int(node.endpoint.rpartition(":")[2]) + 1)


def block_peer_traffic(cluster, node):
    peer_ports = ",".join(map(get_peer_port, cluster.nodes))
    for match in (
        f"--dport {get_peer_port(node)}",
        f"-m multiport --dports {peer_ports} -m owner --gid-owner {GROUP_ID}",
    ):
        subprocess.run(f"iptables -A OUTPUT -p tcp {match} -j DROP".split(), check=True)
