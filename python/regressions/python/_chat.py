"""A LangGraph chat with a scripted model."""

from typing import Annotated, TypedDict

from langchain_core.messages import AIMessage, HumanMessage
from langgraph.graph import START, StateGraph, add_messages

import tiermem
from tiermem.langgraph import TiermemSaver


class State(TypedDict):
    messages: Annotated[list, add_messages]


def build_graph(endpoints):
    """Return a graph with its own client and cache, as in a separate worker."""

    def call_model(state):
        text = f"re:{state['messages'][-1].content}"
        return {"messages": [AIMessage(text, id=text)]}

    builder = StateGraph(State).add_node(call_model).add_edge(START, "call_model")
    return builder.compile(checkpointer=TiermemSaver(tiermem.Client(endpoints)))


def create_config(thread_id):
    return {"configurable": {"thread_id": thread_id}}


def send_message(graph, thread_id, text):
    graph.invoke({"messages": [HumanMessage(text, id=text)]}, create_config(thread_id))


def list_texts(graph, thread_id):
    values = graph.get_state(create_config(thread_id)).values
    return [message.content for message in values.get("messages", [])]
