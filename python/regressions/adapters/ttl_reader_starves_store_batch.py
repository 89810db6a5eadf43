"""One reader of an item with a TTL makes a batch of 5,000 puts to other keys raise `ConflictError`.

The first batch has plain items, and the second has items with a TTL.
The reader gets the item 20 times a second. With `--control`, it does not refresh the TTL.
"""

import multiprocessing
import time
from typing import Any

from _scenario import run_scenario
from langgraph.store.base import PutOp

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL
from tiermem.langgraph import TiermemStore


def read_item(endpoints: str, has_read: Any) -> None:
    store = TiermemStore(tiermem.Client(endpoints))
    while True:
        store.get(("docs",), "settings", refresh_ttl=not IS_CONTROL)
        has_read.set()
        time.sleep(0.05)


def check_batch(cluster: Cluster) -> bool:
    store, has_read = TiermemStore(tiermem.Client(cluster.endpoints)), multiprocessing.Event()
    store.put(("docs",), "settings", {"language": "pt"}, ttl=60)
    reader = multiprocessing.Process(target=read_item, args=(cluster.endpoints, has_read))
    reader.start()
    start_time = time.monotonic()
    try:
        assert has_read.wait(30)
        value = {"text": "x" * 2000}
        for ttl in (None, 60):
            store.batch([PutOp(("docs",), str(index), value, ttl=ttl) for index in range(5000)])
            print(f"stored the batch with ttl={ttl} after {time.monotonic() - start_time:.1f} s")
    except tiermem.ConflictError as error:
        print(f"the batch failed: {error}")
        return False
    finally:
        print(f"duration of the batches: {time.monotonic() - start_time:.1f} s")
        reader.kill()
    return True


run_scenario(check_batch)
