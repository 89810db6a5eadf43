"""Promises F3 and B4: the puts of a batch to one namespace are atomic.

Trigger: a namespace has 1,500 items, which a search without a query reads in two pages. Another
client repeatedly moves the flag `is_current` between the first and the last key in one batch.

Expected: each search for that flag returns exactly one item. `--control` uses 900 items.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from _scenario import compare_results, run_scenario
from langgraph.store.base import PutOp

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL
from tiermem.langgraph import TiermemStore

NAMESPACE = ("bela",)


def check_searches(cluster: Cluster) -> bool:
    writer, reader = (TiermemStore(tiermem.Client(cluster.endpoints)) for _ in range(2))
    writer.batch(
        [PutOp(NAMESPACE, f"m{index}", {}) for index in range(900 if IS_CONTROL else 1500)]
    )

    def set_current(current_key: str) -> None:
        writer.batch([PutOp(NAMESPACE, key, {"is_current": key == current_key}) for key in "az"])

    def run_batches() -> None:
        for key in "za" * 75:
            set_current(key)
            time.sleep(0.05)

    set_current("a")
    result_counts: Counter[int] = Counter()
    with ThreadPoolExecutor(1) as executor:
        batches = executor.submit(run_batches)
        while not batches.done():
            result_counts[len(reader.search(NAMESPACE, filter={"is_current": True}))] += 1
        batches.result()
    print("searches by count of results:", dict(result_counts))
    return compare_results("counts of results", [1], sorted(result_counts))


run_scenario(check_searches)
