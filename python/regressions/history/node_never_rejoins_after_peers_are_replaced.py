"""A node that was down while its peers were replaced never rejoins, although its `--join` lists
running members.

Promises: G3 (a node with an old disk catches up), O4 and operations.md ("the balancer refills it
when it returns"), M2 (a condition ends with its cause), E2 (`erase` completes once all nodes run).
Trigger: node-1 stops. Five nodes join, and node-2 to node-5 are drained and declared lost. node-1
starts again on its own disk, with the new nodes in `--join`.
Expected: within 60 s node-1 has active replicas again, or it exits with an error. `--control` keeps
node-5 in the cluster.
"""

import time

import tiermem
from harness import SetupError, poll_until, run_main
from harness.network import add_node_on_host, start_cluster_on_hosts

# It only shortens the wait for the replacement of node-1.
CONFIG = 'cluster.failure_timeout = "10s"\n'


def run_case(is_control):
    with start_cluster_on_hosts(config=CONFIG) as cluster:
        stopped_node, retired_nodes = cluster.nodes[0], cluster.nodes[1 : 4 if is_control else 5]
        tiermem.Client(cluster.endpoints).group("bela", "trip").commit(puts={"state": b"1"})
        stopped_node.stop()
        for _ in range(len(retired_nodes) + 1):
            add_node_on_host(cluster).start(cluster.members)
        if not cluster.poll_until_healthy(90):
            raise SetupError("node-1 was not replaced within 90 s")
        for node in retired_nodes:
            cluster.run_command("node", "drain", node.name).check_returncode()
            cluster.excluded_nodes.append(node)
            node.stop()
            cluster.run_command("node", "declare-lost", node.name).check_returncode()
        stopped_node.start(cluster.members)
        # From here on, commands use only the endpoints of the new nodes.
        cluster.excluded_nodes.append(stopped_node)
        time.sleep(1)

        def describe_node():
            node = cluster.get_status()["nodes"][0]
            return {key: node[key] for key in ("name", "state", "reachable")} | {
                "active_replica_count": sum(replica["active"] for replica in node["replicas"])
            }

        has_ended = poll_until(
            lambda: stopped_node.process.poll() or describe_node()["active_replica_count"], 60, 2
        )
        erasure = cluster.run_command("erase", "bela/trip", "--max-wait", "40s")
        status = cluster.try_get_status()
        print("expected: node-1 has active replicas within 60 s, and erase completes")
        print(
            f"actual: {describe_node()}; health={status['health']!r}; conditions={status['problems'] + status['warnings']}"
        )
        print(
            f"  erase exits with {erasure.returncode}: {erasure.stderr.strip().splitlines()[-1:]}"
        )
        return not has_ended


run_main(run_case)
