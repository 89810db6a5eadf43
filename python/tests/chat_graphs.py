"""Small chat graphs. A turn has a one-letter question, which is also its run ID."""

from typing import Annotated, TypedDict

from langchain_core.messages import AIMessage, HumanMessage
from langgraph.channels.delta import DeltaChannel
from langgraph.channels.transcript import TranscriptChannel
from langgraph.graph import START, StateGraph, add_messages

CONFIG = {"configurable": {"thread_id": "thread"}}


def append_batches(current, batches):
    return [*(current or []), *(item for batch in batches for item in batch)]


def create_state_type(kind):
    channel = {
        "plain": add_messages,
        "delta": DeltaChannel(append_batches),
        "snapshots": DeltaChannel(append_batches, snapshot_frequency=3),
        "transcript": TranscriptChannel(list),
    }[kind]
    return TypedDict("State", {"messages": Annotated[list, channel]})


def answer_question(state):
    text = state["messages"][-1].content.upper()
    return {"messages": [AIMessage(text, id=f"{text}-{len(state['messages'])}")]}


def create_chat(saver, kind="plain", *nodes):
    """Return a graph that runs `nodes`, and then answers."""
    named = [(f"node{index}", node) for index, node in enumerate([*nodes, answer_question])]
    builder = StateGraph(create_state_type(kind)).add_sequence(named)
    return builder.add_edge(START, "node0").compile(saver)


def run_turn(graph, text, config=None, *, thread_id="thread", **options):
    config = (config or {"configurable": {"thread_id": thread_id}}) | {"metadata": {"run_id": text}}
    return graph.invoke({"messages": [HumanMessage(text, id=text)]}, config, **options)


def join_texts(values):
    return "".join(message.content for message in values.get("messages", []))


def read_questions(graph, thread_id="thread"):
    values = graph.get_state({"configurable": {"thread_id": thread_id}}).values
    return "".join(filter(str.islower, join_texts(values)))
