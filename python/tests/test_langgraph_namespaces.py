"""The order and the cost of `list_namespaces`."""

import itertools

import pytest
from langgraph.store.base import PutOp

from tiermem._adapter import Namespace
from tiermem.langgraph import TiermemStore


def limit_page_length(monkeypatch, page_length):
    """Return the list to which each request for a page of groups adds its prefix."""
    list_page, prefixes = Namespace.list_group_page, []

    def list_short_page(self, prefix, cursor):
        prefixes.append(prefix)
        names, _ = yield from list_page(self, prefix, "")
        names = [name for name in names if name > cursor]
        return names[:page_length], names[page_length - 1] if len(names) > page_length else ""

    monkeypatch.setattr(Namespace, "list_group_page", list_short_page)
    return prefixes


@pytest.mark.parametrize("page_length", [1, 3, 1000])
def test_labels_are_sorted_across_pages(client, namespace, monkeypatch, page_length):
    labels = ["a", "a b", "a-", "a-b", "a-b-c", "ab"]
    paths = sorted([*itertools.product(labels), *itertools.product(labels, labels)])
    store = TiermemStore(client, namespace=namespace)
    store.batch([PutOp(path, "key", {}) for path in paths])
    limit_page_length(monkeypatch, page_length)
    for limit in (1, 8, 20, 100):
        assert store.list_namespaces(limit=limit) == paths[:limit]
    assert store.list_namespaces(max_depth=1, offset=1, limit=3) == [("a b",), ("a-",), ("a-b",)]
    assert (
        store.list_namespaces(prefix=("a-b",), limit=3) == [p for p in paths if p[0] == "a-b"][:3]
    )


def test_listing_stops_at_its_limit(client, namespace, monkeypatch):
    paths = [(f"user-{index:03}", "memories") for index in range(200)]
    store = TiermemStore(client, namespace=namespace)
    store.batch([PutOp(path, "key", {}) for path in paths])
    prefixes = limit_page_length(monkeypatch, 20)
    assert store.list_namespaces(limit=10) == paths[:10]
    assert prefixes == ["", "user."]
