"""An adapter lists, changes and deletes only what it has written."""

import asyncio
import contextvars
import itertools
import sqlite3
import subprocess
import sys
from contextlib import contextmanager
from unittest import mock

import chat_graphs
import pytest
from cluster import wait_until
from cluster_time import refuse_object_ttls
from langgraph.checkpoint.base import empty_checkpoint
from langgraph.checkpoint.sqlite import SqliteSaver

from tiermem import (
    TAG_PREFIX,
    ConflictError,
    Put,
    QuotaExceededError,
    RangeRead,
    TierFullError,
    TiermemError,
    _group,
)
from tiermem.claude_agent_sdk import TiermemSessionStore
from tiermem.langgraph import TiermemSaver, TiermemStore
from tiermem.openai_agents import TiermemSession

# The names resemble those of the adapters.
FOREIGN_NAMES = [
    *("title", "w", "001.png", "000000000001.txt", "i/icon", "x/ray", "zebra"),
    *(f"{prefix}/notes" for prefix in "cdhltvw"),
    *(f"{TAG_PREFIX}{name}" for name in ("city", "run/7", "expires/2020")),
]
JS_FORMAT = {"format": "js-1"}


def write_foreign_objects(group):
    puts = dict.fromkeys(FOREIGN_NAMES, b"foreign")
    puts["i/fact"] = Put(b"fact", text="fact", embedding=[1.0, 2.0, 3.0], attributes={"a": 1})
    puts["i/js"] = Put(b"{}", metadata=JS_FORMAT | {"created": "1", "updated": "1"})
    group.commit(puts, appends={"audit": [b"refund"]})
    return describe_objects(group)


def describe_objects(group):
    objects = group.read(ranges=[RangeRead(metadata_only=True, limit=10_000)]).ranges[0].objects
    return {(stored.name, stored.version) for stored in objects}


@pytest.fixture
def check_foreign_groups(client, namespace):
    """Fill the namespace with foreign groups, and check after the test that none has changed."""
    groups = [client.group(namespace, name) for name in ("files", "files.", "project/files")]
    for group in groups:
        write_foreign_objects(group)
        group.commit({"summary": b"foreign", "import": b"foreign"})
    groups += [client.group(namespace, name) for name in ("empty", "js-thread")]
    groups[-2].commit()
    groups[-1].commit({"h/fence": Put(b"", metadata=JS_FORMAT), "h//": b"", "c//1": b"frame"})
    versions = [group.stat().version for group in groups]
    yield
    assert [group.stat().version for group in groups] == versions


pytestmark = pytest.mark.usefixtures("check_foreign_groups")


@pytest.mark.parametrize("kind", ["plain", "delta", "transcript"])
def test_saver_keeps_foreign_objects(client, namespace, kind):
    saver = TiermemSaver(client, namespace=namespace)
    graph = chat_graphs.create_chat(saver, kind)
    groups = [client.group(namespace, name) for name in ("thread", "draft")]
    expected = list(map(write_foreign_objects, groups))
    for text in "abc":
        chat_graphs.run_turn(graph, text)
    saver.copy_thread("thread", "draft")
    chat_graphs.run_turn(graph, "d", thread_id="draft")
    saver.copy_thread("draft", "thread", overwrite=True)
    assert chat_graphs.read_questions(graph) == "abcd"
    saver.delete_for_runs(["d"])
    saver.prune(["thread", "files", "absent"])
    assert chat_graphs.read_questions(graph) == "abc"
    for config in (None, {"configurable": {"checkpoint_ns": ""}}):
        thread_ids = {saved.config["configurable"]["thread_id"] for saved in saver.list(config)}
        assert thread_ids == {"thread", "draft"}
    saver.delete_thread("thread")
    saver.prune(["draft"], strategy="delete")
    assert list(map(describe_objects, groups)) == expected
    assert list(saver.list(None)) == []
    with pytest.raises(TiermemError, match="another program"):
        saver.delete_thread("js-thread")


@pytest.mark.parametrize("durability", ["sync", "exit"])
@pytest.mark.parametrize("is_recreated", [False, True])
def test_run_does_not_restore_a_deleted_thread_beside_foreign_objects(
    client, namespace, durability, is_recreated
):
    saver, other = (TiermemSaver(client, namespace=namespace) for _ in range(2))
    write_foreign_objects(client.group(namespace, "thread"))

    def delete_thread(state):
        other.delete_thread("thread")
        if is_recreated:
            chat_graphs.run_turn(chat_graphs.create_chat(other), "b")

    def delete_outside_the_run(state):
        contextvars.Context().run(delete_thread, state)

    graph = chat_graphs.create_chat(saver, "plain", delete_outside_the_run)
    with pytest.raises(ConflictError, match="deleted"):
        chat_graphs.run_turn(graph, "a", durability=durability)
    assert chat_graphs.read_questions(graph) == ("b" if is_recreated else "")


@pytest.mark.parametrize("has_attachment", [False, True])
def test_deletion_of_a_busy_thread_succeeds(client, namespace, has_attachment):
    saver, group = TiermemSaver(client, namespace=namespace), client.group(namespace, "thread")
    chat_graphs.run_turn(chat_graphs.create_chat(saver), "a")
    record = next(name for name, _ in describe_objects(group) if name.startswith("c/"))
    commit = _group.commit

    def commit_after_competitor(*arguments, **options):
        if group.get(record):
            yield from commit(
                group, {record + "0": b"", **({"title": b""} if has_attachment else {})}
            )
        return (yield from commit(*arguments, **options))

    with mock.patch.object(_group, "commit", commit_after_competitor):
        saver.delete_thread("thread")
    assert [name for name, _ in describe_objects(group)] == ["title"] * has_attachment
    assert bool(group.stat().version) == has_attachment


@contextmanager
def precede_commits(write):
    """Call `write` with a new index before each commit of an adapter, but not before its own."""
    commit, indexes = _group.commit, itertools.count()

    def commit_after_write(*arguments, **options):
        with mock.patch.object(_group, "commit", commit):
            contextvars.Context().run(write, next(indexes))
        return (yield from commit(*arguments, **options))

    with mock.patch.object(_group, "commit", commit_after_write):
        yield


@pytest.mark.parametrize("prefix", [*(f"{letter}/" for letter in "cdhltvw"), f"{TAG_PREFIX}run/"])
def test_thread_deletion_keeps_concurrent_foreign_objects(client, namespace, prefix):
    saver, group = TiermemSaver(client, namespace=namespace), client.group(namespace, "thread")
    chat_graphs.run_turn(chat_graphs.create_chat(saver), "a")
    expected = set()

    def write_foreign_object(index):
        name = f"{prefix if index else ''}note-{index}"
        expected.add((name, group.commit({name: b""}).version))

    with precede_commits(write_foreign_object):
        saver.delete_thread("thread")
    assert describe_objects(group) == expected


@pytest.mark.parametrize("last_index", [1, 2, 3])
def test_thread_deletion_covers_concurrent_checkpoints_of_new_scopes(client, namespace, last_index):
    saver, other = (TiermemSaver(client, namespace=namespace) for _ in range(2))
    group = client.group(namespace, "thread")
    chat_graphs.run_turn(chat_graphs.create_chat(saver), "a")

    def put_checkpoint(index):
        if index <= last_index:
            config = {"configurable": {"thread_id": "thread", "checkpoint_ns": f"scope-{index}"}}
            other.put(config, empty_checkpoint(), {}, {})

    with precede_commits(put_checkpoint):
        saver.delete_thread("thread")
    assert not group.stat().version


@pytest.mark.parametrize("error_type", [QuotaExceededError, TierFullError])
def test_retry_of_a_thread_deletion_needs_no_space(client, namespace, error_type):
    saver, group = TiermemSaver(client, namespace=namespace), client.group(namespace, "thread")
    chat_graphs.run_turn(chat_graphs.create_chat(saver), "a")
    commit = _group.commit

    def refuse_puts(target, puts=None, **options):
        if puts:
            raise error_type("no space")
        if not group.get("title"):
            yield from commit(group, {"title": b"title"})
        return (yield from commit(target, **options))

    with mock.patch.object(_group, "commit", refuse_puts):
        saver.delete_thread("thread")
    assert [name for name, _ in describe_objects(group)] == ["title"]


@pytest.mark.parametrize("method_name", ["put", "build_indexes"])
def test_deletion_of_the_old_index_keeps_concurrent_foreign_objects(client, namespace, method_name):
    store, group = TiermemStore(client, namespace=namespace), client.group(namespace, "bela.")
    store.put(("bela",), "seat", {"text": "window"})
    group.commit({"x/s/00": b"vectors"})
    expected = set()

    def write_foreign_object(index):
        expected.add((f"x/ray-{index}", group.commit({f"x/ray-{index}": b""}).version))

    with precede_commits(write_foreign_object):
        getattr(store, method_name)(*([("bela",), "seat", {}] if method_name == "put" else []))
    assert {pair for pair in describe_objects(group) if pair[0].startswith("x/")} == expected


@pytest.mark.parametrize("has_object_ttls", [False, True])
def test_store_keeps_foreign_objects(client, namespace, monkeypatch, has_object_ttls):
    if not has_object_ttls:
        refuse_object_ttls(monkeypatch)
    index = {"dims": 2, "embed": lambda texts: [[1.0, len(text)] for text in texts]}
    store = TiermemStore(client, namespace=namespace, index=index)
    group = client.group(namespace, "bela.")
    expected = write_foreign_objects(group)
    store.put(("bela",), "seat", {"text": "window"}, ttl=60)
    store.put(("bela",), "old", {"text": "old"}, ttl=1e-4)
    store.put(("cleo",), "diet", {"text": "vegan"})
    wait_until(lambda: store.sweep_ttl() >= 0 and group.get("i/old") is None)
    store.build_indexes()
    assert store.get(("bela",), "seat", refresh_ttl=True).value == {"text": "window"}
    for options in ({}, {"query": "seat"}, {"filter": {"text": {"$ne": "old"}}}):
        assert sorted(item.key for item in store.search((), limit=2, **options)) == ["diet", "seat"]
    assert [item.key for item in store.search((), offset=1)] == ["diet"]
    assert store.list_namespaces() == [("bela",), ("cleo",)]
    for key in ("icon", "js"):
        for value in ({"a": 1}, None):
            with pytest.raises(TiermemError, match="another program"):
                store.put(("bela",), key, value)
    store.delete(("bela",), "seat")
    store.delete(("cleo",), "diet")
    assert (store.sweep_ttl(), store.list_namespaces(), store.search(())) == (0, [], [])
    assert describe_objects(group) >= expected
    assert not client.group(namespace, "cleo.").stat().version


def test_sweep_keeps_the_data_of_other_adapters(client, namespace):
    session = TiermemSession("chat.", client, namespace=namespace)
    items = [{"role": "user", "content": "Hello"}]
    asyncio.run(session.add_items(items))
    assert TiermemStore(client, namespace=namespace).sweep_ttl() == 0
    TiermemSaver(client, namespace=namespace).delete_for_runs(["a"])
    assert len(describe_objects(client.group(namespace, "chat."))) == len(items)


def test_session_keeps_foreign_objects(client, namespace):
    group = client.group(namespace, "chat")
    expected = write_foreign_objects(group)
    session = TiermemSession("chat", client, namespace=namespace)
    items = [{"role": "user", "content": str(index)} for index in range(4)]

    async def change_items():
        await session.add_items(items)
        assert await session.pop_item() == items[3]
        snapshot = await session._get_compaction_snapshot(10)
        assert await snapshot.replace_suffix(1, items[3:])
        assert await session.get_items() == [items[0], items[3]]
        await session.replace_items(items[1:])
        assert await session.get_items() == items[1:]
        for _ in range(2):
            await session.clear_session()
        assert await session.restore_items(1) == 3
        await session.clear_session()
        assert await session.purge_items() == 8

    asyncio.run(change_items())
    assert describe_objects(group) == expected


def test_claude_store_keeps_foreign_objects(client, namespace):
    group = client.group(namespace, "project/chat")
    expected = write_foreign_objects(group)
    store = TiermemSessionStore(client, namespace=namespace)
    key, entries = {"project_key": "project", "session_id": "chat"}, [{"type": "user"}]

    async def change_transcripts():
        for subpath in (None, "agent", "helper"):
            await store.append(key | {"subpath": subpath}, entries)
        for subpath in ("helper", "notes"):
            await store.delete(key | {"subpath": subpath})
        assert await store.list_subkeys(key) == ["agent"]
        for list_sessions in (store.list_sessions, store.list_session_summaries):
            assert [entry["session_id"] for entry in await list_sessions("project")] == ["chat"]
        with pytest.raises(TiermemError, match="another program"):
            await store.append(key | {"session_id": "files"}, entries)
        await store.delete(key)
        assert await store.list_sessions("project") == []

    asyncio.run(change_transcripts())
    assert describe_objects(group) == expected


def test_migration_keeps_foreign_objects(cluster, client, namespace, tmp_path):
    group, path = client.group(namespace, "thread"), tmp_path / "source.db"
    expected = write_foreign_objects(group)
    source = SqliteSaver(sqlite3.connect(path, check_same_thread=False))
    graph = chat_graphs.create_chat(TiermemSaver(client, namespace=namespace))

    def run_migration():
        command = [sys.executable, "-m", "tiermem.langgraph.migration", str(path)]
        options = [f"--endpoints={cluster.endpoints}", f"--namespace={namespace}"]
        options.append(f"--store-namespace={namespace}-store")
        # In `python/`, the source of the package would hide the installed one.
        subprocess.run([*command, *options], check=True, cwd=tmp_path)

    for thread_id in ("thread", "other"):
        chat_graphs.run_turn(chat_graphs.create_chat(source), "a", thread_id=thread_id)
    run_migration()
    assert chat_graphs.read_questions(graph) == "a"
    source.delete_thread("thread")
    chat_graphs.run_turn(chat_graphs.create_chat(source), "b")
    run_migration()
    assert chat_graphs.read_questions(graph) == "b"
    source.delete_thread("thread")
    run_migration()
    assert describe_objects(group) == expected
