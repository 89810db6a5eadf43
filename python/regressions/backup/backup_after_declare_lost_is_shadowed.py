"""Promise X1: `tiermem backup` covers all earlier writes.

Trigger: two nodes are down while the other three commit and back up. Those three are then lost. The
two start again, `declare-lost --accept-data-loss` resumes the shards, and three nodes join. Clients
write, `tiermem backup` succeeds, and 30 s later the cluster is restored.

Expected: the restore has the writes that were acknowledged and backed up after `declare-lost`.
With --control, the three nodes write no backup while the two are down.
"""

import collections
import time

import tiermem
from harness import run_main, start_deployment
from harness.deployment import get_backup_status_line

NAMESPACES = [f"user-{index:02}" for index in range(30)]


def write_values(cluster, value: bytes) -> None:
    client = tiermem.Client(cluster.endpoints, timeout=90)
    for namespace in NAMESPACES:
        client.group(namespace, "chat").commit(puts={"state": value})


def check_backup(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster()
        write_values(source, b"first")
        source.run_checked_command("backup")
        lagging_indexes, lost_indexes = [1, 2], [0, 3, 4]
        for index in lagging_indexes:
            source.nodes[index].stop()
        for _ in range(12):
            write_values(source, b"dropped by declare-lost")
        if not is_control:
            source.run_checked_command("backup")
        source.stop_nodes()

        for index in lagging_indexes:
            source.nodes[index].start()
        time.sleep(3)
        lost_names = [f"node-{index + 1}" for index in lost_indexes]
        source.run_checked_command(
            "node", "declare-lost", *lost_names, "--accept-data-loss", "--timeout", "60s"
        )
        source.add_nodes([7500, 7504, 7508])
        for index in [5, 6, 7]:
            source.nodes[index].start()
        # The overwrite also removes the payloads whose three copies were all on the lost nodes.
        write_values(source, b"backed up")
        source.wait_until_healthy()
        if "take-ownership" in source.run_checked_command("status"):
            print("following the remedy of status: archive take-ownership")
            source.run_checked_command("archive", "take-ownership")
        print("tiermem backup:", source.run_checked_command("backup").strip())
        time.sleep(30)
        print("status:", get_backup_status_line(source), source.get_status()["warnings"])
        source.stop_nodes()

        client = tiermem.Client(deployment.restore_cluster().endpoints)
        actual = collections.Counter(
            client.group(namespace, "chat").get("state") for namespace in NAMESPACES
        )
        expected = {b"backed up": len(NAMESPACES)}
        print(f"expected: {expected}\nactual:   {dict(actual)}")
        return actual != expected


run_main(check_backup)
