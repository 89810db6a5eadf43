"""`declare-lost` accepts three members of one shard without `--accept-data-loss` once they are
marked down.

Promise: O5 (`declare-lost` needs `--accept-data-loss` above two lost members).
Trigger: in a cluster of nine nodes, three members of a data shard are down for
`cluster.failure_timeout` while the control group keeps its quorum. The command is then accepted,
and the three intact disks can never return.
Expected: the command fails and names `--accept-data-loss`; after a restart of the nodes, all values
are readable. `--control` runs the command before the nodes are marked down.
"""

import itertools
import json
import os
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import SetupError, poll_until, run_main
from harness.network import start_cluster_on_hosts
from harness.servers import stop_servers

# It only shortens the wait until the nodes are marked down.
CONFIG = 'cluster.failure_timeout = "20s"\n'


def select_nodes(cluster):
    """Returns the names of three members of one data shard, of which at most one is in the control group."""
    nodes = cluster.get_status()["nodes"]
    control_names = {
        node["name"]
        for node in nodes
        if any(replica["shard_id"] == 0 for replica in node["replicas"])
    }
    for shard in json.loads(cluster.run_command("shard", "list", "--json").stdout):
        for names in itertools.combinations(shard["replicas"], 3):
            if len(control_names.intersection(names)) <= 1:
                return names
    raise SetupError("no shard has two members outside the control group")


def run_case(is_control):
    with start_cluster_on_hosts(9, CONFIG) as cluster, ThreadPoolExecutor(100) as pool:
        client, value = tiermem.Client(cluster.endpoints), os.urandom(300_000)
        groups = [client.group(f"user-{index}", "chat") for index in range(100)]
        for group in groups:
            group.commit(puts={"state": value})
        names = select_nodes(cluster)
        nodes = [node for node in cluster.nodes if node.name in names]
        stop_servers(nodes)

        def count_down_nodes():
            return sum(
                node["state"] == "down" for node in cluster.try_get_status().get("nodes", [])
            )

        if not is_control and not poll_until(lambda: count_down_nodes() == 3, 90, 1):
            raise SetupError("the nodes are not marked down after 90 s")
        result = cluster.run_command("node", "declare-lost", *names)
        for node in nodes:
            node.start()
        is_healthy = cluster.poll_until_healthy(25)

        def is_readable(group):
            try:
                return group.get("state") == value
            except tiermem.TiermemError:
                return False

        print(
            f"expected: declare-lost {' '.join(names)} fails, and 100 values are readable after a restart"
        )
        print(f"actual: exit_code={result.returncode} {result.stderr.strip()}")
        print(f"  readable_count={sum(pool.map(is_readable, groups))}, is_healthy={is_healthy}")
        for node in cluster.list_exited_nodes():
            exit_code, log_tail = node.process.returncode, node.read_log()[-700:]
            print(f"  {node.name} exits with {exit_code}: {log_tail.splitlines()[-1]}")
        return result.returncode == 0


run_main(run_case)
