"""overload.md: while small calls are slower than usual, a node "slows down `bulk` work and
searches, but never stops them".

Trigger: a namespace has 800 groups with one short document each, and two callers repeat a search of
it with `touch=False`. Then 64 other callers begin to commit and read values of 20 kB.

Expected: each search succeeds within its timeout of 10 s. With --control, the same documents are in
8 groups.
"""

import asyncio
import time
from collections import Counter

import tiermem
from harness import run_main, start_cluster

DOCUMENT_COUNT, CALLER_COUNT, DURATION_S, VALUE_BYTES = 800, 64, 25, 20_000


async def count_failed_searches(endpoints: str) -> int:
    client, searcher = tiermem.AsyncClient(endpoints), tiermem.AsyncClient(endpoints)
    start_time = time.monotonic()
    await searcher.search("bela", text="note", touch=False)
    print(f"a search without load takes {time.monotonic() - start_time:.2f} s")
    outcomes, durations_s, deadline = Counter[str](), [], time.monotonic() + DURATION_S

    async def repeat_small_calls(index: int) -> None:
        group = client.group("chats", f"chat-{index}")
        await asyncio.sleep(2)
        while time.monotonic() < deadline:
            await group.commit(puts={"state": bytes(VALUE_BYTES)})
            await group.get("state")
            outcomes["small calls"] += 2

    async def repeat_search() -> None:
        while (start_time := time.monotonic()) < deadline:
            try:
                await searcher.search("bela", text="note", touch=False)
                outcomes["searches"] += 1
            except tiermem.UnavailableError as error:
                print(error)
                outcomes["failed searches"] += 1
            durations_s.append(time.monotonic() - start_time)

    calls = map(repeat_small_calls, range(CALLER_COUNT))
    await asyncio.gather(repeat_search(), repeat_search(), *calls)
    print("expected: no failed search")
    print(f"actual:   {dict(outcomes)}; the slowest took {max(durations_s):.2f} s")
    return outcomes["failed searches"]


def reproduce_bug(is_control: bool) -> bool:
    group_count = 8 if is_control else DOCUMENT_COUNT
    with start_cluster(shard_count=1) as cluster:
        # These calls also give the node the usual latency of small calls.
        for index in range(DOCUMENT_COUNT):
            group = cluster.client.group("bela", f"thread-{index % group_count}")
            group.commit(puts={f"d{index}": tiermem.Put(b"", text=f"note {index}")})
            group.get(f"d{index}")
        return asyncio.run(count_failed_searches(cluster.endpoints)) > 0


run_main(reproduce_bug)
