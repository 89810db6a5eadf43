"""Promises B1, B2 and O7: a cluster accepts no message of another history, and keeps its acknowledged writes.

Trigger: all nodes of a cluster of TIERMEM_RELEASED_BINARY lose power. With TIERMEM_BINARY,
the cluster is restored on three of the old addresses and two new ones, because
the machines of node-4 and node-5 are down. Those two later start again with their old directories and
command lines, while the new node-5 is being restarted.

Expected: the restored cluster refuses the old nodes, returns every write that it has acknowledged, and
becomes healthy.
With --control, `upgrade finalize` follows the restore.
"""

import collections
import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import BINARY, run_main, select_binary, start_deployment

NAMESPACES = [f"user-{index}" for index in range(60)]


def write_values(cluster, value: bytes) -> None:
    client = tiermem.Client(cluster.endpoints)
    for namespace in NAMESPACES:
        client.group(namespace, "chat").commit(puts={"state": value})


def count_values(cluster) -> dict:
    client = tiermem.Client(cluster.endpoints, timeout=5)

    def read_value(namespace: str) -> bytes | str | None:
        try:
            return client.group(namespace, "chat").get("state")
        except tiermem.TiermemError as error:
            return type(error).__name__

    with ThreadPoolExecutor(30) as executor:
        return dict(collections.Counter(executor.map(read_value, NAMESPACES)))


def append_records(cluster) -> list[str]:
    """Appends one record to each group, and returns the namespaces of the acknowledged commits."""
    client = tiermem.Client(cluster.endpoints, timeout=5)

    def append_record(namespace: str) -> str | None:
        with contextlib.suppress(tiermem.TiermemError):
            client.group(namespace, "chat").commit(appends={"calls": [b"record"]})
            return namespace

    with ThreadPoolExecutor(30) as executor:
        return list(filter(None, executor.map(append_record, NAMESPACES)))


def check_old_nodes(is_control: bool) -> bool:
    with start_deployment() as deployment:
        select_binary(os.environ["TIERMEM_RELEASED_BINARY"])
        source = deployment.create_cluster()
        write_values(source, b"backed up")
        source.run_checked_command("backup")
        for _ in range(8):
            write_values(source, b"old cluster")
        time.sleep(5)
        source.stop_nodes()

        select_binary(BINARY)
        restored = deployment.start_empty_nodes(ports=[*source.ports[:3], 7500, 7504])
        restored.run_checked_command("restore", "--archive-service-count", "1")
        restored.wait_until_healthy()
        if is_control:
            restored.run_checked_command("upgrade", "finalize")
        time.sleep(10)
        write_values(restored, b"restored cluster")

        restored.nodes[4].process.terminate()
        restored.nodes[4].process.wait()
        select_binary(os.environ["TIERMEM_RELEASED_BINARY"])
        source.nodes[3].start()
        source.nodes[4].start()
        select_binary(BINARY)
        time.sleep(10)
        restored.nodes[4].start()
        time.sleep(15)
        actual, status = count_values(restored), restored.try_get_status()
        expected = {b"restored cluster": len(NAMESPACES)}
        print(f"expected: {expected}, health 'healthy'")
        print(
            f"actual:   {actual}, health {status.get('health')!r}, problems {status.get('problems')}"
        )
        print(
            "exit codes of the new nodes:",
            [node.process.poll() for node in restored.nodes],
        )
        has_bug = actual != expected or not status.get("healthy")
        if has_bug:
            acknowledged = append_records(restored)
            source.stop_nodes()
            restored.stop_nodes()
            restored.start_all_nodes()
            time.sleep(20)
            print("after the old nodes have been stopped and all new nodes restarted:")
            print(
                f"          {count_values(restored)}, health {restored.try_get_status().get('health')!r}"
            )
            with contextlib.suppress(tiermem.TiermemError):
                client = tiermem.Client(restored.endpoints)
                snapshots = [
                    client.group(name, "chat").read(traces={"calls": None}) for name in acknowledged
                ]
                lost_count = sum(not snapshot.traces for snapshot in snapshots)
                print(
                    f"          {lost_count} of {len(acknowledged)} acknowledged appends are lost"
                )
        return has_bug


run_main(check_old_nodes)
