"""A `delete_namespace` that has timed out deletes data that was written after its repetition.

Promises B1 and errors.md, "Delayed commits": such a call "is never applied after a later write of
the same client to that group or its whole namespace". The namespace spans two shards. The network
delays the message from the leader of the first to that of the second, and the first leader crashes.
The client repeats the deletion with success, and another client then writes to the second shard.
With --control, the first client makes that write itself, which cancels the call in that shard.
The script needs `iptables` and its own network namespace.
"""

import time

import tiermem
from harness import SetupError, run_main, start_cluster
from harness.network import run_iptables

MAX_NAMESPACE_COUNT = 12


def split_namespace(cluster):
    """Return a namespace with two shards, and their two different leaders."""
    nodes = {node.name: node for node in cluster.nodes}
    for index in range(MAX_NAMESPACE_COUNT):
        namespace = f"user-{index:02}"
        cluster.run_checked_command("shard", "split", "--at", f"{namespace}/m")
        cluster.wait_until_settled(60, 2)
        first, second = (nodes[shard["leader"]] for shard in cluster.list_shards()[-2:])
        if first is not second:
            return namespace, first, second
    raise SetupError(f"each of {MAX_NAMESPACE_COUNT} namespaces has only one leader")


def reproduce_bug(is_control):
    with start_cluster(shard_count=1) as cluster:
        namespace, first_leader, second_leader = split_namespace(cluster)
        client, other_client = cluster.create_client(), cluster.create_client()
        for name in ("a", "z"):
            other_client.group(namespace, name).commit({"state": b"old"})
            client.group(namespace, name).get("state")
        match = f"--dport {second_leader.peer_port} -m owner --gid-owner {first_leader.group_id}"
        run_iptables(f"-A OUTPUT -p tcp {match} -j CONNMARK --set-mark 7")
        rule = f"INPUT -p tcp -m connmark --mark 7 -m string --algo bm --string {namespace} -j DROP"
        run_iptables(f"-A {rule}")
        try:
            client.with_timeout(0.3).delete_namespace(namespace)
            raise SetupError("the first deletion has succeeded")
        except tiermem.OutcomeUnknownError:
            first_leader.stop()
        client.delete_namespace(namespace)
        group = (client if is_control else other_client).group(namespace, "z")
        group.commit({"state": b"new"})
        run_iptables(f"-D {rule}")
        deadline = time.monotonic() + 10
        while (actual := group.get("state")) and time.monotonic() < deadline:
            time.sleep(0.2)
        print(f"expected: b'new'\nactual:   {actual!r}")
        return not actual


if __name__ == "__main__":
    run_main(reproduce_bug)
