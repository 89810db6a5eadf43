"""After a large decrease of `nvme.capacity`, deletions free no space and commits fail for good.

Promise: P9 (a commit succeeds once space is freed); architecture.md: after a decrease of
`nvme.capacity`, compaction gets a new reserve.

Trigger: nodes with the default capacity of 20 GiB hold about 150 MiB each. They restart with 128 MiB,
and every second object is deleted. `archive.durable` is false, which is the default with the bundled
archive beyond loopback. With --control, the first capacity is 256 MiB.

Expected: a commit succeeds within 60 s, since the live data takes 60% of the capacity.

The script needs root for its mount.
"""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import Cluster, poll_until, run_main
from harness.disks import create_tmpfs_directory

GROUP_COUNT, OBJECT_COUNT, VALUE_BYTES = 50, 16, 320 << 10
CONFIG = '[archive]\ndurable = false\n[nvme]\ncapacity = "{}"\n'


def put_value(group, name):
    group.commit({name: tiermem.Put(os.urandom(VALUE_BYTES), "blob")})


def try_put(group):
    try:
        put_value(group, "probe")
        return True
    except tiermem.TierFullError:
        return False


def main(is_control):
    config = CONFIG.format("256 MiB" if is_control else "20 GiB")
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
        is_accepted = poll_until(lambda: try_put(groups[0]), int(os.environ.get("WAIT", 60)), 1)
        status = cluster.try_get_status()
        nvme_mib = [node["nvme_bytes"] >> 20 for node in status["nodes"]]
        live_mib = status["fresh_bytes"] * 3 // 5 >> 20
        print("expected: is_accepted=True")
        print(f"actual:   is_accepted={is_accepted}, nvme_mib={nvme_mib}, live_mib={live_mib} each")
        return not is_accepted


run_main(main)
