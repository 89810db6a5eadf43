"""Promises E1 and E2: `erase` prints `erased` only when no node or pack has the data, and the writes
that an accepted loss has dropped count as deleted.

Trigger: two nodes are down while the other three split a shard, and move a group of its child to the
archive. Those three are lost within 4 s of the split, before they have replaced the claim. After
`declare-lost --accept-data-loss`, the map lacks the child. The group is then erased.

Expected: after `erased` and the deadline, no archive object has the value.
With --control, there is no split.
"""

import os
import time

import tiermem
from harness import Deployment, run_main, start_deployment

VALUE = os.urandom(2000)
DEADLINE_S = 20
CONFIG = f"""
erasure.deadline = "{DEADLINE_S}s"
archive.emulator = {{ latency_min = "5ms", latency_p99 = "20ms" }}
"""
SURVIVING_INDEXES, LOST_NAMES = [1, 2], ["node-1", "node-4", "node-5"]


def list_claim_keys(deployment: Deployment) -> list[str]:
    return [key for key in deployment.list_object_keys() if "/claims/" in key]


def run_attempt(is_control: bool) -> bool | None:
    """Returns None if the claim was replaced between the split and the loss."""
    with start_deployment(CONFIG) as deployment:
        cluster = deployment.create_cluster("--shards", "1")
        cluster.run_checked_command("backup")
        time.sleep(2)
        claim_keys = list_claim_keys(deployment)
        for index in SURVIVING_INDEXES:
            cluster.nodes[index].stop()
        if not is_control:
            cluster.run_checked_command("shard", "split", "--at", "app/m")
        group = tiermem.Client(cluster.endpoints, timeout=60).group("app", "z")
        group.commit(puts={"state": VALUE})
        group.move("archive")
        cluster.stop_nodes()
        if list_claim_keys(deployment) != claim_keys:
            return None

        for index in SURVIVING_INDEXES:
            cluster.nodes[index].start()
        time.sleep(3)
        cluster.run_checked_command(
            "node", "declare-lost", *LOST_NAMES, "--accept-data-loss", "--timeout", "60s"
        )
        cluster.add_nodes([7500, 7504, 7508])
        for index in [5, 6, 7]:
            cluster.nodes[index].start()
        cluster.wait_until_healthy()
        print(cluster.run_checked_command("erase", "app/z", "--max-wait", "2m").strip())
        paths = deployment.find_archive_files(VALUE)
        print(f"expected: no file with the value\nactual:   {paths}")
        if paths:
            time.sleep(1.5 * DEADLINE_S)
            cluster.run_checked_command("erase", "--max-wait", "2m")
            print(f"after the deadline and a second erase: {deployment.find_archive_files(VALUE)}")
        return bool(paths)


def check_erasure(is_control: bool) -> bool:
    for _ in range(5):
        has_bug = run_attempt(is_control)
        if has_bug is not None:
            return has_bug
    raise RuntimeError("in each attempt, the claim was replaced before the loss")


run_main(check_erasure)
