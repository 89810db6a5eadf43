"""search.md: a vector search is exact, and search fields move between the tiers with their group.

Trigger (plain use): an archived group has 5,000 thumbnails of 30 kB, whose embeddings are
coordinates within one city. A search by `l2` asks for the 10 nearest ones, with `touch=False`. Its
candidates exceed their memory limit, so it fetches them from the archive 1 MiB at a time.

Expected: one of two searches completes within the default timeout, as in 95fe88a6. With --control,
`limit` is 800. That search fetches more, but its candidates fit into their limit.
"""

import os
import time

import numpy

import tiermem
from harness import SetupError, run_main, start_cluster

DOCUMENT_COUNT, BATCH_LENGTH, VALUE_BYTES, ATTEMPT_COUNT = 5000, 50, 30_000, 2
CENTER = numpy.array([38.72, -9.14])


def try_search(group: tiermem.Group, limit: int) -> bool:
    start_time = time.monotonic()
    try:
        result = group.search(vector=CENTER + 0.03, metric="l2", limit=limit, touch=False)
    except tiermem.UnavailableError as error:
        print(f"UnavailableError after {time.monotonic() - start_time:.1f} s: {error}")
        return False
    print(f"{len(result.hits)} hits after {time.monotonic() - start_time:.1f} s")
    return len(result.hits) == limit


def reproduce_bug(is_control: bool) -> bool:
    generator, limit = numpy.random.default_rng(1), 800 if is_control else 10
    with start_cluster(shard_count=1) as cluster:
        writer = cluster.create_client(timeout_s=120).group("bela", "photos")
        # Each commit has less than 2 MiB, so that the client does not stream it.
        for batch_index in range(DOCUMENT_COUNT // BATCH_LENGTH):
            coordinates = CENTER + generator.uniform(-0.05, 0.05, (BATCH_LENGTH, 2))
            puts = {
                f"{batch_index}-{index}": tiermem.Put(os.urandom(VALUE_BYTES), embedding=row)
                for index, row in enumerate(coordinates)
            }
            writer.commit(puts=puts)
        # The leader stores the index pages in the background.
        time.sleep(4)
        group = cluster.client.group("bela", "photos")
        if not try_search(group, limit):
            raise SetupError("the search has failed before the move to the archive")
        writer.move("archive")
        print(f"expected: {limit} hits from the archive")
        return not any(try_search(group, limit) for _ in range(ATTEMPT_COUNT))


run_main(reproduce_bug)
