"""Searches of the store beside batches and expiries, and the types in their filters."""

import itertools
from types import SimpleNamespace

import pytest
from cluster_time import replace_cluster_time
from langgraph.store.base import PutOp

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
