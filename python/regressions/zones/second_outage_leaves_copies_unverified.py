"""Checks G6 and O1: `repair_lacks_space` ends when a failed node returns for the second time.

Six nodes are 95% full. One is down for longer than `cluster.failure_timeout`, clients commit a few
small values meanwhile, and it returns with its disk. That happens twice. `--control` omits the
second outage.
"""

import time

from harness import SetupError, run_main, start_cluster, wait_until
from harness.membership import get_voters
from harness.values import write_groups

CONFIG = 'archive.durable = false\ncluster.failure_timeout = "5s"\n'
# The rest of `nvme.capacity` is the reserve for repairs and compactions.
USABLE_SHARE = 15 / 16


def fill_tier(cluster) -> None:
    """Stores 100 MB on each node, and restarts it with the capacity at which it is 95% full."""
    write_groups(cluster.client, "user", 400, 500_000)
    cluster.wait_until_settled(stable_s=2)
    used_bytes = {node["name"]: node["nvme_bytes"] for node in cluster.list_node_statuses()}
    cluster.stop_nodes()
    for node in cluster.nodes:
        capacity_bytes = int(used_bytes[node.name] / 0.95 / USABLE_SHARE)
        cluster.config_path.write_text(f"{CONFIG}nvme.capacity = {capacity_bytes}\n")
        cluster.start_node(node.number)
    cluster.wait_until_settled(stable_s=2)


def run_outage(cluster, prefix: str) -> bool:
    """Stops the last node until it is replaced. Returns whether its restart restores health."""
    # The configuration file still has the capacity of this node.
    node = cluster.nodes[-1]
    node.stop()

    def is_replaced() -> bool:
        voter_lists = get_voters(cluster).values()
        return len(voter_lists) == 13 and all(node not in voters for voters in voter_lists)

    wait_until(is_replaced, 40, f"{node.name} is no voter")
    write_groups(cluster.client, prefix, 100, 1000)
    time.sleep(3)
    cluster.start_node(node.number)
    time.sleep(5)
    return cluster.poll_until_healthy(30)


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(6, CONFIG) as cluster:
        cluster.wait_until_settled(stable_s=2)
        fill_tier(cluster)
        if not run_outage(cluster, "first"):
            raise SetupError(f"not healthy after the first outage: {cluster.list_problems()}")
        is_healthy = cluster.is_healthy() if is_control else run_outage(cluster, "second")
        statuses = cluster.list_node_statuses()
        print("replicas:", {status["name"]: len(status["replicas"]) for status in statuses})
        print("expected: healthy=True with all nodes up")
        print(f"actual:   healthy={is_healthy}, states={[status['state'] for status in statuses]}")
        cluster.print_problems()
        return not is_healthy


run_main(reproduce_bug)
