"""A repeated `copy_thread` after the source, the target or both have continued."""

import itertools
import random
from contextlib import nullcontext
from datetime import timedelta
from unittest import mock

import pytest
from chat_graphs import create_chat, create_state_type, join_texts, read_questions, run_turn
from langchain_core.messages import HumanMessage
from langgraph.checkpoint.serde.encrypted import EncryptedSerializer
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from test_langgraph_recovery import read_objects, restore_objects
from test_langgraph_runs import create_saver, read_stored_bytes
from test_langgraph_saver import RandomizedCipher, create_config

from tiermem import ConflictError, NotFoundError, OutcomeUnknownError, Put, UnavailableError, _group
from tiermem.langgraph import _maintenance
from tiermem.langgraph._fence import Fence
from tiermem.langgraph._layout import FENCE

__all__ = ["create_saver"]

KINDS = ["plain", "delta", "snapshots", "transcript"]


def read_history(graph, thread_id):
    return {
        state.config["configurable"]["checkpoint_id"]: join_texts(state.values)
        for state in graph.get_state_history(create_config(thread_id))
    }


@pytest.mark.parametrize("has_run_ids", [False, True])
@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize("shared_answers", ["", "b", "bcdefghi"])
@pytest.mark.parametrize("continued", [["thread"], ["copy"], ["thread", "copy"]], ids="+".join)
def test_repeated_copy_shows_the_interrupt_that_a_resume_answers(
    create_saver, client, namespace, continued, shared_answers, is_nested, has_run_ids
):
    def ask_questions(_):
        return {"messages": [HumanMessage("".join(map(interrupt, range(len(shared_answers) + 2))))]}

    def resume_run(thread_id, text):
        metadata = {"run_id": text} if has_run_ids else {}
        graph.invoke(Command(resume=text), create_config(thread_id) | {"metadata": metadata})

    saver = create_saver(serde=EncryptedSerializer(RandomizedCipher()))
    node = create_chat(None, "plain", ask_questions) if is_nested else ask_questions
    run_turn(graph := create_chat(saver, "plain", node), "a")
    for text in shared_answers:
        resume_run("thread", text)
    saver.copy_thread("thread", "copy")
    for thread_id in continued:
        resume_run(thread_id, thread_id)
    target, has_diverged = client.group(namespace, "copy"), "copy" in continued
    version = target.stat().version
    for _ in range(2):
        with (
            pytest.raises(ConflictError, match="unchanged copy") if has_diverged else nullcontext()
        ):
            saver.copy_thread("thread", "copy")
    assert not has_diverged or target.stat().version == version
    (pending,) = graph.get_state(create_config("copy")).interrupts
    assert pending.value == len(shared_answers) + 1
    resume_run("copy", "z")
    assert read_questions(graph, "copy") == f"a{shared_answers}{continued[-1]}z"


@pytest.mark.parametrize("pruned", [[], ["thread"], ["copy"], ["thread", "copy"]], ids="+".join)
@pytest.mark.parametrize("durability", ["sync", "exit"])
def test_repeated_copy_hides_no_turn_of_the_target(
    create_saver, client, namespace, durability, pruned
):
    graph = create_chat(saver := create_saver())
    run_turn(graph, "a")
    saver.copy_thread("thread", "copy")
    run_turn(graph, "b", thread_id="copy", durability=durability)
    run_turn(graph, "c", durability=durability)
    saver.prune(pruned)
    version = client.group(namespace, "copy").stat().version
    with pytest.raises(ConflictError, match="unchanged copy"):
        saver.copy_thread("thread", "copy")
    assert client.group(namespace, "copy").stat().version == version
    assert read_questions(graph, "copy") == "ab"


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("pruned", [["thread"], ["thread", "copy"]], ids="+".join)
@pytest.mark.parametrize("durability", ["sync", "exit"])
def test_periodic_copy_of_a_pruned_source_updates_the_target(
    create_saver, durability, pruned, kind
):
    graph, expected = create_chat(saver := create_saver(), kind), ""
    for questions in ("ab", "cd", "ef"):
        for question in questions:
            run_turn(graph, question, durability=durability)
        saver.prune(pruned)
        saver.copy_thread("thread", "copy")
        saver.copy_thread("copy", "second")
        expected += questions
        assert read_questions(graph, "copy") == read_questions(graph, "second") == expected


def test_copy_of_a_pruned_source_hides_no_answer_of_the_target(create_saver):
    def ask_questions(_):
        return {"messages": [HumanMessage(interrupt(0) + interrupt(1))]}

    # With one node, the interrupted checkpoint is the parent of the one that the prune keeps.
    builder = StateGraph(create_state_type("plain")).add_node("ask", ask_questions)
    run_turn(graph := builder.add_edge(START, "ask").compile(saver := create_saver()), "a")
    saver.copy_thread("thread", "copy")
    for thread_id, answer in [("copy", "b"), ("thread", "x"), ("thread", "y")]:
        graph.invoke(Command(resume=answer), create_config(thread_id))
    saver.prune(["thread"])
    with pytest.raises(ConflictError, match="unchanged copy"):
        saver.copy_thread("thread", "copy")
    graph.invoke(Command(resume="c"), create_config("copy"))
    assert read_questions(graph, "copy") == "abc"


def test_copy_of_a_pruned_source_hides_no_turn_of_a_target_without_copy_state(
    create_saver, client, namespace
):
    run_turn(graph := create_chat(saver := create_saver()), "a")
    saver.copy_thread("thread", "copy")
    run_turn(graph, "b", thread_id="copy")
    client.group(namespace, "copy").commit(deletes=[FENCE])  # A thread of format 2 has none.
    run_turn(graph, "c")
    saver.prune(["thread"])
    with pytest.raises(ConflictError, match="unchanged copy"):
        saver.copy_thread("thread", "copy")
    assert read_questions(graph, "copy") == "ab"


@pytest.mark.parametrize("origin", ["other thread", "other incarnation", "earlier release"])
def test_unchanged_copy_of_an_unproven_source_is_refused(create_saver, client, namespace, origin):
    graph, target = create_chat(saver := create_saver()), client.group(namespace, "copy")
    first_id = "other" if origin == "other thread" else "thread"
    run_turn(graph, "a", thread_id=first_id)
    saver.copy_thread(first_id, "copy")
    if origin == "earlier release":
        metadata = target.read([FENCE]).objects[FENCE].metadata | {"copy": "unchanged"}
        target.commit({FENCE: Put(b"", metadata=metadata)})
    else:
        saver.delete_thread("thread")
    run_turn(graph, "b")
    with pytest.raises(ConflictError, match="overwrite=True"):
        saver.copy_thread("thread", "copy")
    assert read_questions(graph, "copy") == "a"


@pytest.mark.parametrize("kind", KINDS)
def test_draft_replaces_its_original_only_with_overwrite(create_saver, client, namespace, kind):
    run_turn(graph := create_chat(saver := create_saver(), kind), "a")
    client.group(namespace, "thread").set_ttl(timedelta(days=1))
    saver.copy_thread("thread", "draft")
    run_turn(graph, "b", thread_id="draft")
    saver.prune(["draft"])
    with pytest.raises(ConflictError, match="overwrite=True"):
        saver.copy_thread("draft", "thread")
    run_turn(graph, "secret")
    create_saver().copy_thread("draft", "thread", overwrite=True)
    assert read_history(graph, "thread") == read_history(graph, "draft")
    assert b"secret" not in read_stored_bytes(client, namespace)
    assert client.group(namespace, "thread").get_overrides().ttl == timedelta(days=1)
    run_turn(graph, "c")
    assert read_questions(graph) == "abc"


def test_overwrite_from_an_absent_source_deletes_nothing(create_saver):
    run_turn(graph := create_chat(saver := create_saver()), "a")
    with pytest.raises(NotFoundError, match="absent"):
        saver.copy_thread("absent", "thread", overwrite=True)
    assert read_questions(graph) == "a"


def test_overwrite_stops_a_run_of_the_target(create_saver):
    run_turn(graph := create_chat(saver := create_saver()), "a", thread_id="source")

    def overwrite_thread(_):
        saver.copy_thread("source", "thread", overwrite=True)

    with pytest.raises(ConflictError, match="deleted during this run"):
        run_turn(create_chat(create_saver(), "plain", overwrite_thread), "b", durability="sync")
    assert read_history(graph, "thread") == read_history(graph, "source")


def test_delayed_copy_does_not_revert_a_later_one(create_saver):
    run_turn(graph := create_chat(saver := create_saver()), "a")
    commit = _group.commit

    def copy_and_commit(*arguments, **options):
        patch.stop()
        run_turn(graph, "b")
        saver.copy_thread("thread", "copy")
        return commit(*arguments, **options)

    (patch := mock.patch.object(_group, "commit", copy_and_commit)).start()
    saver.copy_thread("thread", "copy")
    assert read_questions(graph, "copy") == "ab"


@pytest.mark.parametrize("overwrite", [False, True])
@pytest.mark.parametrize("kind", KINDS)
def test_interrupted_update_of_a_copy_has_only_correct_states(
    create_saver, monkeypatch, kind, overwrite
):
    monkeypatch.setattr(_maintenance, "MAX_COUNT", 3)
    graph, commit = create_chat(saver := create_saver(), kind), _group.commit
    for commit_count in itertools.count(1):
        source_id, target_id = str(commit_count), f"copy{commit_count}"
        run_turn(graph, "a", thread_id=source_id)
        saver.copy_thread(source_id, target_id)
        run_turn(graph, "b", thread_id=source_id)
        expected = read_history(graph, source_id)
        effects = [mock.DEFAULT] * commit_count + [UnavailableError("injected")]
        with mock.patch.object(_group, "commit", wraps=commit, side_effect=effects):
            try:
                saver.copy_thread(source_id, target_id, overwrite=overwrite)
                break
            except OutcomeUnknownError:
                pass
        for function, *arguments in [
            (read_history, graph, target_id),
            (read_questions, graph, target_id),
            (run_turn, graph, "c", create_config(target_id)),
            (
                lambda thread_id: list(saver.list({"configurable": {"thread_id": thread_id}})),
                target_id,
            ),
            (saver.copy_thread, target_id, "second copy"),
        ]:
            with pytest.raises(ConflictError, match="was interrupted"):
                function(*arguments)
        # A worker of an earlier release does not check the fence, and reads the partial copy.
        with mock.patch.object(Fence, "check_complete"):
            assert read_history(graph, target_id).items() <= expected.items()
        saver.copy_thread(source_id, target_id)
        assert read_history(graph, target_id) == expected
    assert commit_count > 4


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("kind", KINDS)
def test_repeated_copy_keeps_every_checkpoint_of_the_target(create_saver, kind, seed):
    """Only a branch that the source has pruned causes a refusal."""
    graph, generator = create_chat(saver := create_saver(), kind), random.Random(seed)
    expected, has_fork = {}, False
    for text in "abcdefghijkl":
        config = None
        ends = [s for s in graph.get_state_history(create_config()) if not s.next]
        if ends and generator.random() < 0.2:
            config, has_fork = generator.choice(ends).config, True
        run_turn(graph, text, config, durability=generator.choice(["sync", "exit"]))
        if generator.random() < 0.4:
            saver.prune(["thread"])
        try:
            saver.copy_thread("thread", "copy")
        except ConflictError:
            assert has_fork
            assert read_history(graph, "copy") == expected
            saver.copy_thread("thread", "copy", overwrite=True)
            expected = {}
        expected |= read_history(graph, "thread")
        assert read_history(graph, "copy") == expected
        assert read_questions(graph, "copy") == read_questions(graph)


def test_repeated_copy_leaves_no_garbage(create_saver, client, namespace):
    graph = create_chat(saver := create_saver())
    for text in "abc":
        run_turn(graph, text)
        saver.copy_thread("thread", "updated")
    saver.copy_thread("thread", "created")
    updated, created = (client.group(namespace, name).stat() for name in ("updated", "created"))
    assert updated.logical_bytes == created.logical_bytes


@pytest.mark.parametrize(
    ("kind", "reason"), [("plain", "on a branch"), ("transcript", "different entries")]
)
def test_copy_of_a_restored_source_hides_no_turn(create_saver, client, namespace, kind, reason):
    run_turn(graph := create_chat(saver := create_saver(), kind), "a")
    objects = read_objects(source := client.group(namespace, "thread"))
    run_turn(graph, "b")
    saver.copy_thread("thread", "copy")
    restore_objects(source, objects)
    run_turn(graph, "c")
    if kind == "transcript":
        saver.prune(["thread"])
    with pytest.raises(ConflictError, match=reason):
        saver.copy_thread("thread", "copy")
    assert read_questions(graph, "copy") == "ab"


@pytest.mark.parametrize("target", ["absent", "continued copy", "earlier copy"])
def test_run_does_not_hide_a_copy_after_its_read(create_saver, target):
    def copy_source(state):
        copier.checkpointer.copy_thread("source", "thread")
        if target == "continued copy":
            run_turn(copier, "d")

    run_turn(copier := create_chat(create_saver()), "a", thread_id="source")
    if target == "earlier copy":
        copier.checkpointer.copy_thread("source", "thread")
    run_turn(copier, "b", thread_id="source")
    with pytest.raises(ConflictError, match="was copied"):
        run_turn(create_chat(create_saver(), "plain", copy_source), "c", durability="exit")
    assert read_questions(copier) == ("abd" if target == "continued copy" else "ab")


def test_first_update_does_not_hide_a_copy_after_its_read(create_saver):
    run_turn(copier := create_chat(create_saver()), "a", thread_id="source")
    graph = create_chat(saver := create_saver())
    get_tuple = saver.get_tuple

    def read_before_copy(config):
        saved = get_tuple(config)
        copier.checkpointer.copy_thread("source", "thread")
        return saved

    saver.get_tuple = read_before_copy
    with pytest.raises(ConflictError, match="was copied"):
        graph.update_state(create_config(), {"messages": [HumanMessage("b")]}, as_node="node0")
    assert read_questions(copier) == "a"
