"""Graphs whose state grows in different ways, for benchmarks and tests."""

import operator
from collections.abc import Callable
from typing import Annotated, Any, NamedTuple, TypedDict

from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Send
from scripted_agent import create_agent, create_input, generate_text


class NoteState(TypedDict):
    notes: Annotated[dict[str, Any], operator.or_]


class Shape(NamedTuple):
    """A graph for a checkpointer, and its input for a turn index."""

    create_graph: Callable[[Any], Any]
    create_input: Callable[[int], dict[str, Any]]


def compile_node(state_type: type, node: Any, saver: Any) -> Any:
    return StateGraph(state_type).add_node("node", node).add_edge(START, "node").compile(saver)


def create_subgraph_agent(saver: Any) -> Any:
    return compile_node(MessagesState, create_agent(None), saver)


def create_fan_out(saver: Any) -> Any:
    """Send the whole state to two tasks, as prebuilt agents do for tool calls."""

    def run_task(task: dict[str, Any]) -> dict[str, Any]:
        seed = f"{task['name']} {len(task['state']['messages'])}"
        return {"messages": [("ai", generate_text(seed, 1500))]}

    def send_tasks(state: MessagesState) -> list[Send]:
        return [Send("task", {"name": name, "state": state}) for name in "ab"]

    builder = StateGraph(MessagesState).add_node("task", run_task)
    return builder.add_conditional_edges(START, send_tasks).compile(saver)


def create_note(turn_index: int) -> dict[str, Any]:
    return {"notes": {f"note {turn_index}": generate_text(str(turn_index), 2000)}}


def create_note_and_edit(turn_index: int) -> dict[str, Any]:
    edited = {f"note {turn_index * 7919 % 101 % (turn_index + 1)}": f"{turn_index:2000}"}
    return {"notes": edited | create_note(turn_index)["notes"]}


def file_note(state: NoteState) -> dict[str, Any]:
    """Grow a list and a dict inside the dict."""
    notes = state["notes"]
    files = {"by name": notes.get("files", {}).get("by name", {}) | notes["new"]}
    return {"notes": {"events": [*notes.get("events", []), notes["new"]], "files": files}}


SHAPES = {
    "agent": Shape(create_agent, create_input),
    "subgraph": Shape(create_subgraph_agent, create_input),
    "nested subgraph": Shape(
        lambda saver: compile_node(MessagesState, create_subgraph_agent(None), saver), create_input
    ),
    "send": Shape(create_fan_out, create_input),
    "dict": Shape(lambda saver: compile_node(NoteState, lambda _: {}, saver), create_note),
    "edited dict": Shape(
        lambda saver: compile_node(NoteState, lambda _: {}, saver), create_note_and_edit
    ),
    "nested dict": Shape(
        lambda saver: compile_node(NoteState, file_note, saver),
        lambda turn_index: {"notes": {"new": create_note(turn_index)["notes"]}},
    ),
}
