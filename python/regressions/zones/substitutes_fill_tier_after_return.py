"""Checks G6 and P15: the return of a failed node leaves the last 10% of the other nodes to commits.

Six nodes are 91% full. One is down for longer than `cluster.failure_timeout`, and clients fill the
others to 98% meanwhile. The node then returns with its disk. Nothing is deleted or overwritten.
`--control` does not restart the node.
"""

import statistics
import time

import tiermem
from harness import run_main, start_cluster, wait_until
from harness.membership import get_voters
from harness.values import generate_value, write_groups

CONFIG = 'archive.durable = false\ncluster.failure_timeout = "5s"\n'
# The rest of `nvme.capacity` is the reserve for repairs and compactions.
USABLE_SHARE = 15 / 16
PROBE_COUNT = 20


def get_utilizations(cluster) -> dict[str, float]:
    return {
        node["name"]: round(node["nvme_bytes"] / node["nvme_capacity_bytes"] / USABLE_SHARE, 3)
        for node in cluster.list_node_statuses()
        if node["reachable"]
    }


def fill_tier(cluster) -> None:
    """Stores 100 MB on each node, and restarts it with the capacity at which it is 91% full."""
    write_groups(cluster.client, "user", 400, 500_000)
    cluster.wait_until_settled(stable_s=2)
    used_bytes = {node["name"]: node["nvme_bytes"] for node in cluster.list_node_statuses()}
    cluster.stop_nodes()
    for node in cluster.nodes:
        capacity_bytes = int(used_bytes[node.name] / 0.91 / USABLE_SHARE)
        cluster.config_path.write_text(f"{CONFIG}nvme.capacity = {capacity_bytes}\n")
        cluster.start_node(node.number)
    cluster.wait_until_settled(stable_s=2)


def count_refused_commits(cluster) -> int:
    client, refused_count = cluster.create_client(timeout_s=5), 0
    for index in range(PROBE_COUNT):
        name = f"probe-{index}"
        try:
            client.group(name, "group").commit(puts={"object": generate_value(name, 1000)})
        except tiermem.TierFullError as error:
            if not refused_count:
                print(f"first refusal: {error}")
            refused_count += 1
    return refused_count


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(6, CONFIG) as cluster:
        cluster.wait_until_settled(stable_s=2)
        fill_tier(cluster)
        # The configuration file still has the capacity of this node.
        node = cluster.nodes[-1]
        node.stop()

        def is_replaced() -> bool:
            voter_lists = get_voters(cluster).values()
            return len(voter_lists) == 13 and all(node not in voters for voters in voter_lists)

        wait_until(is_replaced, 40, f"{node.name} is no voter")
        for batch in range(100):
            if statistics.median(get_utilizations(cluster).values()) >= 0.98:
                break
            write_groups(cluster.client, f"late-{batch}", 20, 30_000)
        time.sleep(3)
        print(f"utilizations in the outage: {get_utilizations(cluster)}")
        if not is_control:
            cluster.start_node(node.number)
        time.sleep(30)
        print(f"utilizations 30 s later:    {get_utilizations(cluster)}")
        print(f"healthy={cluster.is_healthy()}")
        refused_count = count_refused_commits(cluster)
        print(f"expected: 0 of {PROBE_COUNT} commits of 1,000 bytes are refused")
        print(f"actual:   {refused_count} are refused")
        return refused_count > 0


run_main(reproduce_bug)
