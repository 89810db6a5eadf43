"""search.md: a search reads one version of each group, so writers must not make it fail.

Trigger (plain use): a namespace has 800 archived groups in five shards. While a client rewrites
20 of them a second, another searches it by text with `limit=200` and `touch=False`.

Expected: three searches complete within 30 s each. With --control, there is no writer.
"""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import run_main, start_cluster

GROUP_COUNT, SHARD_COUNT, SEARCH_COUNT = 800, 5, 3
WRITE_INTERVAL_S = 0.05


def check_searches(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        writer, stop_event = cluster.create_client(timeout_s=60), threading.Event()

        def write_group(index: int) -> tiermem.Group:
            group = writer.group("bela", f"{index:03}")
            group.commit({"note": tiermem.Put(b"v", text="lisbon in may")})
            return group

        def overwrite_groups() -> None:
            generator = random.Random(1)
            while not is_control and not stop_event.wait(WRITE_INTERVAL_S):
                write_group(generator.randrange(GROUP_COUNT))

        with ThreadPoolExecutor(48) as pool:
            list(pool.map(lambda index: write_group(index).move("archive"), range(GROUP_COUNT)))
        for index in range(1, SHARD_COUNT):
            boundary = f"bela/{index * GROUP_COUNT // SHARD_COUNT:03}"
            cluster.run_checked_command("shard", "split", "--at", boundary)
        cluster.wait_until_healthy()

        threading.Thread(target=overwrite_groups, daemon=True).start()
        print(f"expected: {SEARCH_COUNT} searches have 200 hits each")
        reader, has_failed = cluster.create_client(timeout_s=30), False
        for _ in range(SEARCH_COUNT):
            start_time = time.monotonic()
            try:
                hits = reader.search("bela", text="lisbon", limit=200, touch=False).hits
                result = f"{len(hits)} hits"
            except tiermem.UnavailableError as error:
                result, has_failed = str(error), True
            print(f"actual:   after {time.monotonic() - start_time:.1f} s: {result}")
        stop_event.set()
        return has_failed


run_main(check_searches)
