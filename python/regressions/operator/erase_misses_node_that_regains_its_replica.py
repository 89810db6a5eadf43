"""`erase` prints `erased`, but a node that has lost and regained a replica keeps the value.

Promises: E1, E2. The configuration is the default one.

Trigger: a node is replaced as in docs/operations/resize.md. The sixth node joins, and takes
replicas from the others. While one of those restarts, `erase ADDRESS --max-wait` times out. The
node returns, the drain of the replaced node gives it its replicas back, and the operator repeats
the command.
--control  The first command is `rm` instead of `erase`.

Expected: after `erased`, no file of a node has the value.
"""

import os
import secrets
import signal
import time

from harness import SetupError, find_files, run_main, start_cluster
from harness.membership import get_voters

GROUP_COUNT = 300


def find_shard_id(cluster, namespace):
    """Adds a group to `namespace`, and returns the shard whose `group_count` rises."""
    counts = {shard["shard_id"]: shard["group_count"] for shard in cluster.list_shards()}
    cluster.client.group(namespace, "probe").commit(puts={"probe": b""})
    for shard in cluster.list_shards():
        if shard["group_count"] == counts[shard["shard_id"]] + 1:
            return shard["shard_id"]
    return None


def select_former_holder(cluster, markers):
    """Returns a node, and a namespace whose value it stores although it has left that shard."""
    voters = get_voters(cluster)
    for namespace, marker in markers.items():
        members = voters.get(find_shard_id(cluster, namespace), cluster.nodes)
        for node in cluster.nodes:
            if node not in members and find_files(node.data_directory / "segments", marker):
                return node, namespace
    raise SetupError("no former member has a value")


def check_erasure(is_control):
    with start_cluster(shard_count=12) as cluster:
        markers = {f"user-{index}": secrets.token_hex(12).encode() for index in range(GROUP_COUNT)}
        for namespace, marker in markers.items():
            cluster.client.group(namespace, "documents").commit(
                puts={"passport": marker + os.urandom(500), "notes": os.urandom(20_000)}
            )
        time.sleep(3)
        new_node = cluster.join_node()
        cluster.wait_until_settled()
        former_holder, namespace = select_former_holder(cluster, markers)
        address = f"{namespace}/documents/passport"
        print(f"{former_holder.name} has left the shard of {address}")

        former_holder.stop(signal.SIGTERM)
        if is_control:
            cluster.run_checked_command("rm", address)
        else:
            result = cluster.run_command("erase", address, "--max-wait", "25s")
            print(f"first erase exited with {result.returncode}: {result.stderr.splitlines()[-1]}")
        cluster.start_node(former_holder.number)
        cluster.wait_until_healthy()

        old_node = next(node for node in cluster.nodes if node not in (former_holder, new_node))
        cluster.run_checked_command("node", "drain", old_node.name)
        old_node.destroy()
        cluster.run_checked_command("node", "declare-lost", old_node.name)

        has_leak = False
        for attempt in ["second", "third"]:
            output = cluster.run_checked_command("erase", address, "--max-wait", "100s")
            paths = [
                str(path.relative_to(cluster.directory))
                for node in cluster.nodes
                for path in find_files(node.data_directory, markers[namespace])
            ]
            print(f"{attempt} erase: {output.strip()!r}")
            print(f"files with the value: expected [], actual {paths}")
            has_leak |= bool(paths)
        return has_leak


run_main(check_erasure)
