"""If the disks of one zone of three hang, its nodes keep their leaderships, and those shards stop.

The zone has the nodes 1 to 3. In the control, it has the nodes 1, 4 and 7, and the same fault.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from _zones import get_status_line, start_zone_cluster

import tiermem
from harness import run_main
from harness.fsync_faults import prepare_fsync_fault
from harness.membership import get_voters


def commit_to_groups(client: tiermem.Client, group_count: int) -> Counter[str]:
    """Returns the number of commits that have failed, by their error."""

    def commit(index: int) -> str | None:
        try:
            client.group(f"user-{index}", "group").commit(puts={"object": b"value" * 100})
        except tiermem.TiermemError as error:
            return type(error).__name__
        return None

    with ThreadPoolExecutor(group_count) as pool:
        return Counter(error for error in pool.map(commit, range(group_count)) if error)


def reproduce_bug(is_control: bool) -> bool:
    with start_zone_cluster("abcabcabc" if is_control else "aaabbbccc") as cluster:
        hung_nodes = [node for node in cluster.nodes if node.zone == "a"]
        flag_paths = [prepare_fsync_fault(node) for node in hung_nodes]
        for node in hung_nodes:
            node.stop(15)
            cluster.start_node(node.number)
            cluster.wait_until_healthy()
        cluster.wait_until_settled(60, 4)
        client = cluster.create_client()
        commit_to_groups(client, 90)
        for path in flag_paths:
            path.touch()
        end_time = time.monotonic() + 70
        while time.monotonic() < end_time:
            commit_to_groups(client.with_timeout(1), 45)
            time.sleep(1)
        failures = commit_to_groups(client, 90)
        led_ids = [id for id, voters in get_voters(cluster).items() if voters[0] in hung_nodes]
        codes = sorted({condition["code"] for condition in cluster.get_status()["conditions"]})
        print("status:  ", get_status_line(cluster, "health")[:40], codes)
        print("expected: 90 of 90 commits succeed 70 s after the disks of zone a have stopped")
        print(f"actual:   failed commits: {dict(failures)}; zone a leads the shards {led_ids}")
        return bool(failures)


run_main(reproduce_bug)
