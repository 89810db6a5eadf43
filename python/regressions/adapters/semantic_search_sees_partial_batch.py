"""Promises F3 and B4: a search is exact, and the puts of a batch to one namespace are atomic.

Trigger: a second process replaces the best match again and again, each time with one batch that
deletes the old key and puts a new one. Every version of the namespace has exactly one best match.

Expected: each search returns exactly one best match. `--control` searches only between the batches.
"""

import multiprocessing

from _scenario import compare_results, run_scenario
from langgraph.store.base import PutOp

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL
from tiermem.langgraph import TiermemStore

NAMESPACE = ("bela", "memories")
BATCH_COUNT = 300


def embed_texts(texts: list[str]) -> list[list[float]]:
    return [[1.0, 0.0] if text == "seat" else [1.0, 1.0 + int(text)] for text in texts]


def create_store(endpoints: str) -> TiermemStore:
    index = {"dims": 2, "embed": embed_texts, "fields": ["text"]}
    return TiermemStore(tiermem.Client(endpoints), index=index)


def replace_item(store: TiermemStore, number: int) -> None:
    deletion = PutOp(NAMESPACE, f"seat-{number}", None)
    store.batch([deletion, PutOp(NAMESPACE, f"seat-{number + 1}", {"text": "seat"})])


def run_writer(endpoints: str) -> None:
    store = create_store(endpoints)
    for number in range(BATCH_COUNT):
        replace_item(store, number)


def check_searches(cluster: Cluster) -> bool:
    store = create_store(cluster.endpoints)
    store.batch([PutOp(NAMESPACE, f"other-{n}", {"text": str(n)}) for n in range(20)])
    store.put(NAMESPACE, "seat-0", {"text": "seat"})

    def search_keys() -> list[str]:
        return [item.key for item in store.search(NAMESPACE, query="seat", limit=3)]

    results = []
    if IS_CONTROL:
        for number in range(BATCH_COUNT):
            replace_item(store, number)
            results.append(search_keys())
    else:
        writer = multiprocessing.get_context("spawn").Process(
            target=run_writer, args=[cluster.endpoints]
        )
        writer.start()
        while writer.is_alive():
            if "seat-0" not in (keys := search_keys()):
                results.append(keys)
    invalid = [keys for keys in results if sum(key.startswith("seat") for key in keys) != 1]
    print(f"first invalid results: {invalid[:1]}")
    return compare_results(f"searches of {len(results)} without the best match", 0, len(invalid))


if __name__ == "__main__":
    run_scenario(check_searches)
