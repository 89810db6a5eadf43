"""Runs one turn in a separate process, whose clock `faketime` can shift."""

import json
import os
import subprocess
import sys
from typing import Annotated, Any, TypedDict

from _graphs import PlainState, build_chat_graph, create_input, create_saver
from langchain_core.messages import AIMessage
from langgraph.graph import START, StateGraph, add_messages


class MemoryState(TypedDict):
    messages: Annotated[list, add_messages]
    memory: list


def build_memory_graph(saver: Any) -> Any:
    """Return a graph whose subgraph remembers each user message, and answers with all of them."""

    def remember_message(state: MemoryState) -> dict:
        memory = [*state.get("memory", []), state["messages"][-1].content]
        return {"memory": memory, "messages": [AIMessage(" ".join(memory))]}

    subgraph = (
        StateGraph(MemoryState).add_node("remember", remember_message).add_edge(START, "remember")
    )
    builder = StateGraph(PlainState).add_node("expert", subgraph.compile(checkpointer=True))
    return builder.add_edge(START, "expert").compile(checkpointer=saver)


def run_turns(
    endpoints: str, clock_offset_s: int, graph_name: str, turns: list[tuple[str, dict]]
) -> None:
    """Invoke the graph with each text and config of `turns`."""
    command = ["faketime", "-f", f"{clock_offset_s:+}s", sys.executable, __file__]
    environment = {**os.environ, "FAKETIME_DONT_FAKE_MONOTONIC": "1", "DONT_FAKE_MONOTONIC": "1"}
    subprocess.run(
        [*command, endpoints, graph_name, json.dumps(turns)],
        env=environment,
        check=True,
        timeout=120,
    )


if __name__ == "__main__":
    saver = create_saver(sys.argv[1])
    graph = (
        build_memory_graph(saver)
        if sys.argv[2] == "memory"
        else build_chat_graph(PlainState, saver)
    )
    for text, config in json.loads(sys.argv[3]):
        graph.invoke(create_input(text), config)
