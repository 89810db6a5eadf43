"""One reader of an item with a TTL keeps a batch of 1,000 puts from updating that item.

Promises LS3 and CL10: a batch is stored unless it conflicts with other writers, and the application
has none. The reader gets one item 20 times a second with the default `refresh_ttl`.
With --control, it passes `refresh_ttl=False`.
"""

import multiprocessing
import threading
import time

from _release import create_index_config
from langgraph.store.base import PutOp

import tiermem
from harness import SetupError, run_main, start_cluster
from tiermem.langgraph import TiermemStore

NAMESPACE, ITEM_COUNT, MAX_SECONDS = ("team", "facts"), 1000, 60


def read_item(endpoints, refresh_ttl, has_read):
    store = TiermemStore(tiermem.Client(endpoints))
    while True:
        store.get(NAMESPACE, "0", refresh_ttl=refresh_ttl)
        has_read.set()
        time.sleep(0.05)


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        store = TiermemStore(cluster.client, index=create_index_config(1536, ["text"]))
        results = []

        def put_items(text):
            try:
                keys = map(str, range(ITEM_COUNT))
                store.batch([PutOp(NAMESPACE, key, {"text": text + key}, ttl=60) for key in keys])
                results.append("stored")
            except tiermem.TiermemError as error:
                results.append(repr(error))

        put_items("old")
        results.clear()
        context = multiprocessing.get_context("spawn")
        has_read = context.Event()
        reader = context.Process(
            target=read_item, args=[cluster.endpoints, not is_control, has_read], daemon=True
        )
        reader.start()
        if not has_read.wait(60):
            raise SetupError("the reader has not started after 60 s")
        start_time = time.monotonic()
        writer = threading.Thread(target=put_items, args=["new"], daemon=True)
        writer.start()
        writer.join(MAX_SECONDS)
        actual, seconds = results[0] if results else "no result", time.monotonic() - start_time
        reader.kill()
        print(f"expected: stored\nactual:   {actual} after {seconds:.1f} s")
        return actual != "stored"


if __name__ == "__main__":
    run_main(reproduce_bug)
