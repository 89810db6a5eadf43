"""A repeated `copy_thread` after the source, the target or both have continued."""

from contextlib import nullcontext, suppress

import pytest
from chat_graphs import create_chat, create_state_type, read_questions, run_turn
from langchain_core.messages import HumanMessage
from langgraph.checkpoint.serde.encrypted import EncryptedSerializer
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from test_langgraph_runs import create_saver
from test_langgraph_saver import RandomizedCipher, create_config

from tiermem import ConflictError
from tiermem.langgraph._layout import FENCE

__all__ = ["create_saver"]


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
    target, has_diverged = client.group(namespace, "copy"), len(continued) == 2
    version = target.stat().version
    for _ in range(2):
        with pytest.raises(ConflictError, match="other lacks") if has_diverged else nullcontext():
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
    with pytest.raises(ConflictError, match="other lacks"):
        saver.copy_thread("thread", "copy")
    assert client.group(namespace, "copy").stat().version == version
    assert read_questions(graph, "copy") == "ab"


@pytest.mark.parametrize("has_fence", [False, True])
@pytest.mark.parametrize("pruned", [["thread"], ["thread", "copy"]], ids="+".join)
@pytest.mark.parametrize("durability", ["sync", "exit"])
def test_periodic_copy_of_a_pruned_source_updates_the_target(
    create_saver, client, namespace, durability, pruned, has_fence
):
    graph, expected = create_chat(saver := create_saver()), ""
    for questions in ("ab", "cd", "ef"):
        for question in questions:
            run_turn(graph, question, durability=durability)
        saver.prune(pruned)
        saver.copy_thread("thread", "copy")
        saver.copy_thread("copy", "second")
        if not has_fence:  # A copy of format 2 has none.
            client.group(namespace, "copy").commit(deletes=[FENCE])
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
    with pytest.raises(ConflictError, match="other lacks"):
        saver.copy_thread("thread", "copy")
    graph.invoke(Command(resume="c"), create_config("copy"))
    assert read_questions(graph, "copy") == "abc"


@pytest.mark.xfail(reason="ADAPTER-121", raises=AssertionError, strict=True)
def test_copy_of_a_pruned_source_hides_no_turn_of_a_target_without_copy_state(
    create_saver, client, namespace
):
    run_turn(graph := create_chat(saver := create_saver()), "a")
    saver.copy_thread("thread", "copy")
    run_turn(graph, "b", thread_id="copy")
    client.group(namespace, "copy").commit(deletes=[FENCE])  # A thread of format 2 has none.
    run_turn(graph, "c")
    saver.prune(["thread"])
    with suppress(ConflictError):
        saver.copy_thread("thread", "copy")
    assert read_questions(graph, "copy") == "ab"
