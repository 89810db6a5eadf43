"""One changed bit between a client and a node is stored, or returned, without an error.

Promise: B1 and B2: a read returns the acknowledged value.
Trigger: no TLS. A proxy changes one bit of a value in a commit, and then one in a response. `--control` changes none.
Expected: the commit fails or stores the value of the client; the read fails or returns the stored value.
"""

import os

from _byte_proxy import ByteProxy

import tiermem
from harness import run_main, start_cluster
from harness.grpc_api import find_leader
from harness.network import run_iptables

VALUE, CHANGED_VALUE = b"balance=1000;", b"balance=9000;"


def show_bug(is_control):
    with start_cluster(shard_count=1) as cluster:
        cluster.wait_until_settled()
        port = cluster.nodes[find_leader(cluster, "n", "g")].port
        proxy = ByteProxy(7600, port)
        # The proxy binds no source address, so its own connections are told apart by their destination.
        run_iptables(
            f"-t nat -A OUTPUT -p tcp -d 127.0.0.2 --dport {port} -j DNAT --to 127.0.0.1:{port}"
        )
        run_iptables(
            f"-t nat -A OUTPUT -p tcp -d 127.0.0.1 --dport {port} -m owner --gid-owner {os.getgid()} -j DNAT --to 127.0.0.1:7600"
        )
        proxy.target_host = "127.0.0.2"
        group = tiermem.Client(cluster.endpoints).group("n", "g")
        if not is_control:
            proxy.replace_once(VALUE, CHANGED_VALUE)
        group.commit({"sent": VALUE})
        stored = group.get("sent")
        group.commit({"received": VALUE})
        if not is_control:
            proxy.replace_once(VALUE, CHANGED_VALUE)
        received = group.get("received")
        print(f"expected: {VALUE} twice")
        print(f"actual: stored {stored}, received {received}; changed bits: {proxy.change_count}")
        return (stored, received) != (VALUE, VALUE)


run_main(show_bug)
