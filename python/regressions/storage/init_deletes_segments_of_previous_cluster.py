"""`status` advises `init` for nodes that have only lost their metadata, and `init` then deletes all
their segments.

Promise: B1 and G6. A node that sets its index and log aside "keeps its segments" (guarantees.md).

Trigger: `index` and `log` of all nodes are in `quarantine`, as after a false diagnosis of
corruption. The script moves them itself, so that it depends on no other bug. `status` says "run
`tiermem init`", and the operator or a deployment script does so. The operator then notices the
quarantine, stops the nodes and moves the intact metadata back.

Expected: `init` refuses nodes that have the segments of another cluster, or keeps those. Every
value is readable at the end.

With --control, `init` is not run. The script needs root for its mount.
"""

import os
import shutil
import signal
import time

from harness import Cluster, run_main
from harness.disks import create_tmpfs_directory
from harness.values import check_values, write_values

VALUE_COUNT = 10


def count_segments(cluster):
    return [len(os.listdir(node.data_directory / "segments")) for node in cluster.nodes]


def move_metadata_and_restart(cluster, source, target):
    for node in cluster.nodes:
        node.stop(signal.SIGTERM)
    for node in cluster.nodes:
        (node.data_directory / target).mkdir(exist_ok=True)
        for name in ["index", "log"]:
            shutil.rmtree(node.data_directory / target / name, ignore_errors=True)
            os.rename(node.data_directory / source / name, node.data_directory / target / name)
        node.start()


def main(is_control):
    with Cluster(directory=create_tmpfs_directory()) as cluster:
        cluster.start()
        write_values(cluster, VALUE_COUNT)
        time.sleep(6)
        move_metadata_and_restart(cluster, ".", "quarantine")
        time.sleep(3)
        print("status:", cluster.list_problems(), "segments:", count_segments(cluster))
        if not is_control:
            print("init: exit code", cluster.run_command("init").returncode)
        time.sleep(15)
        print("segments 15 s later:", count_segments(cluster))
        move_metadata_and_restart(cluster, "quarantine", ".")
        return check_values(cluster, VALUE_COUNT, timeout_s=20)


run_main(main)
