"""Promises X2 and X3: `restore --at` works within `backup.retention`, and refuses if packs are missing.
docs/operations: only `erase` and a full archive end the hold after an accepted loss early.

Trigger: while two nodes are down, a shard splits, and groups are written and backed up. The other
three nodes are lost, and the loss is accepted. Within the retention, the cluster is replaced by a
`restore` without `--at`. A clone with `--at` is then to recover the dropped groups.

Expected: the clone has every group.
With --control, the cluster is not restored. With --without-split, no shard splits.
"""

import os
import sys
import time

import tiermem
from harness import run_main, start_deployment
from harness.deployment import format_current_time

CONFIG = '[erasure]\nrestart_hold = "1s"\n'
VALUES = {name: os.urandom(2000) for name in ["a-parent", "z-child"]}
SURVIVING_INDEXES, LOST_NAMES = [1, 2], ["node-1", "node-4", "node-5"]


def check_recovery(is_control: bool) -> bool:
    with start_deployment(CONFIG) as deployment:
        cluster = deployment.create_cluster("--shards", "2")
        cluster.run_checked_command("backup")
        for index in SURVIVING_INDEXES:
            cluster.nodes[index].stop()
        if "--without-split" not in sys.argv:
            cluster.run_checked_command("shard", "split", "--at", "bela/m", "--timeout", "40s")
        client = tiermem.Client(cluster.endpoints, timeout=60)
        for name, value in VALUES.items():
            client.group("bela", name).commit(puts={"state": value})
        cluster.run_checked_command("backup")
        backup_time = format_current_time()
        cluster.stop_nodes()

        for index in SURVIVING_INDEXES:
            cluster.nodes[index].start()
        time.sleep(3)
        cluster.run_checked_command(
            "node", "declare-lost", *LOST_NAMES, "--accept-data-loss", "--timeout", "60s"
        )
        cluster.add_nodes([7700, 7704, 7708])
        for index in [5, 6, 7]:
            cluster.nodes[index].start()
        cluster.wait_until_healthy()
        cluster.run_checked_command("backup")
        if not is_control:
            cluster.stop_nodes()
            deployment.restore_cluster()
        time.sleep(25)

        stored = [name for name, value in VALUES.items() if deployment.find_archive_files(value)]
        print(f"the archive has the values of {stored}")
        clone = deployment.start_empty_nodes()
        result = clone.run_command("restore", "--clone", "--at", backup_time)
        print(f"restore exited with {result.returncode}: {result.stderr.splitlines()[-1]}")
        actual = [] if result.returncode else [*tiermem.Client(clone.endpoints).list_groups("bela")]
        print(f"expected: {list(VALUES)}\nactual:   {actual}")
        return actual != list(VALUES)


run_main(check_recovery)
