"""Real LangGraph graphs on `TiermemSaver`."""

import asyncio
import operator
import os
import signal
from typing import Annotated, Any, TypedDict

import pytest
from cluster import run_cluster
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command, interrupt
from scripted_agent import (
    MESSAGES_PER_TURN,
    DeltaState,
    create_agent,
    create_config,
    create_input,
    summarize_messages,
)

from tiermem import AsyncClient, Client, _group
from tiermem.langgraph import TiermemSaver

CONFIG = create_config("thread")


def test_agent_resumes_from_the_archive_after_two_nodes_are_killed() -> None:
    with run_cluster() as cluster:
        client = Client(cluster.endpoints, timeout=60)
        agent = create_agent(TiermemSaver(client))
        for turn_index in range(200):
            state = agent.invoke(create_input(turn_index), CONFIG)
        assert len(state["messages"]) == 200 * MESSAGES_PER_TURN
        before = agent.get_state(CONFIG)
        group = client.group("langgraph", "thread")
        group.move("archive")
        stat = group.stat()
        assert stat.tier == "archive"
        assert stat.logical_bytes < 200 * 15_000
        for pid in cluster.node_pids[:2]:
            os.kill(pid, signal.SIGKILL)

        resumed = create_agent(TiermemSaver(AsyncClient(cluster.endpoints, timeout=60)))
        assert resumed.get_state(CONFIG) == before
        assert before.values == state
        actual = asyncio.run(resumed.ainvoke(create_input(200), CONFIG))
        history = {"messages": state["messages"] + create_input(200)["messages"]}
        expected = create_agent(InMemorySaver()).invoke(history, CONFIG)
        assert summarize_messages(actual) == summarize_messages(expected)
        assert agent.get_state(CONFIG).values == actual


@pytest.mark.parametrize("state_type", [MessagesState, DeltaState])
@pytest.mark.parametrize("durability", ["async", "exit"])
def test_80_messages_survive_prune_copy_and_deletion_of_runs(
    client: Client, namespace: str, state_type: type, durability: Any
) -> None:
    saver = TiermemSaver(client, namespace=namespace)
    agent = create_agent(saver, state_type)
    for turn_index in range(20):
        config: Any = {**CONFIG, "metadata": {"run_id": f"run-{turn_index}"}}
        state = agent.invoke(create_input(turn_index), config, durability=durability)
    expected = summarize_messages(state)
    assert len(expected) == 80
    old_count = len(list(saver.list(CONFIG)))
    saver.copy_thread("thread", "copy")
    saver.prune(["thread"])
    assert len(list(saver.list(CONFIG))) < old_count / 2
    saver.delete_for_runs([f"run-{index}" for index in range(19)])
    for config in [CONFIG, create_config("copy")]:
        assert len(list(saver.list(config))) < old_count / 2
        assert summarize_messages(agent.get_state(config).values) == expected
        assert summarize_messages(agent.invoke(create_input(20), config))[:80] == expected


def test_delta_history_takes_one_read(
    client: Client, namespace: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    reference = create_agent(InMemorySaver(), DeltaState)
    agent = create_agent(TiermemSaver(client, namespace=namespace), DeltaState)
    for turn_index in range(12):
        expected = reference.invoke(create_input(turn_index), CONFIG)
        state = agent.invoke(create_input(turn_index), CONFIG)
    assert summarize_messages(state) == summarize_messages(expected)
    reads: list[Any] = []
    read = _group.read
    monkeypatch.setattr(_group, "read", lambda *a, **k: reads.append(a) or read(*a, **k))
    for saver in [agent.checkpointer, TiermemSaver(client, namespace=namespace)]:
        reads.clear()
        history = saver.get_delta_channel_history(config=CONFIG, channels=["messages"])["messages"]
        assert len(history["seed"].value) + len(history["writes"]) == 48
        assert len(reads) == 1


class StepState(TypedDict):
    steps: Annotated[list[str], operator.add]


def test_interrupt_in_a_subgraph_and_time_travel(client: Client, namespace: str) -> None:
    def create_graph() -> Any:
        child = StateGraph(StepState).add_node("ask", lambda _: {"steps": [interrupt("which?")]})
        graph = StateGraph(StepState).add_node("child", child.add_edge(START, "ask").compile())
        saver = TiermemSaver(client, namespace=namespace)
        return graph.add_edge(START, "child").compile(checkpointer=saver)

    assert create_graph().invoke({"steps": []}, CONFIG)["__interrupt__"][0].value == "which?"
    interrupted = create_graph().get_state(CONFIG).config
    assert create_graph().invoke(Command(resume="first"), CONFIG) == {"steps": ["first"]}
    finished = create_graph().get_state(CONFIG).config
    fork = create_graph().update_state(interrupted, {"steps": ["second"]}, as_node="child")
    assert create_graph().get_state(fork).values == {"steps": ["second"]}
    assert create_graph().get_state(finished).values == {"steps": ["first"]}
