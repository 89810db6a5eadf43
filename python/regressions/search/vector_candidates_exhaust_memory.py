"""overload.md: the memory of searches is bounded, and excess calls wait or are refused.

Trigger: a group has 150,000 documents with distinct coordinates within one city, and with names of
400 bytes. 256 callers of one client repeat a search for the 10 nearest ones by `l2`. The quantized
vectors cannot tell those documents apart, so each search keeps all of them as candidates.

Expected: no node with the memory budget of one of 2 GiB exceeds 2 GiB. With --control, the
coordinates and the query are relative to the center of the city, which gives the same hits.
"""

import os

import numpy
from _memory import NODE_LIMIT_MIB, run_concurrent_calls

import tiermem
from harness import run_main, start_cluster

COMMIT_COUNT, BATCH_LENGTH, NAME_BYTES, CALLER_COUNT = 30, 5000, 400, 256


def reproduce_bug(is_control: bool) -> bool:
    # The budget of a node is the memory of the machine less the nearly empty DRAM tier.
    machine_mib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
    config = f'[dram]\ncapacity = "{machine_mib - NODE_LIMIT_MIB * 7 // 8} MiB"\n'
    generator = numpy.random.default_rng(1)
    center = numpy.array([0.0, 0.0] if is_control else [38.72, -9.14])
    query = {"vector": center + 0.03, "metric": "l2"}
    with start_cluster(config=config, shard_count=1) as cluster:
        group = cluster.create_client(timeout_s=60).group("bela", "photos")
        for commit_index in range(COMMIT_COUNT):
            coordinates = center + generator.uniform(-0.05, 0.05, (BATCH_LENGTH, 2))
            puts = {
                f"{commit_index}-{index}".ljust(NAME_BYTES, "x"): tiermem.Put(b"", embedding=row)
                for index, row in enumerate(coordinates)
            }
            group.commit(puts=puts)
        assert len(group.search(**query).hits) == 10

        async def search_group(client: tiermem.AsyncClient) -> None:
            await client.group("bela", "photos").search(**query)

        return run_concurrent_calls(cluster, search_group, CALLER_COUNT, duration_s=20)


run_main(reproduce_bug)
