"""While the disks are nearly full, each node writes an index manifest that it cannot read, and a
clean restart loses all data.

Promise: B1 and G4, and guarantees.md, "A disk is full": the node waits for space, and loses
nothing.

Trigger: other files leave 8 MiB free on each disk. That suffices for the flushes of the index, but
not for a compaction, so each flush adds a run to level 0. A client deletes one object every 4 s, as
the error TIER_FULL advises. After 256 flushes, the operator stops the nodes with SIGTERM, frees the
space, and starts them. The settings are the defaults.

A node flushes every 5 s, so 256 flushes take 22 minutes; --real-time waits for them. By default the
script creates tokens instead, each of which causes one flush.

Expected: every value is readable after the restart.

With --control, the disks are as full, but the nodes stop after 200 flushes. The script needs root
for its mounts.
"""

import base64
import os
import signal
import sys
import time

import tiermem
from harness import Cluster, run_checked, run_main
from harness.disks import create_tmpfs, create_tmpfs_directory, get_free_bytes
from harness.values import check_values, write_values

VALUE_COUNT, BULK_COMMIT_COUNT, OBJECTS_PER_COMMIT = 50, 36, 100
FREE_BYTES = 8 << 20
IS_REAL_TIME = "--real-time" in sys.argv
TIMEOUT_S = 1500 if IS_REAL_TIME else 100


def count_tables(cluster):
    return [len(os.listdir(node.data_directory / "index" / "tables")) for node in cluster.nodes]


def main(is_control):
    with Cluster(directory=create_tmpfs_directory()) as cluster:
        for node in cluster.nodes:
            create_tmpfs(node, 1024)
        cluster.start()
        write_values(cluster, VALUE_COUNT)
        client = tiermem.Client(cluster.endpoints)

        # The metadata makes the index larger than FREE_BYTES.
        def create_put():
            return tiermem.Put(b"x", metadata={"key": base64.b64encode(os.urandom(3000)).decode()})

        for index in range(BULK_COMMIT_COUNT):
            puts = {f"object-{number}": create_put() for number in range(OBJECTS_PER_COMMIT)}
            client.group("bulk", f"group-{index}").commit(puts=puts)
        time.sleep(7)
        for node in cluster.nodes:
            # A smaller file system has the effect of other files, without their memory.
            size = (1024 << 20) - get_free_bytes(node) + FREE_BYTES
            run_checked("mount", "-o", f"remount,size={size}", node.mount_point)

        flush_count, start_time, step = 200 if is_control else 262, time.monotonic(), 0
        while (
            min(count_tables(cluster)) < flush_count and time.monotonic() - start_time < TIMEOUT_S
        ):
            if IS_REAL_TIME:
                group = client.group("bulk", f"group-{step // OBJECTS_PER_COMMIT}")
                try:
                    group.commit(deletes=[f"object-{step % OBJECTS_PER_COMMIT}"])
                except tiermem.TiermemError as error:
                    print("deletion failed:", error)
                time.sleep(4)
            else:
                result = cluster.run_command("token", "create", "--metrics")
                assert step > 0 or result.returncode == 0, result.stderr
            step += 1
            if step % 60 == 0:
                print(
                    f"{time.monotonic() - start_time:.0f} s: index tables {count_tables(cluster)}",
                    flush=True,
                )
        print(
            f"before the stop: healthy={cluster.is_healthy()}, index tables {count_tables(cluster)}"
        )
        print("free bytes:", [get_free_bytes(node) for node in cluster.nodes])
        for node in cluster.nodes:
            node.stop(signal.SIGTERM)
        for node in cluster.nodes:
            run_checked("mount", "-o", "remount,size=1024m", node.mount_point)
            node.start()
        return check_values(cluster, VALUE_COUNT)


run_main(main)
