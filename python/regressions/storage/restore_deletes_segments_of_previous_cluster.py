"""`restore` accepts nodes that have only lost their metadata, and deletes their segments.

Promise: B1 and G6. A node that sets its index and log aside "keeps its segments" (guarantees.md), and `restore` creates
a cluster on "empty nodes". The fix of DISK-9 says that a node with segments founds no cluster.

Trigger: `index` and `log` of all nodes are in `quarantine`; the script moves them itself. The values are newer than the
last backup. The operator runs `tiermem restore`, misses the values, and moves the intact metadata back.

Expected: `restore` refuses these nodes as `init` does, or keeps their segments. Every value is readable at the end.

With --control, `restore` is not run. The script needs root for its mount.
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
        assert cluster.run_command("backup").returncode == 0, "backup failed"
        write_values(cluster, VALUE_COUNT)
        time.sleep(6)
        move_metadata_and_restart(cluster, ".", "quarantine")
        time.sleep(3)
        print("segments:", count_segments(cluster))
        if not is_control:
            print("restore: exit code", cluster.run_command("restore").returncode)
        time.sleep(15)
        print("segments 15 s later:", count_segments(cluster))
        move_metadata_and_restart(cluster, "quarantine", ".")
        return check_values(cluster, VALUE_COUNT, timeout_s=15)


run_main(main)
