"""The runbook for five lost members silently rolls back shards that have survivors.

Promises: "All five members of a shard are gone" (docs/operations/runbooks.md), whose result is "the
other shards are complete".

Trigger: in a cluster of 10 nodes, the five members of one shard lose their disks. Several other
shards then have one or two members left, so `backup` skips them. The script follows the runbook:
`backup`, which is expected to fail, and `restore` on empty nodes.
--control  The cluster has two shards, and the other one keeps its quorum.

Expected: only the groups with three copies of the new value on the lost nodes lack it afterwards.
"""

import secrets
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tiermem
from harness import SetupError, run_main, start_deployment, wait_until
from harness.membership import find_leader_replicas, get_voters
from harness.servers import stop_servers

NODE_COUNT = 10
NAMESPACES = [f"user-{index}" for index in range(400)]
NEW_VALUES = {namespace: secrets.token_hex(16).encode() for namespace in NAMESPACES}


def write_values(cluster, values):
    for namespace, value in values.items():
        cluster.client.group(namespace, "group").commit(puts={"state": value})


def list_stored_namespaces(nodes):
    """Lists the namespaces whose new value is in a segment of `nodes`."""
    command = ["grep", "-rahoF", "-f", "-", *(node.data_directory / "segments" for node in nodes)]
    result = subprocess.run(command, input=b"\n".join(NEW_VALUES.values()), capture_output=True)
    stored_values = set(result.stdout.split())
    return {namespace for namespace, value in NEW_VALUES.items() if value in stored_values}


def list_stale_namespaces(cluster):
    """Lists the namespaces whose group does not return the new value."""
    client = tiermem.Client(cluster.endpoints, timeout=3)

    def has_new_value(namespace):
        try:
            return client.group(namespace, "group").get("state") == NEW_VALUES[namespace]
        except tiermem.TiermemError:
            return False

    with ThreadPoolExecutor(32) as pool:
        results = zip(NAMESPACES, pool.map(has_new_value, NAMESPACES), strict=True)
        return {namespace for namespace, is_new in results if not is_new}


def has_declaration_step():
    runbooks = (Path(__file__).parents[3] / "docs/operations/runbooks.md").read_text()
    section = runbooks.split("## All five members of a shard are gone")[1].split("\n## ")[0]
    return "declare-lost" in section


def resume_shards(cluster, lost_nodes, shard_ids):
    names = [node.name for node in lost_nodes]
    cluster.excluded_nodes = list(lost_nodes)
    cluster.run_checked_command("node", "declare-lost", *names, "--accept-data-loss")
    for _ in lost_nodes:
        cluster.join_node()

    def have_leaders():
        return set(find_leader_replicas(cluster.list_node_statuses())).issuperset(shard_ids)

    wait_until(have_leaders, 90, "each shard with a survivor has a leader")


def check_runbook(is_control):
    with start_deployment() as deployment:
        init_options = ["--shards", "2"] if is_control else []
        source = deployment.create_cluster(*init_options, node_count=NODE_COUNT)
        write_values(source, dict.fromkeys(NAMESPACES, b"old"))
        source.run_checked_command("backup")
        write_values(source, NEW_VALUES)
        time.sleep(3)

        voters = {shard_id: set(nodes) for shard_id, nodes in get_voters(source).items()}
        control_voters = voters.pop(0)
        lost_nodes = min(voters.values(), key=lambda nodes: len(nodes & control_voters))
        survivor_counts = {shard_id: len(nodes - lost_nodes) for shard_id, nodes in voters.items()}
        print(f"surviving members by shard: {dict(sorted(survivor_counts.items()))}")
        if is_control and any(count in (1, 2) for count in survivor_counts.values()):
            raise SetupError("the other shard would lose its quorum")
        if list_stored_namespaces(source.nodes) != set(NAMESPACES):
            raise SetupError("the search of the segments does not find every new value")
        # A shard records three copies of a value. A few values have surplus copies without a row.
        copy_counts = Counter(
            namespace for node in lost_nodes for namespace in list_stored_namespaces([node])
        )
        lost_namespaces = {namespace for namespace, count in copy_counts.items() if count >= 3}
        stop_servers(list(lost_nodes))
        for node in lost_nodes:
            node.erase_directory()
        time.sleep(8)

        if has_declaration_step():
            resume_shards(
                source, lost_nodes, [id_ for id_, count in survivor_counts.items() if count]
            )
        result = source.run_command("backup")
        print(f"backup exited with {result.returncode}: {result.stderr.strip()[-400:]}")
        source.stop_nodes()
        restored = deployment.start_empty_nodes(NODE_COUNT)
        result = restored.run_command("restore")
        if "--accept-data-loss" in result.stderr:
            result = restored.run_command(
                "restore", "--accept-data-loss", "--incomplete-backups=keep"
            )
        print(f"restore exited with {result.returncode}: {result.stderr.strip()[-200:]}")
        if result.returncode != 0:
            raise SetupError("the restore has failed")
        stale_namespaces = list_stale_namespaces(restored)
        rolled_back_namespaces = sorted(stale_namespaces - lost_namespaces)
        print(f"{len(stale_namespaces)} groups are stale; {len(lost_namespaces)} lost three copies")
        print(f"other stale groups: expected [], actual {rolled_back_namespaces}")
        return bool(rolled_back_namespaces)


run_main(check_runbook)
