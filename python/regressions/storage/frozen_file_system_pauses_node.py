"""A frozen file system pauses a whole node, instead of only its writes.

Trigger: `fsfreeze`, as before a disk snapshot, blocks the file system of one node during commits.
`io_submit` of a write would wait in spite of RWF_NOWAIT, on a thread that also serves requests.

Expected: the node answers a request for its metrics within 4 s.

With --control, the file system is not frozen. The script needs root for its mount.
"""

import threading
import time

from harness import Cluster, run_checked, run_main
from harness.disks import create_ext4
from harness.values import write_values


def main(is_control):
    with Cluster() as cluster:
        node = cluster.nodes[-1]
        create_ext4(node, 2048)
        cluster.start()
        write_values(cluster, 20)
        writer = threading.Thread(target=write_values, args=(cluster, 20))
        if not is_control:
            run_checked("fsfreeze", "--freeze", node.mount_point)
        try:
            writer.start()
            time.sleep(1.5)
            has_answered = bool(node.get_metrics())
        finally:
            if not is_control:
                run_checked("fsfreeze", "--unfreeze", node.mount_point)
        writer.join()
        print(f"expected: has_answered=True\nactual:   has_answered={has_answered}")
        return not has_answered


run_main(main)
