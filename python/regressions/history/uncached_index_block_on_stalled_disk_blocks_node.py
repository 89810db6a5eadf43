"""A lookup needs an index block that no cache has, while the disk of the leader stalls.

Expected: concurrent reads of another group, which is in DRAM, do not wait for the disk.
`--control` leaves the index files in the page cache.
"""

import os
import signal
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _volatile_disk import BLOCKED, POWERED, VolatileDisk

from harness import SetupError, run_main
from harness.network import start_cluster_on_hosts

GROUP_COUNT = 100
OBJECT_COUNT = 100
# Shorter than the write after which a leader passes its role on.
STALL_S = 1.8
# A blocked leader sends no heartbeats, so an election ends the wait after at least 0.35 s.
MAX_LATENCY_S = 0.3


def set_page_cache(index_directory, is_cached):
    if not (paths := [path for path in index_directory.rglob("*") if path.is_file()]):
        raise SetupError(f"{index_directory} has no file")
    for path in paths:
        with path.open("rb") as file:
            file.read()
            if not is_cached:
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def commit_and_read(active_group, idle_groups, name):
    active_group.commit(puts={"other": b"1"})
    for group in idle_groups:
        group.get(name, touch=False)


def run_case(is_control):
    directory = tempfile.mkdtemp()
    disks = [VolatileDisk(Path(directory, f"disk-{index}")) for index in range(5)]
    paths = [disk.mount_path / "node" for disk in disks]
    with (
        start_cluster_on_hosts(shard_count=1, data_directories=paths) as cluster,
        ThreadPoolExecutor(8) as pool,
    ):
        client = cluster.create_client()
        groups = [client.group("idle", str(index)) for index in range(GROUP_COUNT)]
        names = [os.urandom(100).hex() for _ in range(OBJECT_COUNT)]
        list(pool.map(lambda group: group.commit(puts=dict.fromkeys(names, b"1")), groups))
        time.sleep(6)  # The nodes flush their indexes every 5 s.
        cluster.restart_all_nodes(signal.SIGTERM)  # It empties the block caches.
        cluster.wait_until_settled()
        active_group = client.group("active", "group")
        for _ in range(20):
            active_group.commit(puts={"state": b"1"})
            active_group.get("state")
        [shard] = cluster.list_shards()
        index = next(node.index for node in cluster.nodes if node.name == shard["leader"])
        set_page_cache(paths[index] / "index", is_control)

        # The next flush blocks the device, which then serves no read either.
        disks[index].control[0] = BLOCKED
        timer = threading.Timer(STALL_S, disks[index].control.__setitem__, [0, POWERED])
        timer.start()
        lookups = pool.submit(commit_and_read, active_group, groups[::20], names[0])
        latency_s = 0
        while timer.is_alive():
            start_time = time.monotonic()
            active_group.get("state")
            latency_s = max(latency_s, time.monotonic() - start_time)
        lookups.result()
        leaders = [shard["leader"], cluster.list_shards()[0]["leader"]]
    for disk in disks:
        subprocess.run(["umount", "--lazy", disk.mount_path, disk.device_path], check=True)
    print(f"expected: latency_s below {MAX_LATENCY_S}; actual: {latency_s=:.3f}, {leaders=}")
    return latency_s >= MAX_LATENCY_S


run_main(run_case)
