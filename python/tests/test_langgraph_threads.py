"""Threads under wrong clocks, deletions, scans and encryption, and threads of other savers."""

import operator
import os
import sqlite3
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Annotated, Any, TypedDict
from unittest import mock

import pytest
from adapter_data import create_encrypted_serializer
from langchain_core.documents import Document
from langgraph.checkpoint.base import id as checkpoint_ids
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.checkpoint.sqlite import SqliteSaver
from langgraph.graph import START, StateGraph
from scripted_agent import DeltaState, create_agent, create_config, create_input, summarize_messages

from tiermem import Client, ConflictError, _group
from tiermem.langgraph import TiermemSaver

CONFIG = create_config("thread")


class State(TypedDict, total=False):
    entries: Annotated[list[Any], operator.add]
    count: int


def create_graph(saver: Any, *nodes: Any) -> Any:
    named = [(f"node{i}", node) for i, node in enumerate(nodes or [lambda _: {"count": 1}])]
    return StateGraph(State).add_sequence(named).add_edge(START, "node0").compile(saver)


@pytest.fixture
def saver(client: Client, namespace: str) -> TiermemSaver:
    return TiermemSaver(client, namespace=namespace)


@contextmanager
def shift_clock(offset_seconds: int) -> Iterator[None]:
    """Create checkpoint IDs like a new worker process with a wrong clock."""
    clock = mock.Mock(time_ns=lambda: time.time_ns() + offset_seconds * 10**9)
    with mock.patch.multiple(checkpoint_ids, time=clock, _last_v6_timestamp=None):
        yield


@pytest.mark.parametrize("durability", ["async", "exit"])
def test_turns_keep_their_order_under_clock_skew(
    client: Client, namespace: str, saver: TiermemSaver, durability: str
) -> None:
    reference = create_graph(InMemorySaver())
    for index, offset_seconds in enumerate([0, -30, 3600, 0, -86400, 0]):
        reference.invoke({"entries": [str(index)]}, CONFIG, durability=durability)
        with shift_clock(offset_seconds):
            graph = create_graph(TiermemSaver(client, namespace=namespace))
            graph.invoke({"entries": [str(index)]}, CONFIG, durability=durability)
    expected = [state.values for state in reference.get_state_history(CONFIG)]
    graph = create_graph(saver)
    saver.copy_thread("thread", "copy")
    for fields in [{"thread_id": "thread"}, {"thread_id": "copy", "checkpoint_ns": ""}]:
        config = {"configurable": fields}
        history = list(graph.get_state_history(config))
        assert [state.values for state in history] == expected
        earlier = graph.get_state_history(config, before=history[1].config, limit=4)
        assert [state.values for state in earlier] == expected[2:6]
        saver.prune([fields["thread_id"]])
        assert graph.get_state(config).values == expected[0]


def test_fork_of_a_worker_with_a_slow_clock_becomes_the_latest(saver: TiermemSaver) -> None:
    graph = create_graph(saver)
    with shift_clock(-3600):
        graph.invoke({"entries": ["first"]}, CONFIG)
    first = graph.get_state(CONFIG).config
    graph.invoke({"entries": ["second"]}, CONFIG)
    with shift_clock(-600):
        graph.update_state(first, {"entries": ["fork"]})
    assert graph.get_state(CONFIG).values["entries"] == ["first", "fork"]
    assert next(graph.get_state_history(CONFIG)).values["entries"] == ["first", "fork"]


def test_delta_channel_and_deletion_of_runs_under_clock_skew(saver: TiermemSaver) -> None:
    agent, states = create_agent(saver, DeltaState), []
    for index in range(10):
        with shift_clock(-600 * index):
            config: Any = {**CONFIG, "metadata": {"run_id": str(index)}}
            states.append(summarize_messages(agent.invoke(create_input(index), config)))
    assert len(states[-1]) == 40
    saver.delete_for_runs(["9"])
    assert summarize_messages(agent.get_state(CONFIG).values) == states[-2]


@pytest.mark.parametrize("is_newest_first", [False, True])
@pytest.mark.parametrize("source_name", ["memory", "sqlite"])
def test_thread_of_another_saver_continues(
    saver: TiermemSaver, source_name: str, is_newest_first: bool
) -> None:
    connection = sqlite3.connect(":memory:", check_same_thread=False)
    source = InMemorySaver() if source_name == "memory" else SqliteSaver(connection)
    create_graph(source).invoke({"entries": ["old"]}, CONFIG)
    for saved in list(source.list(CONFIG))[:: 1 if is_newest_first else -1]:
        versions = saved.checkpoint["channel_versions"]
        saver.put(saved.parent_config or CONFIG, saved.checkpoint, saved.metadata, versions)
    connection.close()
    graph = create_graph(saver, lambda state: {"count": state["count"] + 1})
    for _ in range(4):
        graph.invoke({"entries": ["new"]}, CONFIG)
    assert graph.get_state(CONFIG).values == {"entries": ["old"] + ["new"] * 4, "count": 5}


@pytest.mark.parametrize("durability", ["sync", "async", "exit"])
@pytest.mark.parametrize("is_same_process", [False, True])
def test_run_does_not_restore_its_deleted_thread(
    client: Client, namespace: str, saver: TiermemSaver, durability: str, is_same_process: bool
) -> None:
    deleter = saver if is_same_process else TiermemSaver(client, namespace=namespace)
    create_graph(saver).invoke({"entries": ["private"]}, CONFIG)
    graph = create_graph(saver, lambda _: deleter.delete_thread("thread"), create_graph(None))
    with pytest.raises(ConflictError, match="'thread' was deleted"):
        graph.invoke({"entries": ["more"]}, CONFIG, durability=durability)
    assert client.group(namespace, "thread").stat().version == 0
    assert create_graph(saver).invoke({"entries": ["new"]}, CONFIG)["entries"] == ["new"]


def test_run_does_not_write_to_the_successor_of_its_thread(saver: TiermemSaver) -> None:
    def replace_thread(_: State) -> None:
        saver.delete_thread("thread")
        with ThreadPoolExecutor(1) as executor:
            executor.submit(create_graph(saver).invoke, {"entries": ["new"]}, CONFIG).result()

    with pytest.raises(ConflictError, match="'thread' was deleted"):
        create_graph(saver, replace_thread).invoke({"entries": ["old"]}, CONFIG, durability="sync")
    assert create_graph(saver).get_state(CONFIG).values["entries"] == ["new"]


def test_run_continues_after_the_deletion_of_its_parent(saver: TiermemSaver) -> None:
    create_graph(saver).invoke({"entries": ["a"]}, {**CONFIG, "metadata": {"run_id": "first"}})
    graph = create_graph(saver, lambda _: saver.delete_for_runs(["first"]), create_graph(None))
    expected = graph.invoke({"entries": ["b"]}, CONFIG, durability="exit")
    assert graph.get_state(CONFIG).values == expected


def test_run_continues_from_a_checkpoint_of_a_fallback(client: Client, namespace: str) -> None:
    fallback = InMemorySaver()

    class MigratingSaver(TiermemSaver):
        def get_tuple(self, config: Any) -> Any:
            return super().get_tuple(config) or fallback.get_tuple(config)

    create_graph(fallback).invoke({"entries": ["old"]}, CONFIG)
    create_graph(MigratingSaver(client, namespace=namespace)).invoke({"entries": ["new"]}, CONFIG)
    state = create_graph(TiermemSaver(client, namespace=namespace)).get_state(CONFIG)
    assert state.values["entries"] == ["old", "new"]


def test_listing_of_all_threads_touches_none(saver: TiermemSaver) -> None:
    for user in "ab":
        config = {**create_config(user), "metadata": {"user": user}}
        create_graph(saver).invoke({"entries": ["x"]}, config)
    with mock.patch.object(_group, "read", wraps=_group.read) as read:
        assert len(list(saver.list(None, filter={"user": "b"}))) == 3
    assert {call.kwargs.get("touch", True) for call in read.call_args_list} == {False}


class OpaqueSerializer:
    """A serializer of a user, whose output is random."""

    _serde = create_encrypted_serializer()
    dumps_typed, loads_typed = _serde.dumps_typed, _serde.loads_typed


@pytest.mark.parametrize("serde", [create_encrypted_serializer(), OpaqueSerializer()])
def test_encrypted_objects_are_stored_once(client: Client, namespace: str, serde: Any) -> None:
    documents = [Document(os.urandom(5000).hex()) for _ in range(20)]
    graphs = [create_graph(TiermemSaver(client, namespace=namespace, serde=serde)) for _ in "ab"]
    for index, document in enumerate(documents):
        graphs[index % 3 == 0].invoke({"entries": [document]}, CONFIG)
    assert graphs[0].get_state(CONFIG).values["entries"] == documents
    # Each document is the input, a pending write and an item of the list.
    assert client.group(namespace, "thread").stat().logical_bytes < 20 * 10_000 * 3.5
