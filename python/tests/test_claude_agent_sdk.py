"""The session store for the Claude Agent SDK."""

import asyncio
import uuid
from typing import Any
from unittest import mock

import pytest
from claude_agent_sdk.testing import run_session_store_conformance

from tiermem import (
    Client,
    ConflictError,
    InvalidArgumentError,
    OutcomeUnknownError,
    TraceRead,
    _group,
)
from tiermem._operation import run_blocking
from tiermem.claude_agent_sdk import TiermemSessionStore

KEY: Any = {"project_key": "project", "session_id": "session"}


@pytest.fixture
def store(client: Client, namespace: str) -> TiermemSessionStore:
    return TiermemSessionStore(client, namespace=namespace)


def create_entry(name: object) -> Any:
    return {"type": "user", "uuid": str(name), "customTitle": str(name)}


def test_conformance(client: Client) -> None:
    def create_store() -> TiermemSessionStore:
        return TiermemSessionStore(client, namespace=uuid.uuid4().hex)

    asyncio.run(run_session_store_conformance(create_store))


def test_concurrent_stores_keep_the_order_of_their_calls(client: Client, namespace: str) -> None:
    stores = {name: TiermemSessionStore(client, namespace=namespace) for name in "abc"}
    names = [f"{name}{index}" for name in stores for index in range(10)]

    async def append_entries() -> None:
        await asyncio.gather(*(stores[name[0]].append(KEY, [create_entry(name)]) for name in names))

    asyncio.run(append_entries())
    actual = [entry["uuid"] for entry in asyncio.run(stores["a"].load(KEY)) or []]
    assert sorted(actual, key=lambda name: name[0]) == names
    (summary,) = asyncio.run(stores["a"].list_session_summaries("project"))
    assert summary["data"]["custom_title"] == actual[-1]


@pytest.mark.parametrize("error_type", [OutcomeUnknownError, asyncio.CancelledError])
@pytest.mark.parametrize("is_applied", [True, False])
def test_retry_after_an_unknown_outcome_duplicates_no_entry(
    store: TiermemSessionStore, monkeypatch: pytest.MonkeyPatch, is_applied: bool, error_type: Any
) -> None:
    commit, commits = _group.commit, []

    def fail_commit(*args: Any, **kwargs: Any) -> Any:
        commits.append(commit(*args, **kwargs))
        if is_applied:
            yield from commits.pop()
        raise error_type("injected fault")

    def append_with_retry(batch: Any) -> None:
        with monkeypatch.context() as patch:
            patch.setattr(_group, "commit", fail_commit)
            with pytest.raises(error_type):
                asyncio.run(store.append(KEY, batch))
        asyncio.run(store.append(KEY, batch))
        while commits:
            with pytest.raises(ConflictError):
                run_blocking(commits.pop())

    entries = [create_entry("first"), create_entry("second"), {"type": "last-prompt"}]
    append_with_retry(entries)
    # `load` omits repeated entries with a `uuid`, so only the trace shows a duplicated batch.
    snapshot = run_blocking(_group.read(store._get_group(KEY), traces={"t/": TraceRead()}))
    assert len(snapshot.traces["t/"].records) == 1
    assert asyncio.run(store.load(KEY)) == entries
    append_with_retry(entries[-1:])
    assert asyncio.run(store.load(KEY)) == [*entries, entries[-1]]
    # The retry has resolved the append, so an equal batch without a `uuid` is a new one.
    asyncio.run(store.append(KEY, entries[-1:]))
    assert asyncio.run(store.load(KEY)) == [*entries, entries[-1], entries[-1]]


@pytest.mark.parametrize(
    "entries",
    [
        [{"type": "queue-operation"}, create_entry("first"), {"type": "last-prompt"}],
        pytest.param(
            [{"type": "last-prompt"}],
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="ADAPTER-136: it equals a new batch"
            ),
        ),
    ],
)
def test_retry_by_another_store_duplicates_no_entry(
    client: Client, namespace: str, entries: Any
) -> None:
    store = TiermemSessionStore(client, namespace=namespace)
    asyncio.run(store.append(KEY, entries))
    asyncio.run(TiermemSessionStore(client, namespace=namespace).append(KEY, entries))
    assert asyncio.run(store.load(KEY)) == entries


def create_chain(names: str) -> list[Any]:
    """Return entries whose parent is the preceding letter of the alphabet."""
    return [create_entry(n) | {"parentUuid": None if n == "a" else chr(ord(n) - 1)} for n in names]


def test_entry_after_a_dropped_batch_continues_the_chain(store: TiermemSessionStore) -> None:
    others: Any = [{"type": "last-prompt"}, create_chain("z")[0] | {"isSidechain": True}]
    for batch in create_chain("ab"), others, create_chain("ef"):
        asyncio.run(store.append(KEY, batch))
    linked = create_entry("e") | {"parentUuid": "b"}
    assert asyncio.run(store.load(KEY)) == [
        *create_chain("ab"),
        *others,
        linked,
        *create_chain("f"),
    ]


@pytest.mark.parametrize("parent_key", ["parentUuid", "logicalParentUuid"])
def test_import_of_a_dropped_batch_restores_the_order(
    store: TiermemSessionStore, parent_key: str
) -> None:
    entries = create_chain("abcdef")
    entries[4] |= {"parentUuid": None} | {parent_key: "d"}
    for batch in entries[:2], entries[4:], entries:
        asyncio.run(store.append(KEY, batch))
    assert asyncio.run(store.load(KEY)) == entries


def create_transcript(names: str) -> list[Any]:
    """Return a message for each letter, and a title, which has no `uuid`, for each digit."""
    return [
        create_chain(name)[0] if name.isalpha() else {"type": "custom-title", "customTitle": name}
        for name in names
    ]


@pytest.mark.parametrize(
    ("batches", "expected"),
    [
        pytest.param("1a 2 b13 1a2b13", "1a2b13", id="import"),
        pytest.param("1a 2 b13 1a2 b1 3c", "1a2b13c", id="import in other batches"),
        pytest.param("1a2b 1a2b 1a 2b", "1a2b", id="retry and import"),
        pytest.param("a1 c3 a1b2c3 a1b2c3", "a1b2c3", id="dropped title precedes the last one"),
        pytest.param("a1 c a1b1c", "a1b1c", id="dropped title equals its predecessor"),
        pytest.param("a1 b2 1c3 a1", "a1b21c3", id="import of an old transcript"),
        pytest.param("1a2 b3 c4 1a25", "1a25b3c4", id="old transcript with a dropped title"),
        pytest.param("a12 b3 c2 a1 2d4", "a12b3c2d4", id="turn that follows an import"),
        pytest.param("a1 b2 c3 a1 b2", "a1b2c3", id="old transcript in two batches"),
        pytest.param("b2 a1b2", "a1b2", id="dropped first batch"),
        pytest.param("a1 2 a1", "a12", id="late retry"),
        pytest.param("a1 2 b1 1", "a12b11", id="deliberate repetitions"),
    ],
)
def test_repetition_in_other_batches_duplicates_no_entry(
    store: TiermemSessionStore, batches: str, expected: str
) -> None:
    for names in batches.split():
        asyncio.run(store.append(KEY, create_transcript(names)))
    entries: Any = asyncio.run(store.load(KEY))
    actual = "".join(entry.get("uuid") or entry["customTitle"] for entry in entries)
    assert actual == expected


def create_turn(name: str, parent: str | None) -> list[Any]:
    return [create_entry(name) | {"parentUuid": parent}, {"type": "last-prompt", "leafUuid": name}]


@pytest.mark.parametrize("is_second_turn_stored", [True, False])
def test_import_of_an_older_transcript_keeps_the_latest_leaf(
    store: TiermemSessionStore, is_second_turn_stored: bool
) -> None:
    first, second = create_turn("a", None), create_turn("b", "a")
    resumed = create_turn("c", "b" if is_second_turn_stored else "a")
    for batch in first, second if is_second_turn_stored else [], resumed, first + second:
        asyncio.run(store.append(KEY, batch))
    assert asyncio.run(store.load(KEY)) == first + second + resumed


@pytest.mark.parametrize("import_batches", ["a1b2", "a1 b2", "a1b 2", "a 1"])
def test_import_of_an_older_transcript_keeps_the_summary(
    store: TiermemSessionStore, import_batches: str
) -> None:
    for names in "a1", "b2", "c3", *import_batches.split():
        asyncio.run(store.append(KEY, create_transcript(names)))
    (summary,) = asyncio.run(store.list_session_summaries(KEY["project_key"]))
    assert summary["data"]["custom_title"] == "3"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="ADAPTER-183: it equals a rename")
def test_import_whose_last_batch_is_a_title_keeps_the_summary(store: TiermemSessionStore) -> None:
    resumed = create_turn("c", "a") + create_transcript("3")
    for batch in create_transcript("a1"), resumed, create_transcript("a1b"), create_transcript("2"):
        asyncio.run(store.append(KEY, batch))
    (summary,) = asyncio.run(store.list_session_summaries(KEY["project_key"]))
    assert summary["data"]["custom_title"] == "3"


@pytest.mark.parametrize("split_index", [2, 3])
@pytest.mark.parametrize("is_dropped", [True, False])
def test_turn_after_an_import_is_ordered_by_its_time(
    store: TiermemSessionStore, is_dropped: bool, split_index: int
) -> None:
    first, resumed, other = create_turn("a", None), create_turn("c", "a"), create_turn("b", "a")
    for turn, minute in (first, 1), (resumed, 3), (other, 2 if is_dropped else 4):
        turn[0]["timestamp"] = f"2027-01-01T00:0{minute}:00.000Z"
    imported = first + other
    start_index = split_index if is_dropped else 2
    for batch in first, resumed, imported[:start_index], imported[start_index:]:
        asyncio.run(store.append(KEY, batch))
    expected = first + (other + resumed if is_dropped else resumed + other)
    assert asyncio.run(store.load(KEY)) == expected


def test_append_that_continues_the_leaf_reads_no_records(store: TiermemSessionStore) -> None:
    with mock.patch("tiermem.claude_agent_sdk._read_batches", side_effect=AssertionError):
        for names in "1", "a2", "3", "bc", "d":
            asyncio.run(store.append(KEY, create_transcript(names)))
    assert asyncio.run(store.load(KEY)) == create_transcript("1a23bcd")


def test_logical_parent_behind_its_compaction_boundary_moves_no_entry(
    store: TiermemSessionStore,
) -> None:
    entries = create_transcript("1a2bc3d4")
    entries[1] |= {"logicalParentUuid": "c"}
    asyncio.run(store.append(KEY, entries))
    assert asyncio.run(store.load(KEY)) == entries


def test_entries_with_a_cycle_of_parents_are_returned(store: TiermemSessionStore) -> None:
    entries = [create_entry(name) | {"parentUuid": parent} for name, parent in ["ab", "ba", "cc"]]
    asyncio.run(store.append(KEY, entries))
    assert asyncio.run(store.load(KEY)) == entries


def test_batch_may_exceed_the_limits_of_records(store: TiermemSessionStore) -> None:
    entries = [*map(create_entry, range(10_001)), {"type": "x", "text": "\n\ud83d" * (3 << 20)}]
    asyncio.run(store.append(KEY, entries))
    assert asyncio.run(store.load(KEY)) == entries


def test_separators_in_keys_do_not_mix_sessions(store: TiermemSessionStore) -> None:
    for project_key, session_id in [("a/b", "c"), ("a", "b/c"), ("a%2Fb", "c")]:
        key: Any = {"project_key": project_key, "session_id": session_id}
        asyncio.run(store.append(key, [create_entry(project_key)]))
        assert asyncio.run(store.load(key)) == [create_entry(project_key)]
        (session,) = asyncio.run(store.list_sessions(project_key))
        assert session["session_id"] == session_id


def test_bad_input_changes_nothing(store: TiermemSessionStore) -> None:
    entry = create_entry("first")
    asyncio.run(store.append(KEY, [entry]))
    for call, error_class, message in [
        (store.delete(KEY | {"subpath": ""}), InvalidArgumentError, "subpath is empty"),
        (store.delete(KEY | {"session_id": None}), TypeError, "session_id"),
        (store.append(KEY, entry), TypeError, "a list of dicts"),
        (store.append(KEY, [create_entry("second"), entry | {"data": b""}]), TypeError, "bytes"),
    ]:
        with pytest.raises(error_class, match=message):
            asyncio.run(call)
    assert asyncio.run(store.load(KEY)) == [entry]
