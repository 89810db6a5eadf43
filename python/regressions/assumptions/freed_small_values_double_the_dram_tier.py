"""L4: a busy node needs about 1 GiB of memory beside `dram.capacity`.

The DRAM tier of one node is filled with values of 16 KiB. These are deleted, and the tier is filled
again with values of 1 MiB. With `--control`, both rounds use values of 1 MiB.
The cluster needs about 5 GB in TMPDIR, and 4 GB of memory.
"""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tiermem
from harness import SetupError, run_main, start_cluster, wait_until

MIB = 1 << 20
CAPACITY_MIB = 1200
RESERVE_MIB = 1024
GROUP_MIB = 3
CONFIG = f'[dram]\ncapacity = "{CAPACITY_MIB} MiB"\n[nvme]\ncapacity = "20 GiB"\n'


def get_resident_mib(node):
    lines = Path(f"/proc/{node.process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) >> 10 for line in lines if line.startswith("RssAnon"))


def count_disk_mib(cluster):
    total_bytes = 0
    for directory, _, names in os.walk(cluster.directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                total_bytes += os.stat(Path(directory, name)).st_blocks * 512
    return total_bytes >> 20


def fill_tier(cluster, value_bytes):
    """Writes CAPACITY_MIB to one namespace, and returns the largest resident size of a node."""
    client = tiermem.Client(cluster.endpoints, timeout=60)

    def write_group(index):
        group = client.group("user", f"group-{index}")
        names = [f"value-{number}" for number in range(GROUP_MIB * MIB // value_bytes)]
        group.commit(puts={name: os.urandom(value_bytes) for name in names})

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(write_group, range(CAPACITY_MIB // GROUP_MIB)))
    time.sleep(2)
    used_mib = [status["dram_bytes"] >> 20 for status in cluster.list_node_statuses()]
    resident_mib = [get_resident_mib(node) for node in cluster.nodes]
    print(f"values of {value_bytes} bytes: DRAM tier {used_mib} MiB, resident {resident_mib} MiB")
    if max(used_mib) < 0.8 * CAPACITY_MIB:
        raise SetupError("no node has filled its DRAM tier")
    return max(resident_mib)


def reproduce_bug(is_control):
    with start_cluster(config=CONFIG) as cluster:
        cluster.wait_until_settled()
        fill_tier(cluster, MIB if is_control else 16 << 10)
        cluster.run_checked_command("rm", "user", "--recursive")
        cluster.run_checked_command("erase")
        wait_until(lambda: count_disk_mib(cluster) < 1500, 60, "the deleted values are collected")
        resident_mib = fill_tier(cluster, MIB)
        print(f"expected: at most {CAPACITY_MIB + RESERVE_MIB} MiB; actual: {resident_mib} MiB")
        return resident_mib > CAPACITY_MIB + RESERVE_MIB


run_main(reproduce_bug)
