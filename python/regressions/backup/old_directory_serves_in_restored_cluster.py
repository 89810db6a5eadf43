"""Promises B2, B3, G3 and O7: a node with an old disk catches up or is refused before it answers.

Trigger: a cluster is restored on its old addresses and names, with new directories. Later, node-5
starts with the directory that it had before the restore, as when its old volume is mounted again.

Expected: every read returns the acknowledged value, and an append follows the acknowledged records.
With --control, node-5 starts with its current directory.
"""

import collections
import time

import tiermem
from harness import run_main, start_deployment

NAMESPACES = [f"user-{index}" for index in range(60)]
RECORD_COUNT = 9


def commit_groups(cluster, **changes) -> list[tiermem.CommitResult]:
    client = tiermem.Client(cluster.endpoints, timeout=30)
    return [client.group(namespace, "chat").commit(**changes) for namespace in NAMESPACES]


def check_old_directory(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster()
        commit_groups(source, puts={"state": b"backed up"})
        source.run_checked_command("backup")
        for _ in range(3):
            commit_groups(source, puts={"state": b"old cluster"})
        time.sleep(8)
        source.stop_nodes()

        restored = deployment.start_empty_nodes(ports=source.ports)
        restored.run_checked_command("restore")
        restored.wait_until_healthy()
        commit_groups(restored, puts={"state": b"restored cluster"})
        for _ in range(RECORD_COUNT):
            commit_groups(restored, appends={"calls": [b"record"]})
        time.sleep(8)

        restored.nodes[4].stop()
        (restored if is_control else source).nodes[4].start()
        time.sleep(20)
        status, client = restored.try_get_status(), tiermem.Client(restored.endpoints, timeout=30)
        values = collections.Counter(
            client.group(namespace, "chat").get("state") for namespace in NAMESPACES
        )
        results = commit_groups(restored, appends={"calls": [b"record"]})
        offsets = collections.Counter(result.first_offsets["calls"] for result in results)
        expected_values, expected_offsets = (
            {b"restored cluster": len(NAMESPACES)},
            {RECORD_COUNT: len(NAMESPACES)},
        )
        print(f"health {status.get('health')!r}, problems {status.get('problems')}")
        print(f"expected: values {expected_values}, offsets of the next append {expected_offsets}")
        print(f"actual:   values {dict(values)}, offsets of the next append {dict(offsets)}")
        return values != expected_values or offsets != expected_offsets


run_main(check_old_directory)
