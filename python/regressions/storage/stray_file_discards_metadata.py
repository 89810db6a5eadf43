"""A file with an unknown name among the index tables makes a node discard its intact index and Raft
log.

Promise: B1 and G4. Only a corrupt index or Raft log is set aside (G6).

Trigger: all nodes stop with SIGTERM, and `index/tables` of each gets one additional file, with the
name that an interrupted rsync leaves. No file of the nodes is changed.

Expected: the nodes ignore the file, as they do in `segments`, or refuse to start until it is
removed. Afterwards every value is readable.

With --control, the file is in `segments`. The script needs root for its mount.
"""

import signal
import time

from harness import Cluster, run_main
from harness.disks import create_tmpfs_directory
from harness.values import check_values, write_values

VALUE_COUNT = 50


def main(is_control):
    with Cluster(directory=create_tmpfs_directory()) as cluster:
        cluster.start()
        write_values(cluster, VALUE_COUNT)
        relative_path = "segments/.3.Xk29aQ" if is_control else "index/tables/.3.Xk29aQ"
        for node in cluster.nodes:
            node.stop(signal.SIGTERM)
        for node in cluster.nodes:
            (node.data_directory / relative_path).touch()
            node.start()
        time.sleep(3)
        for node in cluster.nodes:
            if not node.is_running():
                (node.data_directory / relative_path).unlink(missing_ok=True)
                node.start()
        return check_values(cluster, VALUE_COUNT)


run_main(main)
