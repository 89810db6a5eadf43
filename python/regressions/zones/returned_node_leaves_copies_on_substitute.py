"""Checks G5, G6 and E2: `repair_lacks_space` ends when the failed node returns.

Six nodes are 95% full. One is down for longer than `cluster.failure_timeout`, and clients commit a few
small values meanwhile. The node then returns with its disk. `--control` commits nothing during the outage.
"""

import time

from harness import run_main, start_cluster, wait_until
from harness.membership import get_voters
from harness.values import generate_value, write_groups

CONFIG = 'archive.durable = false\ncluster.failure_timeout = "5s"\n'
# The rest of `nvme.capacity` is the reserve for repairs and compactions.
USABLE_SHARE = 15 / 16


def get_utilizations(cluster) -> dict[str, str]:
    return {
        node["name"]: f"{node['nvme_bytes'] / node['nvme_capacity_bytes'] / USABLE_SHARE:.0%}"
        for node in cluster.list_node_statuses()
    }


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


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(6, CONFIG) as cluster:
        cluster.wait_until_settled(stable_s=2)
        fill_tier(cluster)
        print(f"utilizations before: {get_utilizations(cluster)}")
        # The configuration file still has the capacity of this node.
        node = cluster.nodes[-1]
        node.stop()

        def is_replaced() -> bool:
            voter_lists = get_voters(cluster).values()
            return len(voter_lists) == 13 and all(node not in voters for voters in voter_lists)

        wait_until(is_replaced, 40, f"{node.name} is no voter")
        for index in range(0 if is_control else 100):
            group = cluster.client.group(f"late-{index}", "group")
            group.commit(puts={"object": generate_value(f"late-{index}", 1000)})
        time.sleep(3)
        cluster.start_node(node.number)
        is_healthy = cluster.poll_until_healthy(20)
        result = cluster.run_command("erase", "user-0/group", "--max-wait", "30s")
        is_healthy = is_healthy or cluster.is_healthy()
        print(f"utilizations after:  {get_utilizations(cluster)}")
        print(f"expected: after the return of {node.name}, healthy=True and `erase` exits with 0")
        print(f"actual:   healthy={is_healthy}, exit code {result.returncode}")
        cluster.print_problems()
        print(result.stderr.strip().splitlines()[-1] if result.returncode else "")
        return not is_healthy


run_main(reproduce_bug)
