"""Migrations from a source that is in use, and reruns after changes on either side."""

import operator
import pickle
import re
import shutil
import time
from typing import Annotated, TypedDict
from unittest import mock

import psycopg
import pytest
from chat_graphs import CONFIG, create_chat, join_texts, read_questions, run_turn
from cluster_time import replace_cluster_time
from langgraph.checkpoint.sqlite import SqliteSaver
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from test_langgraph_migration import OLD_TIME, backend
from test_langgraph_saver import create_config, put_values

from tiermem import ConflictError, InvalidArgumentError, NameRange, Put, RangeRead, UnavailableError
from tiermem.langgraph import TiermemSaver, TiermemStore
from tiermem.langgraph.migration import _store_items
from tiermem.langgraph.migration.__main__ import main
from tiermem.langgraph.migration._source import open_source
from tiermem.langgraph.migration._threads import ThreadImport

__all__ = ["backend"]

only_postgresql = pytest.mark.parametrize("backend", ["postgresql"], indirect=True)
only_sqlite = pytest.mark.parametrize("backend", ["sqlite"], indirect=True)


@pytest.fixture
def saver(client, namespace):
    return TiermemSaver(client, namespace=namespace)


@pytest.fixture
def store(client, namespace):
    return TiermemStore(client, namespace=f"{namespace}-store")


def create_form(saver):
    class State(TypedDict):
        notes: Annotated[list, operator.add]
        answers: list

    builder = StateGraph(State).add_node("ask", lambda _: {"answers": list(map(interrupt, "123"))})
    return builder.add_edge(START, "ask").compile(saver)


def list_values(store):
    return {item.key: item.value["n"] for item in store.search((), limit=100, refresh_ttl=False)}


def test_pending_writes_keep_their_indexes(backend, saver):
    source, target = create_form(backend.saver), create_form(saver)
    source.invoke({"notes": []}, CONFIG)
    source.invoke(Command(resume="a", update={"notes": ["a"]}), CONFIG)
    assert main(backend.arguments) == 0
    for text in "bc":
        for graph in (source, target):
            graph.invoke(Command(resume=text, update={"notes": [text]}), CONFIG)
    assert target.get_state(CONFIG).values == source.get_state(CONFIG).values


def test_writes_during_the_copy_keep_their_task_paths(backend, saver):
    config, run = put_values(backend.saver, create_config(), {}), ThreadImport.run

    def write_and_run(self):
        for task_id, task_path in ["az", "by"]:
            backend.saver.put_writes(config, [("events", task_path)], task_id, task_path)
        return run(self)

    with mock.patch.object(ThreadImport, "run", write_and_run):
        assert main(backend.arguments) == 0
    assert main(backend.arguments) == 0
    assert [write[2] for write in saver.get_tuple(config).pending_writes] == ["y", "z"]


@only_postgresql
def test_source_is_read_only_without_session_state(backend):
    with open_source(backend.arguments[0], backend.saver.serde) as source:
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            source.fetch_rows("DELETE FROM store RETURNING key")
        for _ in range(10):
            assert source.list_columns("store")
        connection = source.saver.conn
        assert connection.execute("SHOW default_transaction_read_only").fetchall() == [("off",)]
        assert connection.execute("SELECT name FROM pg_prepared_statements").fetchall() == []


@only_postgresql
def test_thread_of_a_custom_serializer_continues(backend, saver):
    class PickleSerializer:
        def dumps_typed(self, value):
            return "pickle", pickle.dumps(value)

        def loads_typed(self, data):
            return pickle.loads(data[1])

    saver.serde = backend.saver.serde = PickleSerializer()
    run_turn(create_chat(backend.saver), "a")
    assert main(backend.arguments) == 0
    assert len(list(saver.list(CONFIG, filter={"source": "input"}))) == 1
    assert join_texts(run_turn(create_chat(saver), "b")) == "aAbB"


def test_migrated_thread_replays_from_its_start(backend, saver):
    source, target = (create_chat(s, "delta") for s in (backend.saver, saver))
    run_turn(source, "a")
    assert main(backend.arguments) == 0
    results = []
    for graph in (source, target):
        replay = graph.invoke(None, [*graph.get_state_history(CONFIG)][-1].config)
        results.append([join_texts(replay), join_texts(run_turn(graph, "b"))])
    assert results[1] == results[0]


def test_thread_without_its_old_checkpoints_has_the_state_of_the_source(backend, saver):
    source = create_chat(backend.saver, "delta")
    run_turn(source, "a")
    last_id = source.get_state(CONFIG).config["configurable"]["checkpoint_id"]
    run_turn(source, "b")
    backend.store.conn.execute(f"DELETE FROM checkpoints WHERE checkpoint_id < '{last_id}'")
    assert main(backend.arguments) == 0
    assert create_chat(saver, "delta").get_state(CONFIG) == source.get_state(CONFIG)


def test_rerun_keeps_an_answer_given_in_tiermem(backend, saver):
    source, target = create_form(backend.saver), create_form(saver)
    source.invoke({"notes": []}, CONFIG)
    assert main(backend.arguments) == 0
    target.invoke(Command(resume="tiermem"), CONFIG)
    assert main(backend.arguments) == 0
    source.invoke(Command(resume="source"), CONFIG)
    assert main(backend.arguments) == 1
    target.invoke(Command(resume="b"), CONFIG)
    assert target.invoke(Command(resume="c"), CONFIG)["answers"] == ["tiermem", "b", "c"]
    saver.delete_thread("thread")
    assert main(backend.arguments) == 0
    assert target.get_state(CONFIG) == source.get_state(CONFIG)


def test_rerun_applies_the_deletions_of_threads_on_both_sides(backend, saver, capsys):
    source, target = create_chat(backend.saver), create_chat(saver)
    expected = {"kept": "a", "source": "", "target": "", "reused": "b", "continued": "a"}
    for thread_id in expected:
        run_turn(source, "a", thread_id=thread_id)
    assert main(backend.arguments) == 0
    saver.delete_thread("target")
    for thread_id in ("source", "reused"):
        backend.saver.delete_thread(thread_id)
    run_turn(source, "b", thread_id="reused")
    assert main(backend.arguments) == 0
    assert {thread_id: read_questions(target, thread_id) for thread_id in expected} == expected
    run_turn(target, "b", thread_id="continued")
    backend.saver.delete_thread("continued")
    run_turn(source, "b", thread_id="target")
    assert main(backend.arguments) == 1
    errors = capsys.readouterr().err
    assert ("thread 'continued'" in errors, "thread 'target'" in errors) == (True, True)
    assert [read_questions(target, name) for name in ("continued", "target")] == ["ab", ""]


def test_rerun_applies_the_deletions_of_items_on_both_sides(backend, store):
    for key in ("kept", "source", "target", "changed"):
        backend.store.put(("user", "notes"), key, {"n": 1})
    backend.store.put(("other",), "only", {"n": 1})
    assert main(backend.arguments) == 0
    backend.store.delete(("user", "notes"), "source")
    backend.store.delete(("other",), "only")
    store.delete(("user", "notes"), "target")
    assert main(backend.arguments) == 0
    assert list_values(store) == {"kept": 1, "changed": 1}
    assert (store.sweep_ttl(), store.list_namespaces()) == (0, [("user", "notes")])
    store.put(("user", "notes"), "changed", {"n": 2})
    backend.store.delete(("user", "notes"), "changed")
    assert main(backend.arguments) == 1
    assert list_values(store) == {"kept": 1, "changed": 2}


@only_sqlite
def test_another_or_an_emptied_source_deletes_nothing(backend, saver, store, tmp_path):
    run_turn(create_chat(backend.saver), "a")
    backend.store.put(("user",), "key", {"n": 1})
    assert main(backend.arguments) == 0
    backend.saver.delete_thread("thread")
    backend.store.delete(("user",), "key")
    run_turn(create_chat(backend.saver), "b", thread_id="second")
    backend.store.put(("user",), "second", {"n": 2})
    assert [main(backend.arguments), main(backend.arguments)] == [1, 1]
    backend.saver.conn.execute("PRAGMA wal_checkpoint")
    assert (
        main(
            [shutil.copy(backend.arguments[0], str(tmp_path / "other.db")), *backend.arguments[1:]]
        )
        == 0
    )
    assert (read_questions(create_chat(saver)), list_values(store)) == (
        "a",
        {"key": 1, "second": 2},
    )


@only_sqlite
def test_thread_of_another_source_is_not_replaced(backend, saver, tmp_path):
    run_turn(create_chat(backend.saver), "a")
    with SqliteSaver.from_conn_string(path := str(tmp_path / "other.db")) as other:
        run_turn(create_chat(other), "b")
    assert [main(backend.arguments), main([path, *backend.arguments[1:]])] == [0, 1]
    assert read_questions(create_chat(saver)) == "a"


@only_postgresql
def test_rerun_follows_a_prune_of_the_source(backend, saver):
    run_turn(create_chat(backend.saver), "a")
    assert main(backend.arguments) == 0
    backend.saver.prune(["thread"])
    assert main(backend.arguments) == 0
    assert list(saver.list(CONFIG)) == list(backend.saver.list(CONFIG))


@only_sqlite
def test_unconfirmed_time_omits_no_item(backend, store, monkeypatch):
    backend.store.put(("user",), "key", {"n": 1}, ttl=60)
    with monkeypatch.context() as patch:
        replace_cluster_time(patch, time.time, skew_seconds=1e11)
        assert main(backend.arguments) == 1
    assert (main(backend.arguments), list_values(store)) == (0, {"key": 1})


def test_rerun_keeps_no_overwritten_item(backend, store):
    backend.store.put(("user",), "expired", {"n": 1})
    backend.store.put(("user",), "same second", {"n": 1}, ttl=60)
    backend.store.conn.execute(f"UPDATE store SET updated_at = '{OLD_TIME}'")
    assert main(backend.arguments) == 0
    for key, column in [("expired", "expires_at"), ("same second", "updated_at")]:
        backend.store.put(("user",), key, {"n": 2})
        backend.store.conn.execute(f"UPDATE store SET {column} = '{OLD_TIME}' WHERE key = '{key}'")
    assert main(backend.arguments) == 0
    assert list_values(store) == {"same second": 2}


def convert_to_imported_format_2(client, namespace):
    """Remove the ledger, the markers and the numbers of batches, and equalize object versions."""
    client.group(namespace, ".tiermem-migration").commit(delete_group=True)
    group, puts = client.group(namespace, "thread"), {}
    for stored in group.read(ranges=[RangeRead()]).ranges[0].objects:
        prefix, _, number = stored.name.rpartition("/")
        if stored.name.startswith("w/"):
            puts[f"{prefix}{9 - int(number)}"] = stored.data
        elif stored.name.startswith(("c/", "l/", "v/", "import")):
            puts[stored.name] = Put(stored.data, metadata=stored.metadata)
    group.commit(puts, delete_ranges=[NameRange()])


@pytest.mark.parametrize("old_answers", ["", "a"])
@pytest.mark.parametrize("change", ["none", "answer", "deletion"])
def test_rerun_keeps_an_answer_in_an_imported_copy_of_format_2(
    backend, saver, client, namespace, change, old_answers
):
    source, target = create_form(backend.saver), create_form(saver)
    run_turn(create_chat(backend.saver), "a", thread_id="other")
    source.invoke({"notes": []}, CONFIG)
    for text in old_answers:
        source.invoke(Command(resume=text), CONFIG)
    assert main(backend.arguments) == 0
    target.invoke(Command(resume="tiermem"), CONFIG | {"metadata": {"run_id": "answer"}})
    convert_to_imported_format_2(client, namespace)
    if change == "answer":
        source.invoke(Command(resume="source"), CONFIG)
    elif change == "deletion":
        assert main(backend.arguments) == 0
        backend.saver.delete_thread("thread")
    assert main(backend.arguments) == (change != "none")
    for _ in range(2 - len(old_answers)):
        values = target.invoke(Command(resume="b"), CONFIG)
    assert values["answers"] == [*old_answers, "tiermem", "b", "b"][:3]


def test_rerun_updates_an_unchanged_imported_copy_of_format_2(backend, saver, client, namespace):
    source = create_chat(backend.saver)
    run_turn(source, "a")
    assert main(backend.arguments) == 0
    convert_to_imported_format_2(client, namespace)
    run_turn(source, "b")
    assert (main(backend.arguments), read_questions(create_chat(saver))) == (0, "ab")


def test_deletion_of_an_incomplete_copy_is_a_failure(backend, saver, client, namespace, capsys):
    run_turn(create_chat(backend.saver), "a")
    with mock.patch.object(ThreadImport, "_verify_copy", side_effect=UnavailableError("injected")):
        assert main(backend.arguments) == 1
    saver.delete_thread("thread")
    assert (main(backend.arguments), saver.get_tuple(CONFIG)) == (1, None)
    assert "before its copy was complete" in capsys.readouterr().err
    client.group(namespace, ".tiermem-migration").commit(delete_group=True)
    assert (main(backend.arguments), read_questions(create_chat(saver))) == (0, "a")


@only_sqlite
@pytest.mark.parametrize("is_committed", [False, True])
@pytest.mark.parametrize("is_update", [False, True])
def test_rerun_after_an_interruption_applies_item_deletions(
    backend, store, is_committed, is_update
):
    apply_changes = _store_items._apply_changes

    def interrupt_copy(*arguments):
        if is_committed:
            apply_changes(*arguments)
        raise UnavailableError("injected")

    def put_items(number):
        for key in ("kept", "deleted"):
            backend.store.put(("user",), key, {"n": number})
        backend.store.conn.execute(f"UPDATE store SET created_at = '{OLD_TIME}'")

    if is_update:
        put_items(1)
        assert main(backend.arguments) == 0
    put_items(2)
    with mock.patch.object(_store_items, "_apply_changes", interrupt_copy):
        assert main(backend.arguments) == 1
    backend.store.delete(("user",), "deleted")
    assert (main(backend.arguments), list_values(store)) == (0, {"kept": 2})
    store.delete(("user",), "kept")
    assert (main(backend.arguments), list_values(store)) == (0, {})


@only_sqlite
@pytest.mark.parametrize("may_have_expired", [False, True])
def test_ttl_refresh_outlives_an_expiry_in_the_source_but_no_deletion(
    backend, store, monkeypatch, may_have_expired
):
    backend.store.put(("user",), "kept", {"n": 1})
    backend.store.put(("user",), "read", {"n": 1}, ttl=60)
    assert main(backend.arguments) == 0
    replace_cluster_time(monkeypatch, lambda: time.time() + 40 * 60)
    assert store.get(("user",), "read", refresh_ttl=True)
    backend.store.delete(("user",), "read")
    if may_have_expired:
        replace_cluster_time(monkeypatch, lambda: time.time() + 80 * 60)
    expected = (1, {"kept": 1, "read": 1}) if may_have_expired else (0, {"kept": 1})
    assert (main(backend.arguments), list_values(store)) == expected


@only_postgresql
def test_large_floats_are_copied_and_no_integer_is_rounded(backend, saver, capsys):
    class State(TypedDict):
        result: float

    builder = StateGraph(State).add_node("node", lambda _: {}).add_edge(START, "node")
    for result in (6.022e23, -1e19, 1.7e308):
        config = CONFIG | {"metadata": {"limit": result}}
        builder.compile(backend.saver).invoke({"result": result}, config)
        assert main(backend.arguments) == 0
        state = builder.compile(saver).get_state(CONFIG)
        assert (state.values, state.metadata["limit"]) == ({"result": result}, result)
    config = CONFIG | {"metadata": {"limit": 2**70 + 1}}
    builder.compile(backend.saver).invoke({"result": 1.5}, config)
    assert main(backend.arguments) == 1
    assert "64-bit" in capsys.readouterr().err


@only_sqlite
@pytest.mark.parametrize("choice", ["keep", "delete"])
def test_answers_without_a_run_id_are_reported(backend, saver, client, namespace, capsys, choice):
    def run_form(checkpointer, thread_id, run_ids):
        for run_id in run_ids:
            config = {"configurable": {"thread_id": thread_id}, "metadata": {"run_id": run_id}}
            command = {"notes": []} if run_id in "04" else Command(resume=run_id)
            create_form(checkpointer).invoke(command, config)

    run_form(backend.saver, "pending", "01")
    run_form(backend.saver, "complete", "01234")
    run_form(saver, "native", "01234")
    assert main(backend.arguments) == 0
    (line,) = [line for line in capsys.readouterr().err.splitlines() if "no run ID" in line]
    assert "'pending'" in line
    saver.delete_for_runs(["4"])
    saver.copy_thread("complete", "copy")
    version = client.group(namespace, "complete").stat().version
    with pytest.raises(InvalidArgumentError, match="unattributed_writes is 'ignore'"):
        saver.delete_for_runs(["3"], unattributed_writes="ignore")
    with pytest.raises(ConflictError, match="no run ID") as raised:
        saver.delete_for_runs(["3"])
    assert sorted(re.findall(r"thread '(\w+)'", str(raised.value))) == ["complete", "copy"]
    assert client.group(namespace, "complete").stat().version == version
    remaining = saver.list(None, filter={"run_id": "3"})
    assert [saved.config["configurable"]["thread_id"] for saved in remaining] == [
        "complete",
        "copy",
    ]
    saver.delete_for_runs(["3"], unattributed_writes=choice)
    assert list(saver.list(None, filter={"run_id": "3"})) == []
    config = {"configurable": {"thread_id": "complete"}}
    state = create_form(saver).invoke(None, config)
    if choice == "keep":
        assert state["answers"] == list("123")
    else:
        assert [pending.value for pending in state["__interrupt__"]] == ["1"]


@only_sqlite
def test_run_that_resumed_a_migrated_thread_is_deleted_exactly(backend, saver):
    source, target = create_form(backend.saver), create_form(saver)
    for command in ({"notes": []}, Command(resume="a"), Command(resume="b")):
        source.invoke(command, CONFIG)
    assert main(backend.arguments) == 0
    target.invoke(Command(resume="withdrawn"), CONFIG | {"metadata": {"run_id": "answer"}})
    saver.delete_for_runs(["answer"])
    assert target.invoke(Command(resume="c"), CONFIG)["answers"] == list("abc")


@only_sqlite
def test_source_has_no_trace_of_a_run_that_only_answered(backend):
    source, run_id = create_form(backend.saver), "0f3a-unique-run-id"
    source.invoke({"notes": []}, CONFIG | {"metadata": {"run_id": "first-run-id"}})
    source.invoke(Command(resume="answer"), CONFIG | {"metadata": {"run_id": run_id}})
    queries = [f"SELECT * FROM {table}" for table in ("checkpoints", "writes")]
    rows = repr([tuple(row) for query in queries for row in backend.saver.conn.execute(query)])
    assert ("first-run-id" in rows, run_id in rows) == (True, False)


@only_sqlite
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a limit in docs/reference/guarantees.md"
)
def test_deletion_of_a_migrated_run_restores_the_interrupt_that_it_answered(backend, saver):
    source = create_form(backend.saver)
    source.invoke({"notes": []}, CONFIG)
    source.invoke(Command(resume="withdrawn"), CONFIG | {"metadata": {"run_id": "answer"}})
    main(backend.arguments)
    saver.delete_for_runs(["answer"])
    (pending,) = create_form(saver).get_state(CONFIG).interrupts
    assert pending.value == "1"
