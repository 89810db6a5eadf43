"""Concurrent vector searches of an archived group time out once the optional buffers are taken.

Trigger (plain use): an archived group has 5,000 values of 30 kB, whose embeddings are coordinates
within one city. SEARCH_COUNT searches by `l2` start at once, with `touch=False`. Only about eight
get the buffer of 16 MiB for their second pass. The others fetch 1 MiB in each round trip.

Expected: all searches complete within the default timeout, as in 95fe88a6. With --control, there
are 8 searches.
"""

import asyncio
import os
import time
from collections import Counter

import numpy

import tiermem
from harness import run_main, start_cluster

DOCUMENT_COUNT, BATCH_LENGTH, VALUE_BYTES, SEARCH_COUNT, ROUND_COUNT = 5000, 50, 30_000, 48, 2
CENTER = numpy.array([38.72, -9.14])


async def count_failed_searches(endpoints: str, search_count: int) -> int:
    group = tiermem.AsyncClient(endpoints).group("bela", "places")
    vectors = CENTER + numpy.random.default_rng(2).uniform(-0.04, 0.04, (search_count, 2))

    async def run_search(vector) -> str:
        try:
            await group.search(vector=vector, metric="l2", limit=10, touch=False)
        except tiermem.UnavailableError as error:
            return f"UnavailableError: {str(error).rpartition(': ')[2]}"
        return "ok"

    start_time = time.monotonic()
    outcomes = Counter(await asyncio.gather(*map(run_search, vectors)))
    print(f"actual:   {dict(outcomes)} after {time.monotonic() - start_time:.1f} s")
    return search_count - outcomes["ok"]


def reproduce_bug(is_control: bool) -> bool:
    generator, search_count = numpy.random.default_rng(1), 8 if is_control else SEARCH_COUNT
    with start_cluster(shard_count=1) as cluster:
        writer = cluster.create_client(timeout_s=120).group("bela", "places")
        for batch_index in range(DOCUMENT_COUNT // BATCH_LENGTH):
            coordinates = CENTER + generator.uniform(-0.05, 0.05, (BATCH_LENGTH, 2))
            puts = {
                f"{batch_index}-{index}": tiermem.Put(os.urandom(VALUE_BYTES), embedding=row)
                for index, row in enumerate(coordinates)
            }
            writer.commit(puts=puts)
        # The leader stores the index pages in the background.
        time.sleep(4)
        writer.move("archive")
        writer.search(vector=CENTER, metric="l2", touch=False)
        print(f"expected: {search_count} searches succeed in one of {ROUND_COUNT} rounds")
        return all(
            asyncio.run(count_failed_searches(cluster.endpoints, search_count))
            for _ in range(ROUND_COUNT)
        )


run_main(reproduce_bug)
