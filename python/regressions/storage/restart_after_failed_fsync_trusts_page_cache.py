"""After a failed fsync, a restarted node builds on log bytes that exist only in the page cache, and
a reboot loses all data.

Promise: B1 and G4. A failed fsync stops the node, and any number of machines may restart together.

Trigger: the nodes are on ext4 on thinly provisioned volumes, with default settings. Their pools are
exhausted for a few seconds, so the fsync of one unacknowledged commit fails and the nodes exit. The
pools are enlarged, and the supervisor restarts the nodes. The cluster is healthy and acknowledges
further commits. Then all nodes stop with SIGTERM, and their machines reboot (the script unmounts
and mounts the file systems).

Linux marks the pages of a failed writeback as clean. The restarted node reads them, and its fsync
succeeds without writing them.

Expected: every value is readable after the reboot.

With --control, the fsync fails too, but the machines reboot before the first restart. With
--one-at-a-time, the fault hits one node after another, and the cluster is healthy in between. The
script needs root.
"""

import fcntl
import mmap
import os
import signal
import struct
import subprocess
import sys
from functools import partial

import tiermem
from harness import Cluster, poll_until, run_checked, run_main
from harness.disks import create_tmpfs_directory
from harness.values import check_values, write_values

VALUE_COUNT, VOLUME_MIB = 50, 1024
BLOCK_BYTES, FIBMAP = 4096, 1


def create_thin_volume(node):
    """Only the blocks that ext4 has not used yet take space from the pool when they are written."""
    pool = node.cluster.directory / f"{node.name}-pool"
    pool.mkdir()
    run_checked("mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", pool)
    node.image_path = pool / node.image_path.name
    run_checked("truncate", "-s", f"{VOLUME_MIB}M", node.image_path)
    run_checked("mkfs.ext4", "-q", "-F", "-b", "4096", "-E", "lazy_itable_init=0", node.image_path)
    run_checked("fallocate", "-l", f"{VOLUME_MIB}M", node.image_path)
    mount_volume(node)
    run_checked("fstrim", node.mount_point)


def mount_volume(node):
    run_checked("mount", "-o", "loop", node.image_path, node.mount_point)


def reboot_machines(cluster):
    for node in cluster.nodes:
        node.stop(signal.SIGTERM)
    for node in cluster.nodes:
        run_checked("umount", node.mount_point)
        mount_volume(node)


def deprovision_zero_log_blocks(node):
    """Returns the zeros of prepared log files to the pool, as a volume with zero detection does."""
    node.process.send_signal(signal.SIGSTOP)
    run_checked("sync", "--file-system", node.mount_point)
    with open(node.image_path, "r+b") as image, mmap.mmap(image.fileno(), 0) as content:
        for path in (node.data_directory / "log").glob("v6-*.raftlog"):
            with open(path, "rb") as file:
                for index in range(path.stat().st_size // BLOCK_BYTES):
                    (block,) = struct.unpack(
                        "i", fcntl.ioctl(file, FIBMAP, struct.pack("i", index))
                    )
                    offset = block * BLOCK_BYTES
                    if content[offset : offset + BLOCK_BYTES] == bytes(BLOCK_BYTES):
                        content.madvise(mmap.MADV_REMOVE, offset, BLOCK_BYTES)
    node.process.send_signal(signal.SIGCONT)


def shrink_to_usage(pool):
    """Returns false if the usage of `pool` has grown since its measurement."""
    statistics = os.statvfs(pool)
    used_bytes = (statistics.f_blocks - statistics.f_bfree) * statistics.f_frsize
    return subprocess.run(["mount", "-o", f"remount,size={used_bytes}", pool]).returncode == 0


def exhaust_pools_and_restart(cluster, nodes, needs_reboot):
    for node in nodes:
        deprovision_zero_log_blocks(node)
    pools = [node.image_path.parent for node in nodes]
    for pool in pools:
        assert poll_until(partial(shrink_to_usage, pool), 10), f"cannot shrink {pool}"
    try:
        tiermem.Client(cluster.endpoints, timeout=2.0).group("bela", "trip").commit(
            puts={"photo": os.urandom(100_000)}
        )
    except tiermem.TiermemError as error:
        print("commit during the fault:", type(error).__name__)
    poll_until(lambda: not any(node.is_running() for node in nodes), 3)
    for pool in pools:
        run_checked("mount", "-o", "remount,size=2g", pool)
    print(
        "exit codes:",
        {node.name: node.process.poll() for node in nodes},
        *nodes[0].list_log_lines("sync")[:1],
    )
    if needs_reboot:
        reboot_machines(cluster)
    for node in cluster.nodes:
        if not node.is_running():
            node.start()
    assert cluster.poll_until_healthy(60), "the cluster is not healthy after the restart"


def main(is_control):
    with Cluster(directory=create_tmpfs_directory()) as cluster:
        for node in cluster.nodes:
            create_thin_volume(node)
        cluster.start()
        write_values(cluster, VALUE_COUNT // 2)
        for nodes in (
            [[node] for node in cluster.nodes] if "--one-at-a-time" in sys.argv else [cluster.nodes]
        ):
            exhaust_pools_and_restart(cluster, nodes, needs_reboot=is_control)
        write_values(cluster, VALUE_COUNT)
        print(f"after the restart: healthy, and {VALUE_COUNT} commits were acknowledged")
        reboot_machines(cluster)
        for node in cluster.nodes:
            node.start()
        return check_values(cluster, VALUE_COUNT)


run_main(main)
