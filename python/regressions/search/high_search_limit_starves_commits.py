"""overload.md: bulk work slows down, but never stops. search.md allows a `limit` of 100,000.

Trigger: 32 callers repeat a search with `limit=100_000` that has one hit, in a group of 5,000 short
documents. Meanwhile their tenant commits values of 400 kB to another group.

Expected: each commit succeeds within its timeout of 10 s. With --control, `limit` is 10.
"""

import asyncio
import os
import time
from collections import Counter

import tiermem
from harness import run_main, start_cluster

CALLER_COUNT, DURATION_S, VALUE_BYTES = 32, 25, 400_000


async def count_commit_outcomes(endpoints: str, limit: int) -> Counter[str]:
    documents = tiermem.AsyncClient(endpoints).group("bela", "documents")
    files = tiermem.AsyncClient(endpoints).group("bela", "files")
    search_count, outcomes, deadline = 0, Counter[str](), time.monotonic() + DURATION_S

    async def repeat_search() -> None:
        nonlocal search_count
        while time.monotonic() < deadline:
            result = await documents.search(text="note", filter={"id": 5}, limit=limit)
            assert len(result.hits) == 1
            search_count += 1

    async def repeat_commit() -> None:
        while time.monotonic() < deadline - 10:
            await asyncio.sleep(0.2)
            try:
                await files.commit(puts={"file": os.urandom(VALUE_BYTES)})
                outcomes["ok"] += 1
            except tiermem.TiermemError as error:
                print(error)
                outcomes[type(error).__name__] += 1

    await asyncio.gather(repeat_commit(), *(repeat_search() for _ in range(CALLER_COUNT)))
    print(f"{search_count} searches have succeeded")
    return outcomes


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        puts = {
            f"d{index}": tiermem.Put(b"", text="note", attributes={"id": index})
            for index in range(5000)
        }
        cluster.client.group("bela", "documents").commit(puts=puts)
        limit = 10 if is_control else 100_000
        outcomes = asyncio.run(count_commit_outcomes(cluster.endpoints, limit))
    print(f"expected: all commits succeed\nactual:   {dict(outcomes)}")
    return set(outcomes) != {"ok"}


run_main(reproduce_bug)
