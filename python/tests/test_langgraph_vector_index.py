"""The vector index of `TiermemStore` saves reads and changes no result."""

import functools
import random
import zlib
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from typing import Any

import numpy as np
import pytest
from langgraph.store.base import PutOp
from traffic import measure_traffic

from tiermem import (
    Client,
    ConflictError,
    Group,
    InvalidArgumentError,
    NameRange,
    Put,
    RangeRead,
    _adapter,
    _group,
)
from tiermem.langgraph import TiermemStore, _items, _vector_index

LABELS = ("user",)
DIMENSION_COUNT = 256


@functools.cache
def embed_text(text: str) -> Any:
    """Texts that start with "near" differ by less than the rounding error of the index."""
    vector = np.random.default_rng(zlib.crc32(text.encode())).normal(size=DIMENSION_COUNT)
    if text.startswith("near"):
        vector = embed_text("center") + vector / 500
    return vector / np.linalg.norm(vector)


def embed_texts(texts: Any) -> list[Any]:
    return list(map(embed_text, texts))


@pytest.fixture
def store(client: Client, namespace: str) -> TiermemStore:
    index: Any = {"dims": DIMENSION_COUNT, "embed": embed_texts, "fields": ["texts[*]"]}
    return TiermemStore(client, namespace=namespace, index=index)


@pytest.fixture
def group(client: Client, namespace: str) -> Group:
    return client.group(namespace, "user.")


def put_values(store: TiermemStore, values: dict[str, Any]) -> None:
    store.batch([PutOp(LABELS, key, value) for key, value in values.items()])


def check_search(store: TiermemStore, values: Any, query: str, max_rank: int = 100) -> None:
    scores = {
        key: max((embed_text(text) @ embed_text(query) for text in value["texts"]), default=-2)
        for key, value in sorted(values.items())
        if value and value["rank"] <= max_rank
    }
    found = store.search(LABELS, query=query, filter={"rank": {"$lte": max_rank}})
    assert [item.key for item in found] == sorted(scores, key=lambda key: -scores[key])[:10]


def check_rows(group: Group, values: Any) -> None:
    """The index must have a row for each vector, and nothing of a deleted item."""
    (page,) = group.read(ranges=[RangeRead("x/", limit=10_000)]).ranges
    actual = [row.name for stored in page.objects for row in _vector_index._decode_rows(stored)]
    expected = [f"i/{key}" for key, value in values.items() if value for _ in value["texts"]]
    assert sorted(actual) == sorted(expected)


def generate_value(generator: random.Random) -> Any:
    prefix = generator.choice(["near", "far"])
    texts = [f"{prefix} {generator.random()}" for _ in range(generator.choice([0, 1, 1, 3]))]
    return {"texts": texts, "rank": generator.randrange(100)} if generator.random() < 0.8 else None


def test_random_changes_give_exact_results(store: TiermemStore, group: Group) -> None:
    generator, values = random.Random(0), {}
    for step in range(240):
        keys = generator.sample(range(500), 150 if step % 80 == 79 else 1)
        changes = {str(key): generate_value(generator) for key in keys}
        put_values(store, changes)
        values |= changes
        if step % 8 == 7:
            check_search(store, values, f"query {step}", generator.choice([2, 30, 100]))
            check_rows(group, values)


def test_search_reads_a_quarter_of_the_vectors(store: TiermemStore) -> None:
    values = {str(index): {"texts": [str(index)], "rank": 0} for index in range(2000)}
    put_values(store, values)
    with measure_traffic() as traffic:
        check_search(store, values, "query")
    assert traffic.read_count == 2
    assert traffic.read_object_count < 60
    assert traffic.read_bytes < 0.3 * len(values) * 4 * DIMENSION_COUNT


def test_concurrent_writers_build_and_update_the_index(
    store: TiermemStore, group: Group, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_items, "PAGE_LENGTH", 20)
    values: Any = {str(index): {"texts": [str(index)], "rank": 0} for index in range(200)}
    put_values(store, values)
    group.commit(delete_ranges=[NameRange("x/")])
    check_search(store, values, "query")

    def change_items(writer_index: int) -> None:
        generator = random.Random(writer_index)
        for _ in range(40):
            key = str(generator.randrange(writer_index, 400, 4))
            values[key] = generate_value(generator)
            put_values(store, {key: values[key]})

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(change_items, range(4)))
    check_rows(group, values)
    check_search(store, values, "query")


def test_batch_with_too_many_index_pages_ignores_other_writes(
    store: TiermemStore, group: Group, monkeypatch: pytest.MonkeyPatch
) -> None:
    values = {str(index): {"texts": [str(index)], "rank": 0} for index in range(4000)}
    other = {"other": {"texts": ["other"], "rank": 0}}
    put_values(store, other)
    commit, item_counts = _group.commit, []

    def write_and_commit(target: Any, puts: Any, **options: Any) -> Any:
        if "i/0" in puts:
            item_counts.append(sum(name.startswith("i/") for name in puts))
            put_values(store, other)
        return commit(target, puts, **options)

    monkeypatch.setattr(_group, "commit", write_and_commit)
    monkeypatch.setattr(_adapter, "MAX_ATTEMPT_COUNT", 2)
    monkeypatch.setattr(_vector_index, "_MIN_PAGE_LENGTH", 2)
    monkeypatch.setattr(_vector_index, "_MAX_PAGE_LENGTH", 2)
    put_values(store, values)
    assert item_counts == [4000]
    check_rows(group, values | other)
    check_search(store, values | other, "query")


@pytest.mark.xfail(strict=True, raises=ConflictError, reason="ADAPTER-124: the pages are shared")
def test_batch_ignores_overwrites_of_other_items_in_its_index_pages(
    store: TiermemStore, monkeypatch: pytest.MonkeyPatch
) -> None:
    values = {str(index): {"texts": [str(index)], "rank": 0} for index in range(256)}
    put_values(store, values)
    commit, other_keys = _group.commit, list(values)[1::2]

    def write_and_commit(target: Any, puts: Any, **options: Any) -> Any:
        if "i/0" in puts:
            key = other_keys.pop()
            put_values(store, {key: values[key]})
        return commit(target, puts, **options)

    monkeypatch.setattr(_group, "commit", write_and_commit)
    monkeypatch.setattr(_adapter, "_MAX_DELAY_SECONDS", 0)
    put_values(store, {key: values[key] for key in list(values)[::2]})
    check_search(store, values, "query")


def test_explicit_build_keeps_the_age(store: TiermemStore, group: Group) -> None:
    values = {str(index): {"texts": [str(index)], "rank": 0} for index in range(50)}
    put_values(store, values)
    objects = group.read(ranges=[RangeRead("i/")]).ranges[0].objects
    group.delete()
    puts = {stored.name: Put(stored.data, "vector", metadata=stored.metadata) for stored in objects}
    group = Group(group._client, group.namespace, "old.")
    group.commit(puts, idle_time=timedelta(days=30.5))
    store.build_indexes()
    assert group.stat().idle_time.days == 30
    check_rows(group, values)


def test_other_dimension_count_is_an_error(
    store: TiermemStore, client: Client, namespace: str
) -> None:
    put_values(store, {str(index): {"texts": [str(index)]} for index in range(50)})
    index: Any = {"dims": 2, "embed": lambda texts: [[1, 0]] * len(texts)}
    TiermemStore(client, namespace=namespace, index=index).put(LABELS, "other", {"a": 1})
    with pytest.raises(InvalidArgumentError, match=r"'i/other' in 'user\.' has 2 dimensions"):
        store.search(LABELS, query="query", limit=1)
