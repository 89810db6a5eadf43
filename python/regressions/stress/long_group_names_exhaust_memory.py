"""Groups with long names exhaust the memory of every replica, although puts with such names are refused.

Promise: L4: a busy node needs about 1 GiB beside `dram.capacity`; scaling.md has a target of at most 2 GiB. A3, A4.
Trigger: one client creates up to 200,000 groups with empty commits, with a namespace and group names of 1,024
bytes. `--control` uses names of 16 bytes. Two nodes are stopped only to bound the memory of this script.
Expected: no node with the memory budget of one of 2 GiB exceeds 2 GiB. It may refuse further groups.
"""

import asyncio
import os

import tiermem
from harness import run_main, start_cluster
from harness.memory_limit import list_memory_mib

GROUP_COUNT, BATCH_LENGTH, LIMIT_MIB = 200_000, 200, 2048


async def create_groups(cluster, name_bytes):
    """Returns whether a node has exceeded `LIMIT_MIB`."""
    client = tiermem.AsyncClient(cluster.endpoints, timeout=60)
    for start in range(0, GROUP_COUNT, BATCH_LENGTH):
        names = (f"{start + index:0{name_bytes}}" for index in range(BATCH_LENGTH))
        try:
            await asyncio.gather(*(client.group("n" * name_bytes, n).commit() for n in names))
        except tiermem.TierFullError as error:
            print(f"actual, with {start} groups: {error}")
            return False
        memory_mib = list_memory_mib(cluster)[:3]
        if start % 20_000 == 0 or max(memory_mib) > LIMIT_MIB:
            print(f"actual, with {start + BATCH_LENGTH} groups: {memory_mib} MiB")
        if max(memory_mib) > LIMIT_MIB:
            return True
    return False


def show_bug(is_control):
    machine_mib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
    config = f'[dram]\ncapacity = "{machine_mib - LIMIT_MIB * 7 // 8} MiB"\n'
    with start_cluster(
        config=f'{config}[cluster]\nfailure_timeout = "1h"\n', shard_count=1
    ) as cluster:
        cluster.stop_nodes([4, 5])
        print(f"expected: no node above {LIMIT_MIB} MiB")
        return asyncio.run(create_groups(cluster, 16 if is_control else 1024))


run_main(show_bug)
