"""After a split, a forwarded stream of over 64 MiB with `if_version=0` is never confirmed.

A worker reaches only one node, which forwards its upload to the leader. The group was deleted
before the upload. During the upload, the group moves to a new shard, which then gets another
leader. No node fails, and the node that receives the stream still leads its shard. The
confirmations go to the leader of the new shard, so the upload fails. With --control, the group was
never deleted.
The script needs `iptables` and its own network namespace.
"""

import os
import subprocess
import sys
import time
from contextlib import ExitStack

from harness import Cluster, SetupError, run_main, start_cluster
from harness.grpc_api import api, find_leader, open_memory_stub
from harness.network import run_iptables

BASE_GROUP_ID = 4242
FILE_BYTES = 72 << 20
WORKER_SOURCE = """
import sys, tiermem
try:
    group = tiermem.Client(sys.argv[1]).group(sys.argv[2], "g")
    group.commit({"file": sys.stdin.buffer}, if_version=0)
    print("success")
except tiermem.TiermemError as error:
    print(f"{type(error).__name__}: {error}")
"""


def start_forwarded_upload(
    cluster: Cluster, namespace: str, leader_index: int, group_id: int
) -> subprocess.Popen:
    """Returns a worker that has sent `FILE_BYTES`, and waits for the end of its standard input."""
    forwarder = cluster.nodes[(leader_index + 1) % len(cluster.nodes)]
    ports = ",".join(str(node.port) for node in cluster.nodes if node is not forwarder)
    match = f"-m owner --gid-owner {group_id} -m multiport --dports {ports}"
    run_iptables(f"-A OUTPUT -p tcp {match} -j REJECT --reject-with tcp-reset")
    command = [sys.executable, "-c", WORKER_SOURCE, forwarder.endpoint, namespace]
    worker = subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, group=group_id
    )
    worker.stdin.write(os.urandom(FILE_BYTES))
    worker.stdin.flush()
    return worker


def split_until_leader_changes(cluster: Cluster, namespace: str, leader_index: int) -> bool:
    """Returns whether the leader of the new shard has changed, but not that of its parent."""
    for boundary in "ahijk":
        cluster.run_checked_command("shard", "split", "--at", f"{namespace}/{boundary}")
        time.sleep(2)
        if find_leader(cluster, namespace, "0") != leader_index:
            return False
        if find_leader(cluster, namespace, "g") != leader_index:
            time.sleep(1)
            return True
    return False


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster() as cluster, ExitStack() as cleanup:
        for index in range(1, 10):
            namespace = f"n{index}"
            group = cluster.client.group(namespace, "g")
            if not is_control:
                group.commit({"file": b"earlier"})
                group.delete()
            leader_index = find_leader(cluster, namespace, "g")
            worker = start_forwarded_upload(cluster, namespace, leader_index, BASE_GROUP_ID + index)
            cleanup.callback(worker.kill)
            if not split_until_leader_changes(cluster, namespace, leader_index):
                worker.kill()
                continue
            # Any other forwarded call updates the routing of the forwarder.
            stub = open_memory_stub(cluster, (leader_index + 1) % len(cluster.nodes))
            stub.Stat(api.StatRequest(namespace=namespace, group="g"), timeout=10)
            result = worker.communicate(timeout=90)[0].decode().strip()
            time.sleep(1)
            size = len(group.get("file") or b"")
            print(f"expected: {FILE_BYTES} stored bytes, success")
            print(f"actual:   {size} stored bytes, {result}")
            return (size, result) != (FILE_BYTES, "success")
        raise SetupError("the balancer has never changed only the leader of the new shard")


if __name__ == "__main__":
    run_main(reproduce_bug)
