"""Promise X1: `tiermem backup` covers all earlier writes.

Trigger: a cluster is restored during an outage, and the restored cluster writes backups. The
operator then discards it, starts the old nodes again, and runs `archive take-ownership` and
`tiermem backup`. The old nodes are lost directly after `backed up`.

Expected: a restore has the data of the cluster that confirmed the backup.
With --control, the old nodes run for 45 s after `backed up`.
"""

import collections
import time

import tiermem
from harness import run_main, start_deployment, wait_until

NAMESPACES = [f"user-{index:02}" for index in range(30)]


def write_values(cluster, value: bytes) -> None:
    client = tiermem.Client(cluster.endpoints)
    for namespace in NAMESPACES:
        client.group(namespace, "chat").commit(puts={"state": value})


def check_backup(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster()
        write_values(source, b"first")
        source.run_checked_command("backup")
        write_values(source, b"owner")
        source.stop_nodes()

        discarded = deployment.restore_cluster()
        write_values(discarded, b"discarded cluster")
        discarded.run_checked_command("backup")
        discarded.stop_nodes()

        source.start_all_nodes()
        source.wait_until_healthy()
        wait_until(
            lambda: "take-ownership" in source.run_checked_command("status"),
            60,
            "status names take-ownership",
        )
        source.run_checked_command("archive", "take-ownership")
        print("tiermem backup:", source.run_checked_command("backup").strip())
        if is_control:
            time.sleep(45)
        source.stop_nodes()

        restored = deployment.start_empty_nodes()
        result = restored.run_command("restore")
        actual, expected = result.stderr, {b"owner": len(NAMESPACES)}
        if result.returncode == 0:
            client = tiermem.Client(restored.endpoints)
            actual = dict(
                collections.Counter(client.group(name, "chat").get("state") for name in NAMESPACES)
            )
        print(f"expected: {expected}\nactual:   {actual}")
        return actual != expected


run_main(check_backup)
