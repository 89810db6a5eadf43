"""interference.md: "A neighbor that overloads the cluster causes no errors for the victim".

Trigger: a tenant has 10,000 documents with a list of 200 reader IDs each. 24 callers search with a
filter of 490 `$contains` conditions. The nodes have four cores.

Expected: the reads, commits and searches of another tenant succeed. With --control, the filter has
one condition.
"""

import time

from _tenants import create_tenant_client, is_victim_blocked, launch_small_cluster

import tiermem
from harness import run_main


def main(is_control: bool) -> bool:
    with launch_small_cluster() as cluster:
        group = create_tenant_client(cluster, "neighbor", 30).group("team", "documents")
        for start in range(0, 10_000, 1000):
            puts = {
                f"d{index}": tiermem.Put(b"", attributes={"readers": [*range(index, index + 200)]})
                for index in range(start, start + 1000)
            }
            group.commit(puts=puts)
        time.sleep(5)
        reader_ids = range(10**6, 10**6 + (1 if is_control else 490))
        condition = {"$or": [{"readers": {"$contains": reader_id}} for reader_id in reader_ids]}
        assert not group.search(filter=condition).hits
        return is_victim_blocked(cluster, [lambda: group.search(filter=condition)] * 24)


run_main(main)
