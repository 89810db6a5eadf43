"""Promises X1 and X2: a restore has every write that `tiermem backup` confirmed.

Trigger: a cluster is restored during an outage, splits a shard and is backed up. The operator kills it at once, starts the
old nodes again, and runs `archive take-ownership` and `tiermem backup`. The old cluster later makes the same split,
and is lost before the first backup of the child.

Expected: a restore has the confirmed values in both halves.
With --control, the old cluster does not split.
"""

import time

import tiermem
from harness import run_main, start_deployment, wait_until
from harness.deployment import get_backup_status_line

GROUPS = ["a", "z"]


def write_values(cluster, value: bytes) -> None:
    client = tiermem.Client(cluster.endpoints)
    for group in GROUPS:
        client.group("app", group).commit(puts={"state": value})


def check_backup(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster()
        write_values(source, b"first")
        source.run_checked_command("backup")
        source.stop_nodes()

        discarded = deployment.restore_cluster()
        print(
            "discarded split:",
            discarded.run_checked_command("shard", "split", "--at", "app/m").strip(),
        )
        write_values(discarded, b"discarded")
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
        write_values(source, b"confirmed")
        print("tiermem backup:", source.run_checked_command("backup").strip())
        # The control leader demands one more backup of all shards within 10 s.
        time.sleep(12)
        if not is_control:
            print("split:", source.run_checked_command("shard", "split", "--at", "app/m").strip())
        # The cluster map is backed up within about 10 s.
        time.sleep(15)
        print("status:", get_backup_status_line(source))
        print(
            "objects of the child:",
            [key for key in deployment.list_object_keys() if "shard-11" in key],
        )
        source.stop_nodes()

        restored, expected = deployment.start_empty_nodes(), dict.fromkeys(GROUPS, "confirmed")
        result = restored.run_command("restore")
        actual = result.stderr
        if result.returncode == 0:
            actual = {
                group: restored.run_command("get", f"app/{group}/state").stdout for group in GROUPS
            }
        print(f"expected: {expected}\nactual:   {actual}")
        return actual != expected


run_main(check_backup)
