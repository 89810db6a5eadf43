"""A search across shards with over 4 MiB of hits reads its archived hits one at a time.

Promises: S1 and S9 (hits of up to 64 MiB). Trigger: a namespace spans two shards, and has 100
archived groups with one document of 60 kB each. A client searches it with `touch=False`.

Expected: each search returns the 100 documents within the default timeout.
With --control, the namespace is in one shard.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import run_main, start_cluster

GROUP_COUNT = 100


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster, ThreadPoolExecutor(50) as pool:
        client = cluster.create_client()
        values = {f"chat-{index:03}": os.urandom(60_000) for index in range(GROUP_COUNT)}
        for index, (name, value) in enumerate(values.items()):
            put = tiermem.Put(value, embedding=[1, index])
            client.group("bela", name).commit(puts={"file": put})
        if not is_control:
            cluster.run_checked_command("shard", "split", "--at", "bela/chat-090")
        cluster.wait_until_settled(stable_s=1)
        list(pool.map(lambda name: client.group("bela", name).move("archive"), values))
        print(f"expected: {GROUP_COUNT} hits in each search")
        has_failure = False
        for _ in range(2):
            start_time = time.monotonic()
            try:
                result = client.search("bela", vector=[1, 1], limit=GROUP_COUNT, touch=False)
                outcome = f"{len(result.hits)} hits"
                has_failure |= {hit.group: hit.data for hit in result.hits} != values
            except tiermem.TiermemError as error:
                outcome, has_failure = f"{type(error).__name__}: {error}", True
            print(f"actual:   {outcome} after {time.monotonic() - start_time:.1f} s")
        return has_failure


run_main(reproduce_bug)
