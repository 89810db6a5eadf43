"""If two disks hang and a third node restarts, some shards that it led stay down after it is back.

A new leader counts the voters with hung disks as active for 5 s, and proposes the end of the core. That
entry cannot commit, and blocks the rejoin. The control kills the two nodes, and restarts the same third.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from _load import Load
from _zones import start_zone_cluster

import tiermem
from harness import SetupError, run_main
from harness.fsync_faults import prepare_fsync_fault
from harness.membership import get_leader_replicas

GROUP_COUNT = 120
# The bug depends on a race in each shard.
MAX_RESTART_COUNT = 3


def commit_to_groups(client: tiermem.Client) -> Counter[str]:
    """Returns the number of commits that have failed, by their error."""

    def commit(index: int) -> str | None:
        try:
            client.group(f"user-{index}", "group").commit(puts={"object": b"value" * 100})
        except tiermem.TiermemError as error:
            return type(error).__name__
        return None

    with ThreadPoolExecutor(GROUP_COUNT) as pool:
        return Counter(error for error in pool.map(commit, range(GROUP_COUNT)) if error)


def reproduce_bug(is_control: bool) -> bool:
    with start_zone_cluster("aabbc", "", 40) as cluster:
        failed_nodes, restarted_node = cluster.nodes[:2], cluster.nodes[4]
        flag_paths = [prepare_fsync_fault(node) for node in failed_nodes]
        for node in failed_nodes:
            node.stop(15)
            cluster.start_node(node.number)
            cluster.wait_until_healthy()
        cluster.wait_until_settled(60, 2)
        client = cluster.create_client([3, 4, 5])
        Load(cluster.format_endpoints([3, 4, 5]), 90, 6).start(60)
        for node, path in zip(failed_nodes, flag_paths, strict=True):
            node.stop() if is_control else path.touch()
        end_time = time.monotonic() + 12
        while time.monotonic() < end_time:
            commit_to_groups(client)
            time.sleep(0.5)
        if failures := commit_to_groups(client):
            raise SetupError(f"commits fail before the restart: {dict(failures)}")
        for _ in range(MAX_RESTART_COUNT):
            leaders = get_leader_replicas(cluster)
            led_ids = [id for id, r in leaders.items() if r["leader_id"] == restarted_node.number]
            restarted_node.stop()
            cluster.start_node(restarted_node.number)
            time.sleep(15)
            if failures := commit_to_groups(client):
                break
        replicas = cluster.get_status(restarted_node.endpoint)["nodes"][4]["replicas"]
        inactive_ids = [replica["shard_id"] for replica in replicas if not replica["active"]]
        print(f"expected: {GROUP_COUNT} commits succeed 15 s after {restarted_node.name} is back")
        print(f"actual:   failed commits: {dict(failures)}")
        print(f"{restarted_node.name} led the shards {led_ids}, and cannot rejoin {inactive_ids}")
        for path in flag_paths:
            path.unlink(missing_ok=True)
        if not is_control:
            print(f"healthy after the disks have resumed: {cluster.poll_until_healthy(15)}")
        return bool(failures)


run_main(reproduce_bug)
