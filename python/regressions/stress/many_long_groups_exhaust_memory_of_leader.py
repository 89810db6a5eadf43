"""Many groups with the longest names take a node beyond its memory budget, and nothing refuses them.

Promise: L4: a busy node needs about 1 GiB beside `dram.capacity`; scaling.md has a target of at most 2 GiB.
Trigger: 64 threads create up to 400,000 groups with one value of one byte. The namespace, the group and the
object have random names of 1,024 bytes, or of 16 bytes with `--control`. Two nodes are stopped only to bound
the memory of this script, which is about 9 GB.
Expected: no node with the memory budget of one of 2 GiB exceeds 2 GiB.
"""

import os
import secrets
from concurrent.futures import ThreadPoolExecutor

from harness import run_main, start_cluster
from harness.memory_limit import list_memory_mib

GROUP_COUNT, BATCH_LENGTH, LIMIT_MIB = 400_000, 20_000, 2048


def show_bug(is_control):
    # A node divides the memory that the DRAM tier, which stays nearly empty, leaves of the machine.
    machine_mib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
    config = f'[dram]\ncapacity = "{machine_mib - LIMIT_MIB * 7 // 8} MiB"\n'
    config += '[cluster]\nfailure_timeout = "1h"\n'

    def create_name():
        return secrets.token_urlsafe(12 if is_control else 768)

    with start_cluster(config=config, shard_count=1) as cluster, ThreadPoolExecutor(64) as executor:
        cluster.stop_nodes([4, 5])
        client, namespace = cluster.client.with_timeout(120), create_name()

        def create_group(_):
            client.group(namespace, create_name()).commit({create_name(): b"v"})

        print(f"expected: no node above {LIMIT_MIB} MiB")
        for group_count in range(BATCH_LENGTH, GROUP_COUNT + 1, BATCH_LENGTH):
            list(executor.map(create_group, range(BATCH_LENGTH)))
            memory_mib = list_memory_mib(cluster, "VmHWM")[:3]
            print(f"actual, with {group_count} groups: {memory_mib} MiB")
            if max(memory_mib) > LIMIT_MIB:
                return True
    return False


run_main(show_bug)
