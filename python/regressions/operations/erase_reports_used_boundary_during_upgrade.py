"""During an upgrade, `erase` claims that no group begins like a boundary, although all of them do.

Promises: E2 and U1.

Trigger: a namespace spans two shards, and nothing is deleted. `erase` is sent to the only upgraded
node, which has a replica of neither shard. The others run 95fe88a6.
--control  All nodes run this build.

Expected: the command prints `erased`, or that it could not check the boundaries. Once one replica of
each shard is upgraded too, it prints `erased`.
"""

import os
import signal

from harness import BINARY, SetupError, run_main, select_binary, start_cluster


def upgrade_node(cluster, node) -> None:
    select_binary(BINARY)
    node.stop(signal.SIGTERM)
    node.start().wait_until_started()
    cluster.wait_until_healthy()


def run_erase(cluster, node) -> str:
    result = cluster.run_command("erase", "--max-wait=50s", endpoints=node.endpoint)
    if result.returncode != 0:
        raise SetupError(f"erase has failed: {result.stderr}")
    print(f"actual:   {result.stdout.strip()!r}")
    print(*(line for line in result.stderr.splitlines() if line.startswith("warning")))
    return result.stdout


def check_erasure(is_control: bool) -> bool:
    select_binary(BINARY if is_control else os.environ["TIERMEM_RELEASED_BINARY"])
    with start_cluster(12, shard_count=1) as cluster:
        for index in range(40):
            cluster.client.group("users", f"user-{index:02}").commit({"state": b"1"})
        shard_id = cluster.run_checked_command("shard", "split", "--at", "users").strip()
        cluster.run_checked_command("shard", "split", shard_id)
        cluster.wait_until_settled()
        shards = [shard for shard in cluster.list_shards() if shard["shard_id"] >= int(shard_id)]
        member_names = {name for shard in shards for name in shard["replicas"]}
        node = next(node for node in cluster.nodes if node.name not in member_names)
        upgrade_node(cluster, node)
        print("expected: 'erased', or unchecked boundaries")
        output = run_erase(cluster, node)
        if output != "erased\n" and (is_control or "not checked" not in output):
            return True

        shards = [shard for shard in cluster.list_shards() if shard["shard_id"] >= int(shard_id)]
        for name in {shard["replicas"][0] for shard in shards}:
            upgrade_node(cluster, next(other for other in cluster.nodes if other.name == name))
        print("expected, with one upgraded replica of each shard: 'erased'")
        return run_erase(cluster, node) != "erased\n"


run_main(check_erasure)
