"""Runs that overlap deletions, prunes, imports, delayed commits and workers with other clocks."""

import asyncio
import gc
import random
import string
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from typing import Annotated, TypedDict
from unittest import mock

import pytest
from chat_graphs import (
    CONFIG,
    append_batches,
    create_chat,
    create_state_type,
    join_texts,
    read_questions,
    run_turn,
)
from cluster import run_command
from langchain_core.messages import AIMessage, HumanMessage
from langgraph.channels.delta import DeltaChannel
from langgraph.graph import START, StateGraph, add_messages
from langgraph.runtime import RunControl
from langgraph.types import Command, Send, interrupt
from test_langgraph_saver import create_config, put_values, read_stored_bytes
from test_langgraph_threads import shift_clock

from tiermem import ConflictError, OutcomeUnknownError, _group
from tiermem._operation import run_blocking
from tiermem.langgraph import TiermemSaver
from tiermem.openai_agents import TiermemSession


@pytest.fixture
def create_saver(client, namespace):
    return lambda **options: TiermemSaver(client, **{"namespace": namespace, **options})


def run_in_thread(function, *arguments):
    """Call `function` outside the context of the current node, like another worker."""
    with ThreadPoolExecutor(1) as executor:
        executor.submit(function, *arguments).result()


@pytest.mark.parametrize("kind", ["plain", "delta"])
@pytest.mark.parametrize("applied_count", range(7))
def test_delayed_commit_of_a_dead_run_changes_no_later_turn(create_saver, kind, applied_count):
    dead, live = (create_chat(create_saver(), kind, lambda _: None) for _ in range(2))
    run_turn(live, "a")
    commit, calls = _group.commit, []

    def delay_commit(*args, **kwargs):
        calls.append(operation := commit(*args, **kwargs))
        if calls.index(operation) >= applied_count:
            raise OutcomeUnknownError("injected")
        return operation

    with mock.patch.object(_group, "commit", delay_commit), pytest.raises(OutcomeUnknownError):
        run_turn(dead, "b", durability="sync")
    run_turn(live, "c")
    expected = live.get_state(CONFIG)
    for operation in calls[applied_count:]:
        with pytest.raises(ConflictError):
            run_blocking(operation)
    assert live.get_state(CONFIG) == expected


@pytest.mark.parametrize("kind", ["plain", "delta", "snapshots", "transcript"])
@pytest.mark.parametrize("durability", ["sync", "exit"])
@pytest.mark.parametrize("deletion", ["prune", "delete_for_runs"])
def test_run_stores_its_state_after_the_deletion_of_its_parent(
    create_saver, kind, durability, deletion
):
    other = create_chat(create_saver(), kind)
    run_turn(other, "a")
    fork_config = other.get_state(CONFIG).config
    run_turn(other, "b")

    def delete_parent(state):
        if deletion == "prune":
            run_in_thread(run_turn, other, "x", fork_config)
            other.checkpointer.prune(["thread"])
        else:
            other.checkpointer.delete_for_runs(["a", "b", "c"])
        return {"messages": [HumanMessage("d", id=f"d{len(state['messages'])}")]}

    graph = create_chat(create_saver(cache_bytes=0), kind, delete_parent, delete_parent)
    assert join_texts(run_turn(graph, "c", durability=durability)) == "aAbBcddD"
    assert join_texts(other.get_state(CONFIG).values) == "aAbBcddD"
    other.update_state(CONFIG, None, as_node="__copy__")
    other.checkpointer.prune(["thread"])
    other.checkpointer.copy_thread("thread", "copy")
    for thread_id in ("thread", "copy"):
        assert join_texts(run_turn(other, "e", thread_id=thread_id)) == "aAbBcddDeE"
    for state in other.get_state_history(CONFIG):
        assert "aAbBcddDeE".startswith(join_texts(state.values) or "no messages")


@pytest.mark.parametrize("kind", ["delta", "transcript"])
@pytest.mark.parametrize(("read_count", "expected"), [(1, "ac"), (2, "abc")])
def test_run_starts_during_the_deletion_of_its_parent(create_saver, kind, read_count, expected):
    graph, read, snapshots = create_chat(create_saver(), kind), _group.read, []
    for text in "ab":
        run_turn(graph, text)

    def read_and_delete(*args, **kwargs):
        snapshots.append(snapshot := (yield from read(*args, **kwargs)))
        if len(snapshots) == read_count:
            create_saver().delete_for_runs(["b"])
        return snapshot

    with mock.patch.object(_group, "read", read_and_delete):
        run_turn(graph, "c")
    assert read_questions(graph) == expected


@pytest.mark.parametrize("thread_id", ["thread", uuid.UUID(int=1)])
@pytest.mark.parametrize("sequel", ["reuse", "reuse and prune", "eviction"])
def test_old_run_stores_nothing_after_a_deletion(
    create_saver, client, namespace, thread_id, sequel
):
    saver = create_saver(cache_bytes=0)
    chat, group, versions = create_chat(saver), client.group(namespace, str(thread_id)), []

    def replace_thread():
        create_saver().delete_thread(thread_id)
        run_turn(chat, "n", thread_id="other" if sequel == "eviction" else thread_id)
        if sequel == "reuse and prune":
            saver.prune([thread_id])
        versions.append(group.stat().version)

    run_turn(chat, "a", thread_id=thread_id)
    graph = create_chat(
        saver, "plain", lambda s: run_in_thread(replace_thread) or create_chat(None).invoke(s)
    )
    with pytest.raises(ConflictError, match="was deleted"):
        run_turn(graph, "b", thread_id=thread_id, durability="sync")
    assert [group.stat().version] == versions


@pytest.mark.parametrize("mode", ["sync", "thread", "async", "timeout"])
@pytest.mark.parametrize("is_nested", [False, True])
def test_subgraph_of_an_old_run_is_fenced_with_a_shared_run_control(create_saver, mode, is_nested):
    saver, control, subgraph = create_saver(), RunControl(), create_chat(True)
    if is_nested:
        wrapper = StateGraph(create_state_type("plain")).add_node("chat", create_chat(None))
        subgraph = wrapper.add_edge(START, "chat").compile(checkpointer=False)
    entered, released = ({text: threading.Event() for text in "bn"} for _ in range(2))

    def wait_for_release(state):
        if (text := state["messages"][-1].content) in entered:
            entered[text].set()
            assert released[text].wait(60)

    def invoke_in_thread(state, config):
        with ThreadPoolExecutor(1) as executor:
            return executor.submit(subgraph.invoke, state, config).result()

    builder = StateGraph(create_state_type("plain")).add_node("wait", wait_for_release)
    node = invoke_in_thread if mode == "thread" else subgraph
    builder.add_node("agent", node, timeout=60 if mode == "timeout" else None)
    graph = builder.add_edge(START, "wait").add_edge("wait", "agent").compile(saver)

    def invoke_graph(text):
        state = {"messages": [HumanMessage(text, id=text)]}
        if mode in ("sync", "thread"):
            return graph.invoke(state, CONFIG, control=control)
        return asyncio.run(graph.ainvoke(state, CONFIG, control=control))

    invoke_graph("a")
    with ThreadPoolExecutor(2) as executor:
        old_run = executor.submit(invoke_graph, "b")
        assert entered["b"].wait(60)
        saver.delete_thread("thread")
        new_run = executor.submit(invoke_graph, "n")
        assert entered["n"].wait(60)
        released["b"].set()
        error = old_run.exception()
        released["n"].set()
    assert isinstance(error, ConflictError)
    assert join_texts(new_run.result()) == "nN"
    stored = {join_texts(entry.checkpoint["channel_values"]) for entry in saver.list(CONFIG)}
    assert stored == {"", "n", "nN"}


def test_first_run_that_stores_only_on_exit_notices_a_deletion(create_saver, client, namespace):
    graph = create_chat(create_saver(), "plain", lambda _: create_saver().delete_thread("thread"))
    with pytest.raises(ConflictError, match="was deleted"):
        run_turn(graph, "a", durability="exit")
    assert client.group(namespace, "thread").stat().version == 0


def test_existing_thread_is_not_reported_as_deleted(create_saver):
    saver = create_saver()
    chat = create_chat(saver)
    run_turn(chat, "a")
    saver.prune(["thread"])
    saver.copy_thread("thread", "copy")
    chat.update_state(create_config("copy"), None, as_node="__copy__")
    assert read_questions(chat, "copy") == "a"

    def call_helper(state, config):
        for _ in range(2):
            saver.delete_thread("copy")
            fields = config["configurable"] | {"thread_id": "copy"}
            result = chat.invoke(state, config | {"configurable": fields})
        return result

    assert join_texts(run_turn(create_chat(saver, "plain", call_helper), "b")) == "aAbBB"


@pytest.mark.parametrize("durability", ["sync", "exit"])
def test_deletion_of_a_run_restores_the_interrupt_that_it_answered(
    create_saver, client, namespace, durability
):
    saver = create_saver()
    graph = create_chat(
        saver, "delta", lambda _: {"messages": [HumanMessage("".join(map(interrupt, "123")))]}
    )

    def resume_run(text):
        config = CONFIG | {"metadata": {"run_id": text}}
        graph.invoke(Command(resume=text), config, durability=durability)

    run_turn(graph, "a", durability=durability)
    for question, answer in zip("123", "bcd", strict=True):
        resume_run("withdrawn")
        saver.delete_for_runs(["withdrawn"])
        assert b"withdrawn" not in read_stored_bytes(client, namespace)
        assert [pending.value for pending in graph.get_state(CONFIG).interrupts] == [question]
        resume_run(answer)
    assert read_questions(graph) == "abcd"


def test_answers_of_many_runs_grow_linearly(create_saver, client, namespace):
    def ask_questions(_):
        return {"messages": [HumanMessage("".join(interrupt(n)[-1] for n in range(40)))]}

    graph, sizes = create_chat(saver := create_saver(), "plain", ask_questions), []
    run_turn(graph, "a")
    for index, text in enumerate("bcde" * 10):
        graph.invoke(
            Command(resume=f"{index:5000}{text}"), CONFIG | {"metadata": {"run_id": index + 1}}
        )
        sizes.append(client.group(namespace, "thread").stat().logical_bytes)
    assert sizes[38] - sizes[28] < 1.1 * (sizes[20] - sizes[10])
    saver.delete_for_runs(["39", "40"])
    for text in "xy":
        graph.invoke(Command(resume=text), CONFIG)
    assert read_questions(graph) == "a" + "bcde" * 9 + "bcxy"


def test_delayed_deletion_deletes_no_later_data(create_saver, client, namespace):
    graph = create_chat(saver := create_saver())
    session, item = TiermemSession("session", client, namespace=namespace), {"role": "user"}
    run_turn(graph, "a")
    asyncio.run(session.add_items([item]))
    with mock.patch.object(_group, "commit", side_effect=OutcomeUnknownError("injected")) as commit:
        for delete_data in (
            lambda: saver.delete_thread("thread"),
            lambda: asyncio.run(session.clear_session()),
        ):
            with pytest.raises(OutcomeUnknownError):
                delete_data()
    run_turn(graph, "b")
    asyncio.run(session.add_items([item]))
    for call in commit.call_args_list:
        with pytest.raises(ConflictError):
            run_blocking(_group.commit(*call.args, **call.kwargs))
    assert (read_questions(graph), asyncio.run(session.get_items())) == ("ab", [item] * 2)


def test_deleted_run_goes_with_its_last_descendant(create_saver, client, namespace):
    graph = create_chat(saver := create_saver(), "delta")
    for text in "abc":
        run_turn(graph, text)
    for run_id, expected in [("b", "abc"), ("c", "a"), ("a", "")]:
        saver.delete_for_runs([run_id])
        assert read_questions(graph) == expected
        assert list(saver.list(CONFIG, filter={"run_id": run_id})) == []
    assert read_stored_bytes(client, namespace) == b""


@pytest.mark.parametrize("kind", ["plain", "snapshots", "transcript"])
def test_repeated_copy_keeps_later_turns(create_saver, kind):
    graph = create_chat(saver := create_saver(), kind)
    for text in "ab":
        run_turn(graph, text)
        saver.copy_thread("thread", "copy")
    for text in "cd":
        with shift_clock(-120):
            run_turn(graph, text, thread_id="copy")
    for _ in range(2):
        with pytest.raises(ConflictError, match="unchanged copy"):
            saver.copy_thread("thread", "copy")
        assert read_questions(graph, "copy") == "abcd"
        saver.prune(["copy"])


def test_copy_merges_no_diverged_delta_channels(create_saver):
    graph = create_chat(saver := create_saver(), "delta")
    run_turn(graph, "a")
    saver.copy_thread("thread", "copy")
    run_turn(graph, "b", thread_id="copy")
    run_turn(graph, "c")
    with pytest.raises(ConflictError, match="unchanged copy"):
        saver.copy_thread("thread", "copy")
    assert read_questions(graph, "copy") == "ab"


def test_prune_deletes_the_writes_of_a_pruned_checkpoint(create_saver, client, namespace):
    other = create_chat(saver := create_saver())

    def prune_and_interrupt(_):
        run_in_thread(run_turn, other, "b")
        saver.prune(["thread"])
        interrupt("private")

    run_turn(create_chat(create_saver(), "plain", prune_and_interrupt), "a", durability="sync")
    saver.put_writes(create_config(checkpoint_id="in flight"), [("note", "early")], "task")
    saver.prune(["thread"])
    stored = read_stored_bytes(client, namespace)
    assert (b"private" in stored, b"early" in stored) == (False, True)


def test_read_of_a_pruned_history_is_an_error(create_saver):
    graph = create_chat(create_saver(), "snapshots")
    for text in "abcd":
        run_turn(graph, text)
    history = graph.get_state_history(CONFIG)
    next(history)
    create_saver().prune(["thread"])
    with pytest.raises(ConflictError, match="was deleted"):
        list(history)


def test_prune_lists_no_ancestor_with_a_partial_history(create_saver):
    class State(TypedDict):
        first: Annotated[list, DeltaChannel(append_batches, snapshot_frequency=3)]
        second: Annotated[list, DeltaChannel(append_batches, snapshot_frequency=5)]

    saver = create_saver()
    graph = (
        StateGraph(State).add_node("node", lambda _: None).add_edge(START, "node").compile(saver)
    )
    for text in "abcdefg":
        graph.invoke({"first": [text], "second": [text]}, CONFIG)
    expected = [state.values for state in graph.get_state_history(CONFIG)]
    saver.prune(["thread"])
    actual = [state.values for state in graph.get_state_history(CONFIG)]
    assert actual == expected[: max(len(actual), 1)]


def test_cache_is_dropped_after_an_import(create_saver, cluster, namespace, tmp_path):
    options = ["--namespace", namespace, "--endpoints", cluster.endpoints]
    stale, fresh = create_chat(create_saver()), create_chat(create_saver())
    for text in "abcx":
        if text == "x":
            run_command("export", tmp_path / "export", *options)
        for thread_id in ("read", "write"):
            run_turn(stale, text, thread_id=thread_id)
    run_command("import", tmp_path / "export", "--overwrite", *options)
    run_turn(fresh, "d", thread_id="read")
    for text in "de":
        run_turn(stale, text, thread_id="write")
    assert (read_questions(stale, "read"), read_questions(fresh, "write")) == ("abcd", "abcde")


def test_import_keeps_the_latest_checkpoint_and_the_winning_writes(
    create_saver, cluster, namespace, tmp_path
):
    saver = create_saver()
    run_turn(create_chat(saver), "a")
    config = put_values(saver, next(saver.list(CONFIG)).config, {"note": "direct"})
    for task_id in string.ascii_lowercase:
        saver.put_writes(config, [("answer", "first"), ("note", "first")], task_id)
        create_saver().put_writes(config, [("answer", "second")], task_id)
    for command, name in [("export", namespace), ("import", f"{namespace}-copy")]:
        run_command(
            command, tmp_path / "out", "--namespace", name, "--endpoints", cluster.endpoints
        )
    copy = create_saver(namespace=f"{namespace}-copy")
    assert [write[2] for write in copy.get_tuple(config).pending_writes] == ["first"] * 52
    assert copy.get_tuple(CONFIG).config == config


@pytest.mark.parametrize("offsets", [(0, 0, -120, 0), (0, 120, 0, 0), (0, -60, -120, -180)])
def test_replay_keeps_the_memory_of_a_subgraph_under_clock_skew(create_saver, offsets):
    class MemoryState(TypedDict):
        messages: Annotated[list, add_messages]
        memory: str

    def remember_question(state):
        memory = state.get("memory", "") + state["messages"][-1].content
        return {"memory": memory, "messages": [AIMessage(memory)]}

    builder = StateGraph(MemoryState).add_node("node", remember_question).add_edge(START, "node")
    graph = create_chat(create_saver(), "plain", builder.compile(checkpointer=True))
    for text, offset_seconds in zip("abc", offsets, strict=False):
        with shift_clock(offset_seconds):
            run_turn(graph, text)
    with shift_clock(offsets[-1]):
        graph.invoke(
            None, next(s.config for s in graph.get_state_history(CONFIG) if s.next == ("node0",))
        )
    assert run_turn(graph, "d")["messages"][-1].content == "ABCD"


@pytest.mark.parametrize("evicts_reads", [False, True])
def test_update_is_the_latest_after_a_cache_eviction(create_saver, monkeypatch, evicts_reads):
    if evicts_reads:
        monkeypatch.setattr("tiermem.langgraph._writers._MAX_ENTRY_COUNT", 1)
    saver = create_saver(cache_bytes=0)
    graph, put = create_chat(saver), saver.put
    with shift_clock(120):
        for thread_id in ("thread", "other"):
            run_turn(graph, "a", thread_id=thread_id)

    def evict_and_put(*arguments):
        saver.get_tuple(create_config("other"))
        return put(*arguments)

    with mock.patch.object(saver, "put", evict_and_put):
        graph.update_state(CONFIG, {"messages": [HumanMessage("b")]})
    assert read_questions(graph) == "ab"


@pytest.mark.parametrize("kind", ["plain", "delta", "snapshots", "transcript"])
@pytest.mark.parametrize("seed", range(2))
def test_random_turns_forks_and_deletions_under_clock_skew(create_saver, kind, seed):
    """The model is the list of the remaining runs, each with its last checkpoint and its texts."""
    generator, runs = random.Random(seed), []
    graphs = [create_chat(create_saver(cache_bytes=size), kind) for size in (0, 1 << 30)]
    for text in string.ascii_lowercase:
        graph = generator.choice(graphs)
        _, config, texts = runs[-1] if runs else ("", None, "")
        if is_fork := runs and generator.random() < 0.3:
            _, config, texts = generator.choice(runs)
        durability = generator.choice(["sync", "async", "exit"])
        with shift_clock(generator.choice([-600, -60, 0, 60])):
            values = run_turn(graph, text, config if is_fork else None, durability=durability)
        assert join_texts(values) == texts + text + text.upper()
        runs.append((text, graph.get_state(CONFIG).config, join_texts(values)))
        saver, action = generator.choice(graphs).checkpointer, generator.random()
        if action < 0.4:
            index = generator.choice([-1, generator.randrange(len(runs))])
            saver.delete_for_runs([runs.pop(index)[0]])
        elif action < 0.5 and kind in ("plain", "transcript"):
            saver.prune(["thread"])
            del runs[:-1]
        graph = generator.choice(graphs)
        assert join_texts(graph.get_state(CONFIG).values) == (runs[-1][2] if runs else "")
        finals = {config["configurable"]["checkpoint_id"] for _, config, _ in runs}
        history = graph.get_state_history(create_config())
        states = [s for s in history if s.config["configurable"]["checkpoint_id"] in finals]
        assert [join_texts(state.values) for state in states] == [run[2] for run in runs[::-1]]


def test_many_concurrent_runs_and_subgraphs_finish_and_leave_no_state(create_saver):
    saver = create_saver()
    builder = StateGraph(create_chat(None).builder.state_schema).add_node("sub", create_chat(None))
    graph = builder.add_conditional_edges(START, lambda s: [Send("sub", s)] * 8).compile(saver)
    with ThreadPoolExecutor(8) as executor:
        results = list(executor.map(lambda text: join_texts(run_turn(graph, text)), "abcdefgh"))
    assert join_texts(graph.get_state(CONFIG).values) in results
    gc.collect()
    assert (len(saver._writers._runs), len(saver._writers._run_writers)) == (0, 0)


@pytest.mark.parametrize("continued", ["thread", "copy"])
@pytest.mark.parametrize("answers_both", [False, True])
def test_copy_adds_no_pending_write_to_a_delta_history(create_saver, continued, answers_both):
    def ask_user(state):
        is_asked = state["messages"][-1].content == "a"
        return {"messages": [HumanMessage(interrupt("?"))]} if is_asked else {}

    saver, builder = create_saver(), StateGraph(create_chat(None, "delta").builder.state_schema)
    for name in ("left", "right"):
        builder.add_node(name, ask_user).add_edge(START, name)
    graph = builder.compile(saver)
    first, second = (pending.id for pending in run_turn(graph, "a")["__interrupt__"])
    saver.copy_thread("thread", "copy")
    if answers_both:
        graph.invoke(Command(resume={first: "b", second: "c"}), create_config(continued))
    else:
        run_turn(graph, "b", thread_id=continued)
    (other,) = {"thread", "copy"} - {continued}
    graph.invoke(Command(resume={first: "x"}), create_config(other))
    expected = read_questions(graph, "copy")
    with pytest.raises(ConflictError, match="unchanged copy"):
        saver.copy_thread("thread", "copy")
    assert read_questions(graph, "copy") == expected


def test_turn_of_a_copy_follows_the_checkpoints_of_its_subgraph(create_saver):
    saver, inner = (
        create_saver(),
        create_chat(True, "plain", lambda _: interrupt(1) and None, lambda _: interrupt(2)),
    )
    graph = create_chat(saver, "plain", inner)
    run_turn(graph, "a")
    with shift_clock(600):
        graph.invoke(Command(resume="yes"), CONFIG)
    saver.copy_thread("thread", "copy")
    for thread_id in ("thread", "copy"):
        config = {"configurable": {"thread_id": thread_id, "checkpoint_ns": "node0"}}
        expected = saver.get_tuple(config).config
        run_turn(graph, "b", thread_id=thread_id)
        before = saver.get_tuple(create_config(thread_id)).config
        # A replay of the turn continues the subgraph from this checkpoint.
        assert next(saver.list(config, before=before, limit=1)).config == expected


def select_notes(config):
    return {"configurable": config["configurable"] | {"thread_id": "notes", "checkpoint_ns": ""}}


@pytest.mark.parametrize("streams_subgraphs", [False, True])
def test_node_resets_another_thread_with_its_own_config(create_saver, streams_subgraphs):
    saver = create_saver()
    notes = create_chat(saver, "plain", create_chat(True))
    run_turn(notes, "a", thread_id="notes")

    def reset_notes(_, config):
        for text in "bcde":
            notes.get_state(target := select_notes(config))
            saver.delete_thread("notes")
            if text != "c":
                notes.update_state(target, {"messages": [HumanMessage(text)]}, as_node="node1")
            else:
                run_turn(notes, text, target)
            assert join_texts(notes.get_state(target).values).rstrip(text.upper()) == text

    graph = create_chat(saver, "plain", reset_notes)
    list(graph.stream({"messages": ["x"]}, CONFIG, subgraphs=streams_subgraphs))
    assert read_questions(notes, "notes") == "e"


@pytest.mark.parametrize("streams_subgraphs", [False, True])
def test_nested_run_on_another_thread_does_not_restore_it(create_saver, streams_subgraphs):
    saver = create_saver()

    def run_nested(state, config):
        def delete_notes(_):
            saver.delete_thread("notes")
            saver.get_tuple(select_notes(config))

        notes = create_chat(saver, "plain", delete_notes, create_chat(None))
        notes.invoke(state, select_notes(config), durability="sync")

    graph = create_chat(saver, "plain", run_nested)
    with pytest.raises(ConflictError, match="'notes' was deleted"):
        list(graph.stream({"messages": ["x"]}, CONFIG, subgraphs=streams_subgraphs))
    assert list(saver.list({"configurable": {"thread_id": "notes"}})) == []


@pytest.mark.parametrize("as_node", ["__copy__", "__input__"])
def test_update_is_the_latest_after_many_concurrent_reads(create_saver, monkeypatch, as_node):
    monkeypatch.setattr("tiermem.langgraph._writers._MAX_ENTRY_COUNT", 3)
    saver = create_saver()
    graph, put = create_chat(saver), saver.put
    with shift_clock(120):
        for thread_id in ("thread", "other"):
            run_turn(graph, "a", thread_id=thread_id)

    def evict_and_put(*arguments):
        run_in_thread(saver.get_tuple, create_config("other"))
        return put(*arguments)

    with mock.patch.object(saver, "put", evict_and_put):
        values = {"messages": ["b"]} if as_node == "__input__" else None
        config = graph.update_state(CONFIG, values, as_node=as_node)
    assert saver.get_tuple(CONFIG).config == config


@pytest.mark.parametrize("case", ["dead worker", "live worker", "late response"])
def test_prune_between_a_write_and_its_checkpoint(create_saver, client, namespace, case):
    saver, is_written, is_stored = create_saver(), threading.Event(), threading.Event()
    put, commit = saver.put, _group.commit
    put_writes = saver.put_writes

    def delay_response(group, puts=None, **options):
        result = yield from commit(group, puts, **options)
        is_write = any(n[0] == "w" and b"private" in p.data for n, p in (puts or {}).items())
        if case == "late response" and is_write:
            is_written.set()
            assert is_stored.wait(60)
        return result

    def put_writes_and_signal(config, writes, *arguments, **options):
        put_writes(config, writes, *arguments, **options)
        if "private" in repr(writes):
            is_written.set()

    def prune_and_put(config, checkpoint, metadata, versions):
        if metadata["step"] != 0:
            return put(config, checkpoint, metadata, versions)
        try:
            assert is_written.wait(60)
            create_saver().prune(["thread"])
            assert b"private" not in read_stored_bytes(client, namespace)
            if case == "dead worker":
                raise OutcomeUnknownError("injected")
            return put(config, checkpoint, metadata, versions)
        finally:
            is_stored.set()

    graph = create_chat(saver, "delta", lambda _: interrupt("private"))
    with (
        mock.patch.multiple(saver, put=prune_and_put, put_writes=put_writes_and_signal),
        mock.patch.object(_group, "commit", delay_response),
        pytest.raises(OutcomeUnknownError) if case == "dead worker" else nullcontext(),
    ):
        run_turn(graph, "a")
    expected = [] if case == "dead worker" else ["private"]
    assert [pending.value for pending in graph.get_state(CONFIG).interrupts] == expected
    saver.delete_for_runs(["a"])
    assert read_stored_bytes(client, namespace) == b""
