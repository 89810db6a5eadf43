"""Repair drops the only local copy of warm payloads without reading their archive copy.

Promises: R1 (while the archive is down, local reads continue and no group leaves NVMe) and R2 (an
archive copy is read back before the last local copy is dropped).

Trigger: the archive is down, and one node is down for longer than `cluster.failure_timeout`
(default 1 minute). It then returns with an intact disk.
--segment Instead of a node, one byte of one warm payload is damaged, and that payload is read.
--lose-pack The packs are damaged while the archive is down, which R2 promises to repair from the
local copies. The reads are repeated after the archive has returned.
--control The node returns after 20 s; with --segment, no byte is damaged.

Expected: every payload whose local copy is intact stays readable once all nodes are up.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import find_files, launch_cluster, poll_until, run_main, wait_until

DAY_S = 86_400
GROUP_COUNT = 100
VALUE_BYTES = 100_000


def list_unreadable_groups(groups, values):
    def is_readable(index):
        try:
            return groups[index].get("file", touch=False) == values[index]
        except tiermem.TiermemError:
            return False

    with ThreadPoolExecutor(50) as executor:
        results = executor.map(is_readable, range(len(groups)))
    return [index for index, is_ok in enumerate(results) if not is_ok]


def damage_value(path, value):
    offset = path.read_bytes().find(value[:64]) if path.exists() else -1
    if offset >= 0:
        with open(path, "r+b") as file:
            file.seek(offset + 100)
            file.write(bytes([value[100] ^ 1]))
            file.flush()
            os.fsync(file.fileno())


def check_warm_copies(is_control):
    with launch_cluster() as cluster:
        groups = [cluster.client.group(f"user-{index}", "chat") for index in range(GROUP_COUNT)]
        values = [os.urandom(VALUE_BYTES) for _ in groups]
        for group, value in zip(groups, values, strict=False):
            group.commit({"file": tiermem.Put(value, "blob")}, idle_time=30 * DAY_S)
        total_bytes = GROUP_COUNT * VALUE_BYTES
        wait_until(
            lambda: cluster.get_status()["warm_bytes"] == total_bytes,
            60,
            "all payloads are warm",
            interval_s=0.25,
        )
        # `erase` closes the open segments, so that no running write affects the scenario.
        cluster.client.erase(timeout=60)
        # Compaction removes the two surplus copies of each payload.
        wait_until(
            lambda: cluster.get_status()["migrations"]["pending"] == 0,
            60,
            "no migration is pending",
            interval_s=0.25,
        )
        time.sleep(15)

        cluster.archives[0].stop()
        wait_until(
            lambda: not list_unreadable_groups(groups, values),
            1,
            "warm reads need no archive",
            interval_s=0.25,
        )
        if "--segment" in sys.argv:
            damaged_group, damaged_value = groups.pop(), values.pop()
            for path in [] if is_control else find_files(cluster.directory, damaged_value[:64]):
                if "segments" in path.parts:
                    damage_value(path, damaged_value)
            list_unreadable_groups([damaged_group], [damaged_value])
            time.sleep(5)
        else:
            cluster.nodes[2].stop()
            time.sleep(20 if is_control else 75)
            cluster.nodes[2].start()
            poll_until(cluster.is_healthy, 15, interval_s=0.25)

        cold_bytes = cluster.get_status()["cold_bytes"]
        unreadable = list_unreadable_groups(groups, values)
        print(f"expected: cold_bytes=0, and 0 of {len(groups)} groups unreadable with all nodes up")
        print(f"actual:   cold_bytes={cold_bytes}, and {len(unreadable)} groups unreadable")
        if "--lose-pack" not in sys.argv:
            return bool(unreadable)

        for path in (cluster.archives[0].data_directory / "buckets").rglob("*"):
            for value in values if path.is_file() else []:
                damage_value(path, value)
        cluster.archives[0].start()
        time.sleep(20)
        unreadable = list_unreadable_groups(groups, values)
        print("expected after the return of the archive with damaged packs: 0 groups lost")
        print(f"actual:   {len(unreadable)} groups lost")
        return bool(unreadable)


run_main(check_warm_copies)
