"""Checks G3, G5 and G6: a repair uses a member with space if the one that it has selected is full.

Five nodes are at least 88% full, and other files fill the file system of one. The disk of another is then
replaced by an empty one of the same size, so all its copies fit as before. `--control` fills no file system.
"""

import contextlib
import time

import tiermem
from harness import Cluster, run_main
from harness.disks import create_tmpfs, fill_disk
from harness.values import write_groups

CAPACITY_BYTES = 96 << 20
# The rest of the capacity is the reserve for repairs and compactions.
USABLE_BYTES = CAPACITY_BYTES * 15 // 16
VALUE_BYTES = 400_000
CONFIG = f"nvme.capacity = {CAPACITY_BYTES}\narchive.durable = false\n"


def get_utilizations(cluster) -> dict[str, int]:
    """Returns the percentage of USABLE_BYTES that each node uses."""
    statuses = cluster.list_node_statuses()
    return {node["name"]: round(100 * node["nvme_bytes"] / USABLE_BYTES) for node in statuses}


def reproduce_bug(is_control: bool) -> bool:
    with Cluster(5, CONFIG) as cluster:
        for node in cluster.nodes:
            create_tmpfs(node, 500)
        cluster.start()
        cluster.wait_until_settled(stable_s=2)
        for index in range(100):
            if min(get_utilizations(cluster).values()) >= 88:
                break
            with contextlib.suppress(tiermem.TierFullError):
                write_groups(cluster.client, f"user-{index}", 8, VALUE_BYTES)
        cluster.wait_until_settled(stable_s=2)
        utilizations = get_utilizations(cluster)
        *_, full_node, replaced_node = sorted(cluster.nodes, key=lambda n: utilizations[n.name])
        print(f"utilizations before: {utilizations}")
        if not is_control:
            print(f"the file system of {full_node.name} is full")
            fill_disk(full_node.mount_point)
            time.sleep(2)
        print(f"{replaced_node.name} gets an empty disk")
        replaced_node.destroy()
        cluster.start_node(replaced_node.number)
        is_healthy = cluster.poll_until_healthy(50)
        print(f"utilizations after:  {get_utilizations(cluster)}")
        print("expected: the cluster is healthy within 50 s")
        print(f"actual:   healthy={is_healthy}")
        cluster.print_problems()
        failures = [line for node in cluster.nodes for line in node.list_log_lines("cannot copy")]
        print(f"{len(failures)} failed copies; the last: {max(failures, default='')[:240]}")
        return not is_healthy


run_main(reproduce_bug)
