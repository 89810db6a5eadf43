"""Promises F3 and C2: the store has exact cosine search, and a wrong type raises `TypeError`.

Trigger: the index configuration has `"fields": "text"`, which `PostgresStore` accepts for one field.

Expected: a search finds the matching item, or the configuration is refused. `--control` uses
`["text"]`.
"""

from _scenario import compare_results, run_scenario

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL
from tiermem.langgraph import TiermemStore


def embed_texts(texts: list[str]) -> list[list[float]]:
    return [[float("aisle" in text), float("window" in text)] for text in texts]


def check_search(cluster: Cluster) -> bool:
    index = {"dims": 2, "embed": embed_texts, "fields": ["text"] if IS_CONTROL else "text"}
    try:
        store = TiermemStore(tiermem.Client(cluster.endpoints), index=index)
        for text in ("aisle", "window"):
            store.put(("bela",), text, {"text": text})
    except TypeError:
        return not IS_CONTROL
    actual = [(item.key, item.score) for item in store.search(("bela",), query="window", limit=1)]
    return compare_results("best item", [("window", 1.0)], actual)


run_scenario(check_search)
