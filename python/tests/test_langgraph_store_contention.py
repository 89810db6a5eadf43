"""Store calls end although another worker writes between each two of their requests."""

import asyncio
import itertools
import time
from unittest import mock

import pytest
from cluster_time import replace_cluster_time
from langgraph.store.base import PutOp
from test_langgraph_searches import call_after_reads

from tiermem import LimitExceededError, Put, _adapter, _group
from tiermem._operation import MethodCall
from tiermem.langgraph import TiermemStore, _search, _store_writes

NAMESPACE = ("user",)


@pytest.fixture
def store(client, namespace, monkeypatch):
    monkeypatch.setattr(_adapter, "MAX_ATTEMPT_COUNT", 10)
    return TiermemStore(client, namespace=namespace)


def limit_response_values(monkeypatch, max_value_count):
    """Refuse a search for more values, as the cluster does beyond 64 MiB."""
    search = _adapter.Namespace.search

    def search_with_limit(namespace, request):
        call = search(namespace, request)
        if not request["metadata_only"] and request["limit"] > max_value_count:
            call = mock.Mock(wait=mock.Mock(side_effect=LimitExceededError("too large")))
        return call

    monkeypatch.setattr(_adapter.Namespace, "search", search_with_limit)


@pytest.mark.parametrize("max_value_count", [0, 5])
def test_writer_does_not_starve_a_search_of_large_values(store, monkeypatch, max_value_count):
    text, moves = "a" * 20_000, itertools.pairwise(f"{'za'[n % 2]}{n}" for n in itertools.count())
    store.batch([PutOp(NAMESPACE, f"m{n}", {"n": n, "text": text}) for n in range(20)])
    store.put(NAMESPACE, "z0", {"n": 7, "text": text})
    move_counts = iter(range(12))

    def write_items():
        store.put(NAMESPACE, "status", {})
        if next(move_counts, 0) % 4 == 3:
            old, new = next(moves)
            store.batch(
                [PutOp(NAMESPACE, old, None), PutOp(NAMESPACE, new, {"n": 7, "text": text})]
            )

    limit_response_values(monkeypatch, max_value_count)
    call_after_reads(monkeypatch, write_items)
    results = store.search(NAMESPACE, filter={"n": 7})
    assert [item.value for item in results] == 2 * [{"n": 7, "text": text}]
    assert "m7" in [item.key for item in results]


@pytest.mark.parametrize("live_key", ["3", "9", None])
@pytest.mark.usefixtures("without_object_ttls")
def test_writer_does_not_starve_a_listing(store, client, namespace, monkeypatch, live_key):
    keys = list(map(str, range(10)))
    store.batch([PutOp(NAMESPACE, key, {}, ttl=60 if key == live_key else 1) for key in keys])
    replace_cluster_time(monkeypatch, lambda: time.time() + 600)
    monkeypatch.setattr(_adapter, "MAX_COUNT", 2)
    read = _group.read

    def write_and_read(*args, **kwargs):
        if live_key:
            client.group(namespace, "user.").commit({"other": b""})
        return read(*args, **kwargs)

    monkeypatch.setattr(_group, "read", write_and_read)
    assert store.list_namespaces() == ([NAMESPACE] if live_key else [])


@pytest.mark.usefixtures("without_object_ttls")
def test_reader_does_not_starve_a_batch(store, client, namespace, monkeypatch):
    store.batch([PutOp(NAMESPACE, key, {"n": 0}, ttl=60) for key in "ab"])
    created_at = store.get(NAMESPACE, "a").created_at
    commit, readers, is_waiting = _group.commit, [], asyncio.Event()
    sleep = asyncio.sleep

    async def sleep_in_reader(seconds):
        """A reader that waits does so until the batch has ended, however slow that is."""
        if seconds and asyncio.current_task() in readers:
            is_waiting.set()
            await asyncio.wait([writer])
        await sleep(0)

    async def start_reader(_):
        readers.append(asyncio.ensure_future(store.aget(NAMESPACE, "a")))
        waiter = asyncio.ensure_future(is_waiting.wait())
        await asyncio.wait([readers[-1], waiter], return_when=asyncio.FIRST_COMPLETED)
        waiter.cancel()

    def read_and_commit(group, puts, *args, **kwargs):
        if "i/b" in puts:
            yield MethodCall(start_reader, None)
        return (yield from commit(group, puts, *args, **kwargs))

    async def run_batch():
        nonlocal writer
        ops = [PutOp(NAMESPACE, key, {"n": 1}, ttl=60) for key in "ab"]
        writer = asyncio.ensure_future(store.abatch(ops))
        await writer
        assert all(await asyncio.gather(*readers))

    writer = None
    monkeypatch.setattr(asyncio, "sleep", sleep_in_reader)
    monkeypatch.setattr(_group, "commit", read_and_commit)
    asyncio.run(run_batch())
    item = store.get(NAMESPACE, "a", refresh_ttl=False)
    assert (item.value, item.created_at) == ({"n": 1}, created_at)
    assert client.group(namespace, "user.").get("w") is None


@pytest.mark.usefixtures("without_object_ttls")
def test_refresh_follows_the_priority_of_a_crashed_writer(store, client, namespace):
    store.put(NAMESPACE, "key", {}, ttl=60)
    group = client.group(namespace, "user.")
    version = group.commit(
        {_store_writes.priority.NAME: Put(b"", metadata={"wait": "0.1"})}
    ).version
    assert store.get(NAMESPACE, "key")
    objects = group.read(["i/key", _store_writes.priority.NAME]).objects
    assert [(name, stored.version > version) for name, stored in objects.items()] == [
        ("i/key", True)
    ]


@pytest.mark.parametrize(
    ("options", "expected"),
    [({"offset": 28}, [28, 29]), ({"filter": {"n": {"$in": {5, 27}}}}, [5, 27])],
)
def test_search_without_a_query_passes_the_offset_limit(store, monkeypatch, options, expected):
    store.batch([PutOp(("user", str(n // 10)), f"{n:02}", {"n": n}) for n in range(30)])
    search = _adapter.Namespace.search

    def search_with_limit(namespace, request):
        assert request["offset"] <= 8
        return search(namespace, request)

    monkeypatch.setattr(_adapter.Namespace, "search", search_with_limit)
    monkeypatch.setattr(_search, "MAX_COUNT", 4)
    monkeypatch.setattr(_search, "_MAX_HIT_COUNT", 8)
    assert [item.value["n"] for item in store.search(NAMESPACE, **options)] == expected
