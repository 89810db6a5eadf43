"""A node panics and exits if its disk becomes full while an erasure pass rewrites the Raft log.

Promise: docs/reference/guarantees.md. If a disk is full, "the node takes no payloads and acknowledges no
entries until there is space".

Trigger: with default settings, `tiermem erase` starts a pass; each node also runs three a day by
itself. When the pass has created its new log file on node-1, another file takes the free space for
a second.

Expected: the node keeps running.

With --control, the other file leaves 100 MiB. The script needs root for its loop mount.
"""

import contextlib
import os
import subprocess
import time

import tiermem
from harness import BINARY, Cluster, run_main
from harness.disks import create_ext4, deallocate_log_reserves

ATTEMPT_COUNT = 12


def fill_file_system(descriptor, free_bytes):
    """Extends the open file until its file system has only `free_bytes`."""
    statistics = os.fstatvfs(descriptor)
    size_bytes = statistics.f_bavail * statistics.f_frsize - free_bytes if free_bytes else 1 << 31
    with contextlib.suppress(OSError):
        os.posix_fallocate(descriptor, 0, size_bytes)


def main(is_control):
    with Cluster() as cluster:
        node = cluster.nodes[0]
        create_ext4(node, 1200)
        cluster.start()
        client = tiermem.Client(cluster.endpoints)
        descriptor = os.open(node.mount_point / "foreign-file", os.O_CREAT | os.O_WRONLY)
        for attempt in range(1, ATTEMPT_COUNT + 1):
            deallocate_log_reserves(node.data_directory)
            client.group("bela", "trip").commit(puts={"state": b"value"})
            log_directory = str(node.data_directory / "log")
            known_names, deadline = set(os.listdir(log_directory)), time.monotonic() + 25
            command = [BINARY, "erase", "--endpoints", cluster.endpoints]
            erasure = subprocess.Popen(
                command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
            )
            while known_names.issuperset(os.listdir(log_directory)) and time.monotonic() < deadline:
                time.sleep(0.0001)
            fill_file_system(descriptor, (100 << 20) if is_control else 0)
            time.sleep(1)
            os.ftruncate(descriptor, 0)
            erasure.kill()
            erasure.wait()
            time.sleep(2)
            if not node.is_running():
                break
        os.close(descriptor)
        print("expected: is_running=True")
        print(f"actual:   is_running={node.is_running()} after {attempt} attempts")
        print("last log line:", node.read_log().splitlines()[-1][:300])
        return not node.is_running()


run_main(main)
