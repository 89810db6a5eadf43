"""`TiermemStore` searches in the cluster, also among the items of earlier formats."""

import functools
import random
import zlib
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from typing import Any
from unittest import mock

import numpy as np
import pytest
from langgraph.store.base import PutOp
from traffic import measure_traffic

from tiermem import (
    Client,
    Group,
    InvalidArgumentError,
    LimitExceededError,
    OutcomeUnknownError,
    Put,
    QuotaExceededError,
    RangeRead,
    _adapter,
    _group,
)
from tiermem._operation import run_call
from tiermem.langgraph import TiermemStore, _items, _layout, _search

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
    """Each vector must be an embedding, and nothing of a deleted item or an old index remains."""
    names = [hit.name for hit in group.search(limit=10_000).hits]
    actual = [name for name in names for _ in group.get_search_fields(name).embeddings]
    expected = [f"i/{key}" for key, value in values.items() if value for _ in value["texts"]]
    assert sorted(actual) == sorted(expected)
    assert not group.read(ranges=[RangeRead("x/")]).ranges[0].objects


def encode_format_2(values: Any) -> dict[str, Put]:
    puts = {"x/": _layout.encode_marker({})}
    for key, value in values.items():
        vectors = list(map(_items.encode_vector, embed_texts(value["texts"])))
        data = _layout.encode_fields([_items.encode_value(value), vectors])
        puts[f"i/{key}"] = Put(data, "vector", metadata={"created": "1.0", "updated": "2.0"})
    return puts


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


def test_search_reads_no_vector(store: TiermemStore) -> None:
    values = {str(index): {"texts": [str(index)], "rank": 0} for index in range(2000)}
    put_values(store, values)
    hit_sizes: list[int] = []

    def record_hits(call: Any) -> Any:
        result = yield from run_call(call)
        hit_sizes.extend(len(_group.create_object(hit[2]).data) for hit in result[1])
        return result

    with (
        measure_traffic() as traffic,
        mock.patch.object(_search, "run_call", record_hits),
        mock.patch.object(_group, "get_search_fields", side_effect=AssertionError),
    ):
        check_search(store, values, "query")
    assert traffic.read_count == 0
    assert len(hit_sizes) == 10
    # A vector has four bytes for each dimension.
    assert max(hit_sizes) < DIMENSION_COUNT


def test_concurrent_upgrades_overwrite_no_put(
    store: TiermemStore, group: Group, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_items, "PAGE_LENGTH", 20)
    values: Any = {str(index): {"texts": [str(index)], "rank": 0} for index in range(200)}
    group.commit(encode_format_2(values))

    def change_items(writer_index: int) -> None:
        generator = random.Random(writer_index)
        for _ in range(40):
            key = str(generator.randrange(writer_index, 400, 4))
            values[key] = generate_value(generator)
            put_values(store, {key: values[key]})

    with ThreadPoolExecutor(6) as executor:
        searches = [executor.submit(store.search, LABELS, query="query") for _ in range(2)]
        list(executor.map(change_items, range(4)))
    assert [len(search.result()) for search in searches] == [10, 10]
    check_rows(group, values)
    check_search(store, values, "query")


def test_full_batch_of_vectors_ignores_other_writes(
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
    put_values(store, values)
    assert item_counts == [4000]
    check_rows(group, values | other)
    check_search(store, values | other, "query")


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
    puts = encode_format_2(values)
    group.commit(puts, idle_time=timedelta(days=30.5))
    store.build_indexes()
    assert group.stat().idle_time.days == 30
    old, new = puts["i/0"], group.read(["i/0"]).objects["i/0"]
    assert new.metadata == old.metadata
    assert len({_items.compute_content_digest(i.data, i.metadata) for i in (old, new)}) == 1
    check_rows(group, values)


def test_other_dimension_count_is_an_error(
    store: TiermemStore, client: Client, namespace: str
) -> None:
    put_values(store, {str(index): {"texts": [str(index)]} for index in range(50)})
    index: Any = {"dims": 2, "embed": lambda texts: [[1, 0]] * len(texts)}
    TiermemStore(client, namespace=namespace, index=index).put(LABELS, "other", {"a": 1})
    with pytest.raises(InvalidArgumentError, match=r'"i/other" in group "user\." has 2 dimensions'):
        store.search(LABELS, query="query", limit=1)


def test_refresh_keeps_the_vectors(store: TiermemStore, group: Group) -> None:
    values = {str(index): {"texts": [str(index), f"{index} b"], "rank": 0} for index in range(20)}
    store.batch([PutOp(LABELS, key, value, ttl=60) for key, value in values.items()])
    version = group.stat().version
    for _ in range(2):
        check_search(store, values, "query")
    assert group.stat().version > version
    check_rows(group, values)


def test_filter_applies_to_values_that_are_too_large_for_attributes(store: TiermemStore) -> None:
    values = {
        str(rank): {"texts": [str(rank)], "rank": rank, "body": "x" * 20_000 * (rank % 4)}
        for rank in range(100)
    }
    put_values(store, values)
    check_search(store, values, "query", max_rank=12)


def test_old_item_with_too_many_embeddings_is_found(store: TiermemStore, group: Group) -> None:
    values: Any = {key: {"texts": [key], "rank": rank} for rank, key in enumerate("acdefghijklm")}
    values["b"] = {"texts": [f"page {index}" for index in range(1000)], "rank": 5}
    group.commit(encode_format_2(values))
    store.build_indexes()
    assert len(group.search(limit=100).hits) == len(values) - 1
    for query, max_rank in [("page 999", 100), ("a", 100), ("page 999", 4)]:
        check_search(store, values, query, max_rank)
    assert [item.key for item in store.search((), offset=1, limit=2)] == ["b", "c"]
    put_values(store, {"b": None})
    check_search(store, values | {"b": None}, "page 999")


@pytest.mark.parametrize(
    "invalid_op",
    [
        PutOp(("other",), "key", {"texts": [f"page {index}" for index in range(1000)]}),
        PutOp(("other",), "k" * 1100, {}),
        PutOp(("other",), "k" * 1100, None),
        PutOp(("o" * 1100,), "key", {}),
    ],
    ids=["embeddings", "key", "deleted key", "namespace"],
)
def test_batch_over_a_limit_changes_nothing(store: TiermemStore, invalid_op: PutOp) -> None:
    put_values(store, {"key": {}})
    with pytest.raises(LimitExceededError):
        store.batch([PutOp(LABELS, "key", None), invalid_op])
    assert store.get(LABELS, "key")


@pytest.mark.parametrize("commit_count", [0, 1])
def test_partly_applied_batch_has_an_unknown_outcome(
    store: TiermemStore, commit_count: int
) -> None:
    effects = [mock.DEFAULT] * commit_count + [QuotaExceededError("injected")]
    with (
        mock.patch.object(_group, "commit", wraps=_group.commit, side_effect=effects),
        pytest.raises(
            OutcomeUnknownError if commit_count else QuotaExceededError, match="injected"
        ),
    ):
        store.batch([PutOp(LABELS, "key", {}), PutOp(("other",), "key", {})])
    assert len(store.search(())) == commit_count
