"""Searches of the store beside batches and expiries, and the types in their filters."""

import itertools
import time
from types import SimpleNamespace

import pytest
from cluster_time import replace_cluster_time
from langgraph.store.base import PutOp

from tiermem import InvalidArgumentError
from tiermem.langgraph import TiermemStore, _search


def call_after_reads(monkeypatch, function):
    read = _search.run_call

    def read_and_call(*args, **kwargs):
        snapshot = yield from read(*args, **kwargs)
        with monkeypatch.context() as patch:
            patch.setattr(_search, "run_call", read)
            function()
        return snapshot

    monkeypatch.setattr(_search, "run_call", read_and_call)


@pytest.mark.parametrize("options", [{"query": "0"}, {"filter": {"text": "0"}}])
@pytest.mark.parametrize("batch_count", [1, 2, 1000])
def test_search_sees_whole_batches(client, namespace, monkeypatch, options, batch_count):
    monkeypatch.setattr(_search, "MAX_COUNT", 2)
    index = {"dims": 2, "embed": lambda texts: [[1, int(t)] for t in texts], "fields": ["text"]}
    store = TiermemStore(client, namespace=namespace, index=index)
    store.batch([PutOp(("user",), f"m{n}", {"text": str(n)}) for n in range(1, 20)])
    store.put(("user",), "z0", {"text": "0"})
    moves = itertools.pairwise(f"{'za'[n % 2]}{n}" for n in range(batch_count + 1))

    def replace_best_item():
        for old, new in itertools.islice(moves, 1):
            store.batch([PutOp(("user",), old, None), PutOp(("user",), new, {"text": "0"})])

    call_after_reads(monkeypatch, replace_best_item)
    texts = [item.value["text"] for item in store.search(("user",), limit=3, **options)]
    assert texts == (["0", "1", "2"] if "query" in options else ["0"])


@pytest.mark.usefixtures("without_object_ttls")
def test_item_that_expires_during_a_search_stays_expired(client, namespace, monkeypatch):
    clock = SimpleNamespace(seconds=0.0)
    replace_cluster_time(monkeypatch, lambda: clock.seconds)
    store = TiermemStore(client, namespace=namespace)
    store.put(("user",), "expiring", {}, ttl=1)
    store.put(("user",), "lasting", {})
    call_after_reads(monkeypatch, lambda: setattr(clock, "seconds", 61.0))
    assert [item.key for item in store.search(("user",), limit=1)] == ["lasting"]
    assert store.get(("user",), "expiring") is None


@pytest.mark.parametrize("wrap_value", [lambda v: v, lambda v: [v], lambda v: {"field": v}])
def test_booleans_equal_no_number(client, namespace, wrap_value):
    store = TiermemStore(client, namespace=namespace)
    for key, value in [("boolean", True), ("number", 1)]:
        store.put(("user",), key, {"value": wrap_value(value)})
    for pattern, expected in [
        (wrap_value(True), "boolean"),
        ({"$eq": wrap_value(1.0)}, "number"),
        ({"$ne": wrap_value(True)}, "number"),
    ]:
        assert [item.key for item in store.search((), filter={"value": pattern})] == [expected]


@pytest.mark.parametrize("exclusion", ["expiry", "filter"])
@pytest.mark.usefixtures("without_object_ttls")
def test_excluded_item_of_another_model_fails_no_search(client, namespace, monkeypatch, exclusion):
    def open_store(padding):
        def embed_texts(texts):
            return [[1, int(text), *padding] for text in texts]

        index = {"dims": 2 + len(padding), "embed": embed_texts, "fields": ["text"]}
        return TiermemStore(client, namespace=namespace, index=index)

    store, fields = open_store([]), {"model": 2} if exclusion == "filter" else None
    open_store([0]).put(("user",), "old", {"text": "0", "model": 1, "body": "a" * 20_000}, ttl=1)
    for label, text in [("user", "0"), ("user", "2"), ("other", "1")]:
        store.put((label,), text, {"text": text, "model": 2})
    store.put(("other",), "plain", {"model": 2})
    for matching_fields in None, {"model": 1}:
        with pytest.raises(InvalidArgumentError, match="dimensions"):
            store.search((), query="0", filter=matching_fields)
    if exclusion == "expiry":
        replace_cluster_time(monkeypatch, lambda: time.time() + 600)
    results = store.search((), query="0", filter=fields)
    assert [item.key for item in results] == ["0", "1", "2", "plain"]
    assert [item.score for item in results] == pytest.approx([1, 0.5**0.5, 0.2**0.5, None])
