"""Promises E2 and A1: `erased` covers the writes that an accepted loss has dropped, and a version never
names two states of a group.

Trigger: a cluster accepts a loss, and is later restored from its backup. The restored cluster also
accepts a loss, which drops an archived group and several commits of another group.

Expected: new versions lie above the dropped ones, so a condition on a dropped version fails. After
`erased`, no archive object has the dropped value.
With --control, the source accepts no loss.
"""

import contextlib
import os
import time

import tiermem
from harness import Cluster, run_main, start_deployment

VALUE = os.urandom(2000)
CONFIG = '[archive.emulator]\nlatency_min = "5ms"\nlatency_p99 = "20ms"\n'
SURVIVING_INDEXES, LOST_NAMES = [1, 2], ["node-1", "node-4", "node-5"]


def accept_loss(cluster: Cluster) -> None:
    cluster.stop_nodes()
    for index in SURVIVING_INDEXES:
        cluster.nodes[index].start()
    time.sleep(3)
    cluster.run_checked_command(
        "node", "declare-lost", *LOST_NAMES, "--accept-data-loss", "--timeout", "60s"
    )
    for index in [5, 6, 7]:
        cluster.add_node(cluster.ports[-1] + 4)
        cluster.nodes[index].start()
    cluster.wait_until_healthy()


def check_accepted_loss(is_control: bool) -> bool:
    with start_deployment(CONFIG) as deployment:
        source = deployment.create_cluster("--shards", "1")
        # Each restart raises the Raft term, as in any cluster that is older than its restore.
        for _ in range(4):
            source.stop_nodes()
            source.start_all_nodes()
            source.wait_until_healthy()
        if not is_control:
            accept_loss(source)
        source.run_checked_command("backup", "--timeout", "60s")
        source.stop_nodes()

        cluster = deployment.restore_cluster()
        # The pending erasure of the restore would also find the dropped pack.
        cluster.run_checked_command("erase")
        for index in SURVIVING_INDEXES:
            cluster.nodes[index].stop()
        client = tiermem.Client(cluster.endpoints, timeout=60)
        client.group("bela", "chat").commit(puts={"state": VALUE})
        client.group("bela", "chat").move("archive")
        for _ in range(20):
            dropped_version = client.group("bela", "plan").commit(puts={"state": b"old"}).version
        accept_loss(cluster)

        group = tiermem.Client(cluster.endpoints, timeout=60).group("bela", "plan")
        while (version := group.commit(puts={"state": b"new"}).version) < dropped_version:
            pass
        with contextlib.suppress(tiermem.ConflictError):
            group.commit(puts={"state": b"derived from old"}, if_version=dropped_version)
        actual = group.read(["state"]).objects["state"].data
        print(f"version of the dropped state: {dropped_version}; of the new state: {version}")
        print(f"expected: b'new'\nactual:   {actual!r}")

        print(cluster.run_checked_command("erase", "bela/chat", "--max-wait", "2m").strip())
        paths = deployment.find_archive_files(VALUE)
        print(f"expected: no file with the value\nactual:   {paths}")
        return actual != b"new" or bool(paths)


run_main(check_accepted_loss)
