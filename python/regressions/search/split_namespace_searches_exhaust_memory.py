"""overload.md: admission bounds the memory of a node. A variant of SEARCH-8.

Trigger: a namespace has 12 groups of 10 photos of 1 MB, each in its own shard. 64 callers
run a vector search of the namespace with the default limit of 10, for 15 s. With --text, it is a
text search.

Expected: no node exceeds 3 GiB; the script kills one that does. With --control, there is no split.
"""

import os
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import run_main, start_cluster
from harness.memory_limit import enforce_memory_limit, list_memory_mib

CALLER_COUNT = 64
QUERY = {"text": "photo"} if "--text" in sys.argv else {"vector": [1, 1]}
GROUP_NAMES = "abcdefghijkl"
LIMIT_MIB = 3072


def main(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster, ThreadPoolExecutor(CALLER_COUNT + 1) as pool:
        client = cluster.create_client()
        for name in GROUP_NAMES:
            puts = {
                f"photo-{index}": tiermem.Put(
                    os.urandom(1_000_000), embedding=[ord(name), index], text="photo"
                )
                for index in range(10)
            }
            client.group("bela", name).commit(puts=puts)
        for name in [] if is_control else GROUP_NAMES[1:]:
            cluster.run_checked_command("shard", "split", "--at", f"bela/{name}")
        cluster.wait_until_settled(stable_s=2)
        stop_event, deadline = threading.Event(), time.monotonic() + 15

        def repeat_search(_: int) -> Counter[str]:
            outcomes = Counter[str]()
            while time.monotonic() < deadline and not cluster.memory_limit_kills:
                try:
                    outcomes[f"{len(client.search('bela', **QUERY).hits)} hits"] += 1
                except tiermem.TiermemError as error:
                    outcomes[type(error).__name__] += 1
            return outcomes

        pool.submit(enforce_memory_limit, cluster, LIMIT_MIB, stop_event)
        outcomes = sum(pool.map(repeat_search, range(CALLER_COUNT)), Counter())
        stop_event.set()
        print(f"expected: no node exceeds {LIMIT_MIB} MiB")
        print(f"actual:   killed {cluster.memory_limit_kills}; searches {dict(outcomes)}")
        print(f"peak memory in MiB: {list_memory_mib(cluster, 'VmHWM')}")
        return bool(cluster.memory_limit_kills)


run_main(main)
