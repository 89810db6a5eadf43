"""A frozen file system pauses a whole node, instead of only its writes.

Trigger: `fsfreeze`, as before a disk snapshot, blocks the file system of one node during commits.
`io_submit` then waits in spite of RWF_NOWAIT, on a thread that also serves requests.

Expected: the node answers a request for its metrics within 4 s.

With --control, the node runs without Linux AIO. The script needs root for its mount.
"""

import threading
import time

from harness import Cluster, run_checked, run_main
from harness.disks import create_ext4
from harness.fsync_faults import disable_aio
from harness.values import write_values


def main(is_control):
    with Cluster() as cluster:
        node = cluster.nodes[-1]
        create_ext4(node, 2048)
        if is_control:
            disable_aio(node)
        cluster.start()
        write_values(cluster, 20)
        writer = threading.Thread(target=write_values, args=(cluster, 20))
        run_checked("fsfreeze", "--freeze", node.mount_point)
        try:
            writer.start()
            time.sleep(1.5)
            has_answered = bool(node.get_metrics())
        finally:
            run_checked("fsfreeze", "--unfreeze", node.mount_point)
        writer.join()
        print(f"expected: has_answered=True\nactual:   has_answered={has_answered}")
        return not has_answered


run_main(main)
