"""A search across shards with over 4 MiB of hits fails while its hits are overwritten.

Promises: S1 and S9 (hits of up to 64 MiB). Trigger: a namespace spans two shards, and has 400
groups with one document of 15 kB each. Eight writers each overwrite 10 documents a second.

Expected: each search returns 400 hits within the default timeout.
With --control, the namespace is in one shard.
"""

import os
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import run_main, start_cluster

GROUP_COUNT = 400
WRITER_COUNT = 8


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster, ThreadPoolExecutor(WRITER_COUNT) as pool:
        client, stop_event = cluster.create_client(), threading.Event()

        def write_document(index: int) -> None:
            put = tiermem.Put(os.urandom(15_000), embedding=[1, index])
            client.group("bela", f"chat-{index:03}").commit(puts={"summary": put})

        def overwrite_documents() -> None:
            while not stop_event.wait(0.1):
                write_document(random.randrange(GROUP_COUNT))

        list(pool.map(write_document, range(GROUP_COUNT)))
        if not is_control:
            cluster.run_checked_command("shard", "split", "--at", "bela/chat-360")
        cluster.wait_until_settled(stable_s=1)
        writers = [pool.submit(overwrite_documents) for _ in range(WRITER_COUNT)]
        outcomes, max_latency_s, deadline = Counter[str](), 0.0, time.monotonic() + 15
        while (start_time := time.monotonic()) < deadline:
            try:
                result = client.search("bela", vector=[1, 1], limit=GROUP_COUNT)
                outcomes[f"{len(result.hits)} hits"] += 1
            except tiermem.TiermemError as error:
                outcomes[f"{type(error).__name__}: {error}"] += 1
            max_latency_s = max(max_latency_s, time.monotonic() - start_time)
        stop_event.set()
        for writer in writers:
            writer.result()
        print(f"expected: each search has {GROUP_COUNT} hits")
        print(f"actual:   {dict(outcomes)}; max_latency_s={max_latency_s:.2f}")
        return set(outcomes) != {f"{GROUP_COUNT} hits"}


run_main(reproduce_bug)
