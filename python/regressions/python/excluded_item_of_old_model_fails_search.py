"""An item of an earlier embedding model fails a search, although it has expired or is filtered out.

Promises LS7 (reads omit expired items) and LS6 (filters also work for large values). The second
case filters by the model, as the search guide advises, and the text has 2,700 Chinese characters.
With --control, both models have the same dimensions.
"""

import time

from _release import create_index_config

import tiermem
from harness import run_main, start_cluster
from tiermem.langgraph import TiermemStore


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        old_store, new_store = (
            TiermemStore(cluster.client, index=create_index_config(dimension_count, ["text"]))
            for dimension_count in (16 if is_control else 8, 16)
        )
        old_store.put(("expired",), "old", {"text": "seat", "model": 1}, ttl=1 / 60)
        old_store.put(("filtered",), "old", {"text": "旅" * 2700, "model": 1})
        for label in "expired", "filtered":
            new_store.put((label,), "new", {"text": "seat", "model": 2})
        time.sleep(5)
        failure_count = 0
        for label, fields in ("expired", None), ("filtered", {"model": 2}):
            try:
                actual = [item.key for item in new_store.search((label,), query="a", filter=fields)]
            except tiermem.TiermemError as error:
                actual = repr(error)
            print(f"{label}\n  expected: ['new']\n  actual:   {actual}")
            failure_count += actual != ["new"]
        return failure_count


run_main(reproduce_bug)
