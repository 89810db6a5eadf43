"""One rolled-back node and two replaced nodes form a second quorum, which serves stale reads and
loses writes.

Promises: G3 (a rolled-back node catches up before it votes or answers), B2 and B1. Trigger, with a
healthy status between the steps:
1. In a cluster of six nodes, node-1 and node-2 stop. node-7 joins, and their replicas are replaced.
2. node-4 and node-5 are retired as operations.md describes: join node-8 and node-9, drain,
`declare-lost`.
3. node-3 restarts on a disk image from before step 1, and node-1 and node-2 start again. The other
nodes cannot open
connections to these three (a one-way cut). Only one machine has lost data.
Expected: a client of node-3 reads the newest value or gets an error, and its acknowledged commits
remain. `--control` restarts node-3 on its current disk.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import SetupError, run_main
from harness.disks import copy_disk, roll_back_disk
from harness.network import (
    add_node_on_host,
    drop_connections,
    restore_network,
    start_cluster_on_hosts,
)
from harness.servers import stop_servers

# It only shortens the wait for the replacement in step 1.
CONFIG = 'cluster.failure_timeout = "10s"\n'
NAMESPACES = [f"user-{index}" for index in range(60)]


def require_health(cluster):
    if not cluster.poll_until_healthy(90):
        raise SetupError(
            f"the cluster is not healthy after 90 s: {cluster.try_get_status().get('problems')}"
        )


def call_all_groups(client, call):
    def call_group(namespace):
        try:
            return call(client.group(namespace, "chat"))
        except tiermem.TiermemError as error:
            return error

    with ThreadPoolExecutor(len(NAMESPACES)) as pool:
        return list(pool.map(call_group, NAMESPACES))


def run_case(is_control):
    with start_cluster_on_hosts(6, CONFIG) as cluster:
        returning_nodes, retired_nodes = cluster.nodes[:3], cluster.nodes[3:5]
        restored_node = returning_nodes[2]
        client = tiermem.Client(cluster.endpoints)
        for namespace in NAMESPACES:
            client.group(namespace, "chat").commit(puts={"state": b"old"})
        time.sleep(2)
        copy_disk(restored_node)

        stop_servers(returning_nodes[:2])
        new_nodes = [cluster.nodes[5], add_node_on_host(cluster).start(cluster.members)]
        require_health(cluster)
        for node in retired_nodes:
            new_nodes.append(add_node_on_host(cluster).start(cluster.members))
            time.sleep(3)
            cluster.run_command("node", "drain", node.name).check_returncode()
            cluster.excluded_nodes.append(node)
            node.stop()
            cluster.run_command("node", "declare-lost", node.name).check_returncode()
            require_health(cluster)
        client = tiermem.Client([node.endpoint for node in new_nodes])
        for namespace in NAMESPACES:
            client.group(namespace, "chat").commit(puts={"state": b"new"})

        restored_node.stop()
        if not is_control:
            roll_back_disk(restored_node)
        drop_connections(
            *(",".join(node.host for node in nodes) for nodes in (new_nodes, returning_nodes))
        )
        for node in returning_nodes:
            node.start(cluster.members)
        stale_namespaces, committed_namespaces, deadline = set(), set(), time.monotonic() + 15

        def use_group(group):
            if group.get("state") == b"old":
                stale_namespaces.add(group.namespace)
            group.commit(puts={"note": b"acknowledged"})
            committed_namespaces.add(group.namespace)

        while time.monotonic() < deadline:
            call_all_groups(tiermem.Client(restored_node.endpoint, timeout=1), use_group)

        restore_network()
        is_healthy = cluster.poll_until_healthy(30)
        notes = call_all_groups(client, lambda group: group.get("note"))
        stale_count = len(stale_namespaces)
        lost_count = sum(
            name in committed_namespaces and note is None
            for name, note in zip(NAMESPACES, notes, strict=False)
        )
        values = call_all_groups(client, lambda group: group.get("state"))
        wrong_values = [value for value in values if value != b"new"]
        print("expected: 0 stale reads, 0 lost commits, and b'new' in all groups after the cut")
        print(
            f"actual: {stale_count} stale reads and {lost_count} lost commits of {len(NAMESPACES)}; is_healthy={is_healthy}"
        )
        print(
            f"  {len(wrong_values)} groups lack b'new' after the cut: {[str(value)[-200:] for value in wrong_values[:1]]}"
        )
        for node in cluster.list_exited_nodes():
            exit_code, log_tail = node.process.returncode, node.read_log()[-700:]
            print(f"{node.name} exited with {exit_code}: {log_tail}")
        if not is_healthy:
            print(*cluster.try_get_status().get("problems", [])[:4], sep="\n")
        return stale_count or lost_count or b"old" in values


run_main(run_case)
