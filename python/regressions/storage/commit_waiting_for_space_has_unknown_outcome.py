"""A commit that waits for space ends with an unknown outcome instead of TIER_FULL.

Promises: B5 and P9 (on full NVMe a commit waits at most 8 s, and fails with TIER_FULL).

Trigger: nodes that hold about 150 MiB each restart one by one with `nvme.capacity` lowered to 128 MiB.
Every second object is deleted, and one commit follows at once. With --control, it follows 15 s later.

Expected: the commit succeeds or fails with TIER_FULL.

The script needs root for its mount.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import Cluster, run_main
from harness.disks import create_tmpfs_directory

GROUP_COUNT, OBJECT_COUNT, VALUE_BYTES = 50, 16, 320 << 10
CONFIG = '[nvme]\ncapacity = "{}"\n'


def put_value(group, name):
    group.commit({name: tiermem.Put(os.urandom(VALUE_BYTES), "blob")})


def try_put(group):
    try:
        put_value(group, "probe")
        return True
    except tiermem.TierFullError:
        return False


def main(is_control):
    config = CONFIG.format("20 GiB")
    with (
        Cluster(config=config, directory=create_tmpfs_directory()) as cluster,
        ThreadPoolExecutor(4) as executor,
    ):
        cluster.start()
        client = tiermem.Client(cluster.endpoints)
        groups = [client.group(f"user-{index}", "files") for index in range(GROUP_COUNT)]
        names = [f"file-{index}" for index in range(OBJECT_COUNT)]
        list(executor.map(lambda group: [put_value(group, name) for name in names], groups))
        cluster.config_path.write_text(CONFIG.format("128 MiB"))
        for node in cluster.nodes:
            node.stop(signal.SIGTERM)
            node.start()
            assert cluster.poll_until_healthy(30), "the restarted cluster is not healthy"
        for group in groups:
            group.commit(deletes=names[::2])
        time.sleep(15 if is_control else 0)
        start_time = time.monotonic()
        print("expected: success or TierFullError")
        try:
            print(f"actual:   is_accepted={try_put(groups[0])}")
            return False
        except tiermem.OutcomeUnknownError as error:
            print(f"actual:   {error!r}")
            return True
        finally:
            print(f"duration_s={time.monotonic() - start_time:.1f}")


run_main(main)
