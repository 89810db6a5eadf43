"""`TiermemStore` against `InMemoryStore`, and its TTL."""

import asyncio
import functools
import math
import random
import struct
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from typing import Any

import ormsgpack
import pytest
from cluster import wait_until
from cluster_time import replace_cluster_time
from langgraph.store.base import GetOp, PutOp
from langgraph.store.memory import InMemoryStore
from secure_cluster import SecureCluster

import tiermem
from tiermem import Client, _adapter, _group
from tiermem.langgraph import TiermemStore

LABELS = ["a", "ab", "a/b", "%🧠 :"]
KEYS = ["", "k", "../k", "\0", "🧠"]
FILTERS: list[Any] = [
    None,
    {"rank": 2},
    {"rank": {"$gt": 0, "$lte": 2}},
    {"rank": {"$gte": 1, "$lt": 3}, "color": {"$ne": "red"}},
    {"color": {"$eq": None}},
    {"nested": {"tags": ["x", {"$lt": 2}]}},
]


@functools.cache
def embed_text(text: str) -> list[float]:
    generator = random.Random(text)
    return [generator.uniform(-1, 1) for _ in range(8)]


def embed_texts(texts: Any) -> list[list[float]]:
    return list(map(embed_text, texts))


INDEX: Any = {"dims": 8, "embed": embed_texts, "fields": ["text", "notes[*]"]}


@pytest.fixture
def store(client: Client, namespace: str) -> TiermemStore:
    return TiermemStore(client, namespace=namespace, index=INDEX)


@pytest.fixture
def clock(monkeypatch: pytest.MonkeyPatch) -> SimpleNamespace:
    """The clock of the store, in minutes."""
    clock = SimpleNamespace(minutes=0)
    replace_cluster_time(monkeypatch, lambda: clock.minutes * 60.0)
    return clock


def summarize_items(items: list[Any]) -> list[Any]:
    return [(item.namespace, item.key, item.value) for item in items if item]


@pytest.mark.parametrize("seed", range(2))
def test_random_operations_match_the_in_memory_store(store: TiermemStore, seed: int) -> None:
    generator = random.Random(seed)
    puts: dict[Any, PutOp] = {}

    def call_store(method: str, *args: Any, **kwargs: Any) -> Any:
        if seed % 2:
            return asyncio.run(getattr(store, f"a{method}")(*args, **kwargs))
        return getattr(store, method)(*args, **kwargs)

    for step in range(300):
        # `InMemoryStore` keeps replaced vectors and lists empty namespaces, so it is rebuilt.
        reference = InMemoryStore(index=INDEX)
        labels = tuple(generator.choices(LABELS, k=generator.randint(1, 3)))
        key, action = generator.choice(KEYS), generator.random()
        if puts and generator.random() < 0.5:
            labels, key = generator.choice(list(puts))
        prefix = labels[: generator.randrange(3)]
        if action >= 0.5:
            reference.batch(list(puts.values()))
        if action < 0.4:
            rank = generator.randrange(4)
            value = {"text": f"text {step}", "notes": [f"{step} a", f"{step} b"], "rank": rank}
            value |= generator.choice([{"color": "red"}, {"nested": {"tags": ["x", rank]}}])
            index: Any = generator.choice([None, None, False, ["notes[0]"]])
            call_store("put", labels, key, value, index)
            puts[labels, key] = PutOp(labels, key, value, index)
        elif action < 0.5:
            call_store("delete", labels, key)
            puts.pop((labels, key), None)
        elif action < 0.6:
            actual, expected = call_store("get", labels, key), reference.get(labels, key)
            assert summarize_items([actual]) == summarize_items([expected])
        elif action < 0.7:
            options: Any = {
                "prefix": generator.choice([prefix, ("*", *labels[1:2])]),
                "suffix": generator.choice([None, labels[-1:], (labels[0], "*")]),
                "max_depth": generator.choice([None, 1, 2]),
                "limit": generator.choice([2, 100]),
                "offset": generator.randrange(2),
            }
            assert call_store("list_namespaces", **options) == reference.list_namespaces(**options)
        else:
            options = {"filter": generator.choice(FILTERS), "query": generator.choice([None, "q"])}
            actual = call_store("search", prefix, limit=1000, **options)
            expected = reference.search(prefix, limit=1000, **options)
            assert [item.score for item in actual] == pytest.approx(
                [item.score for item in expected], abs=1e-6
            )
            # The order of items without a score is not specified.
            scored_count = sum(item.score is not None for item in expected)
            assert summarize_items(actual[:scored_count]) == summarize_items(
                expected[:scored_count]
            )
            assert sorted(summarize_items(actual)) == sorted(summarize_items(expected))
            assert call_store("search", prefix, limit=3, offset=2, **options) == actual[2:5]


@pytest.mark.usefixtures("without_object_ttls")
def test_ttl_expires_refreshes_and_sweeps(
    client: Client, namespace: str, clock: SimpleNamespace
) -> None:
    store = TiermemStore(client, namespace=namespace, ttl={"default_ttl": 10})
    for name in ["got", "searched", "not refreshed", "overwritten"]:
        store.put((name,), "key", {})
    store.put(("endless",), "key", {}, ttl=None)
    clock.minutes = 8
    assert store.get(("got",), "key")
    assert store.search(("searched",))
    assert store.get(("not refreshed",), "key", refresh_ttl=False)
    store.put(("overwritten",), "key", {"new": True})
    clock.minutes = 12
    assert store.list_namespaces() == [("endless",), ("got",), ("overwritten",), ("searched",)]
    assert store.get(("not refreshed",), "key") is None
    item = store.get(("overwritten",), "key", refresh_ttl=False)
    assert item is not None
    assert (item.created_at.timestamp(), item.updated_at.timestamp()) == (0, 8 * 60)
    assert store.sweep_ttl() == 1
    clock.minutes = 20
    assert [item.namespace for item in store.search(())] == [("endless",)]
    store.start_ttl_sweeper(0.001)
    wait_until(lambda: list(client.list_groups(namespace)) == ["endless."], 60)
    store.stop_ttl_sweeper()


def test_refresh_never_restores_an_overwritten_value(store: TiermemStore) -> None:
    def write_values() -> None:
        for count in range(30):
            store.put(("a",), "key", {"count": count}, ttl=60)
            assert store.search(("a",), refresh_ttl=False)[0].value == {"count": count}

    store.put(("a",), "other", {}, ttl=60)
    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(write_values)
        while not writer.done():
            store.search(("a",))
        writer.result()


def test_batch_larger_than_a_commit_or_a_page(store: TiermemStore) -> None:
    store.batch([PutOp(("a",), f"{n:04}", {"n": n}, index=False) for n in range(5500)])
    assert [item.key for item in store.search(("a",), filter={"n": {"$gt": 5498}})] == ["5499"]
    results: Any = store.batch([PutOp(("a",), "0000", None), GetOp(("a",), "0000")])
    assert results[1].value == {"n": 0}
    assert store.search(("a",), limit=1)[0].key == "0001"


def test_search_returns_more_items_than_one_response_holds(store: TiermemStore) -> None:
    values = {f"{n:05}": {"body": "x" * (n < 70) * 10**6} for n in range(10_100)}
    store.batch([PutOp(("a",), key, value, index=False) for key, value in values.items()])
    assert [item.key for item in store.search(("a",), limit=10**9)] == list(values)


def test_ordering_filter_skips_values_of_another_type(store: TiermemStore) -> None:
    for key, value in [("absent", {}), ("date", {"x": "2024-05-01"}), ("number", {"x": 3})]:
        store.put(("a",), key, value)
    assert [item.key for item in store.search((), filter={"x": {"$gt": 1}})] == ["number"]
    assert [item.key for item in store.search((), filter={"x": {"$gt": "2024-01-01"}})] == ["date"]


def test_invalid_input_is_named_and_changes_nothing(
    store: TiermemStore, client: Client, namespace: str
) -> None:
    with pytest.raises(tiermem.InvalidArgumentError, match=r"operator '\$regex'"):
        store.search((), filter={"a": {"$regex": "b"}})
    with pytest.raises(tiermem.InvalidArgumentError, match="ttl is -1"):
        store.put(("a",), "key", {}, ttl=-1)
    with pytest.raises(TypeError, match=r"tuple such as \('ab',\)"):
        store.put("ab", "key", {})  # type: ignore[arg-type]
    with pytest.raises(TypeError, match="not JSON serializable"):
        store.batch([PutOp(("a",), "valid", {}), PutOp(("b",), "invalid", {"a": object()})])
    with pytest.raises(tiermem.InvalidArgumentError, match="8 values, but dims is 4"):
        TiermemStore(client, namespace=namespace, index=INDEX | {"dims": 4}).put(
            ("a",), "key", {"text": "x"}
        )
    assert list(client.list_groups(namespace)) == []


@pytest.mark.parametrize(
    ("values", "condition", "expected"),
    [
        ([18 * 10**17, 18 * 10**17 + 1], {"$gt": 18 * 10**17}, [18 * 10**17 + 1]),
        (["12e345", "12f000"], {"$lt": "200000"}, ["12e345", "12f000"]),
        ([5, True, "Infinity", "7", None, math.nan], {"$gt": 0}, [5]),
        ([5, 5.5, 10**400], {"$lte": 5.5}, [5, 5.5]),
        ([5, "5"], {"$gte": "5"}, ["5"]),
        ([5], {"$gt": False}, []),
    ],
)
def test_ordering_filter_converts_no_value(
    store: TiermemStore, values: list[Any], condition: Any, expected: list[Any]
) -> None:
    store.batch([PutOp(("a",), str(index), {"x": value}) for index, value in enumerate(values)])
    assert [item.value["x"] for item in store.search((), filter={"x": condition})] == expected


def test_extreme_embeddings_do_not_corrupt_the_ranking(client: Client, namespace: str) -> None:
    index: Any = {"dims": 2, "embed": lambda texts: [[1, float(t)] for t in texts], "fields": ["x"]}
    store = TiermemStore(client, namespace=namespace, index=index)
    for text in ("nan", "inf"):
        with pytest.raises(tiermem.InvalidArgumentError, match=f"{text} at index 1"):
            store.put(("user",), "refused", {"x": text})
        with pytest.raises(tiermem.InvalidArgumentError, match=f"{text} at index 1"):
            store.search((), query=text)
    for key, text in {"a": "9", "c": "0", "d": "1e200"}.items():
        store.put(("user",), key, {"x": text})
    format_1_item = b"\x01" + ormsgpack.packb(["{}", [struct.pack("<2f", math.nan, math.nan)]])
    put = tiermem.Put(format_1_item, "vector", metadata={"created": "0", "updated": "0"})
    client.group(namespace, "user.").commit({"i/b": put})
    assert [item.key for item in store.search((), query="0")] == ["c", "a", "d", "b"]
    assert store.search((), query="1e200")[0].key == "d"


def test_reads_and_deletions_work_over_the_quota(secure: SecureCluster) -> None:
    client = secure.connect(secure.create_tenant("full"))
    store = TiermemStore(client, index=INDEX, ttl={"default_ttl": 60})
    store.batch([PutOp(("user",), str(n), {"text": str(n)}, ttl=60) for n in range(200)])
    secure.run_command("tenant", "set", "full", "--max-bytes", "1B")

    def is_quota_enforced() -> bool:
        try:
            store.put(("user",), "other", {})
        except tiermem.QuotaExceededError:
            return True
        return False

    wait_until(is_quota_enforced)
    assert summarize_items([store.get(("user",), "7")]) == [(("user",), "7", {"text": "7"})]
    store.delete(("user",), "8")
    assert store.search(("user",), query="7")[0].key == "7"
    assert store.search(("user",), query="8")[0].key != "8"


@pytest.mark.usefixtures("without_object_ttls")
def test_sweep_keeps_the_overrides_of_an_empty_group(
    store: TiermemStore, client: Client, namespace: str, clock: SimpleNamespace
) -> None:
    store.put(("a",), "key", {}, ttl=1)
    client.group(namespace, "a.").set_target("nvme")
    clock.minutes = 2
    assert store.sweep_ttl() == 1
    assert client.group(namespace, "a.").get_overrides().target == "nvme"


def test_sweeper_reports_its_end(store: TiermemStore) -> None:
    future = store.start_ttl_sweeper()
    assert not future.done()
    assert store.stop_ttl_sweeper(timeout=60)
    assert future.result(0) is None


@pytest.mark.parametrize(
    ("config", "index"),
    [({"fields": "text"}, None), ({"text_fields": ["text"]}, None), ({}, "text")],
)
def test_single_field_and_text_fields_select_the_embedded_text(client, namespace, config, index):
    embedded = []

    def embed_texts(texts):
        embedded.extend(texts)
        return [[1.0, 0.0] for _ in texts]

    config = config | {"dims": 2, "embed": embed_texts}
    store = TiermemStore(client, namespace=namespace, index=config)
    store.put(("bela",), "seat", {"text": "window", "rank": 3}, index=index)
    assert embedded == ["window"]


def create_full_batch(value: dict[str, Any], ttl: float | None = None) -> list[PutOp]:
    return [PutOp(("user",), str(index), value, ttl=ttl) for index in range(5000)]


@pytest.mark.parametrize(
    ("value", "ttl"),
    [
        ({"rank": 1}, None),
        ({"rank": 1}, 60),
        ({"text": "embedded"}, None),
    ],
)
@pytest.mark.usefixtures("without_object_ttls")
def test_full_batch_ignores_the_refresh_of_another_item(
    store: TiermemStore, monkeypatch: pytest.MonkeyPatch, value: dict[str, Any], ttl: float | None
) -> None:
    store.put(("user",), "settings", {}, ttl=60)
    commit = _group.commit

    def refresh_and_commit(group: Any, puts: Any, **options: Any) -> Any:
        if "i/0" in puts:
            store.get(("user",), "settings", refresh_ttl=True)
        return commit(group, puts, **options)

    monkeypatch.setattr(_group, "commit", refresh_and_commit)
    monkeypatch.setattr(_adapter, "MAX_ATTEMPT_COUNT", 2)
    store.batch(create_full_batch(value, ttl))
    assert len(store.search(("user",), filter=value, limit=6000, refresh_ttl=False)) == 5000


@pytest.mark.parametrize("key", ["0", "3999", "4999"])
def test_full_batch_keeps_the_creation_time_of_a_concurrent_put(
    store: TiermemStore, monkeypatch: pytest.MonkeyPatch, key: str
) -> None:
    store.put(("user",), "settings", {})
    commit, concurrent_items = _group.commit, []

    def put_and_commit(*arguments: Any, **options: Any) -> Any:
        monkeypatch.setattr(_group, "commit", commit)
        store.put(("user",), key, {"text": "concurrent"})
        concurrent_items.append(store.get(("user",), key))
        return commit(*arguments, **options)

    monkeypatch.setattr(_group, "commit", put_and_commit)
    store.batch(create_full_batch({"rank": 1}))
    item = store.get(("user",), key)
    assert (item.value, item.created_at) == ({"rank": 1}, concurrent_items[0].created_at)
