"""Promise F1: a thread grows linearly, except with the types that frameworks.md lists.

Trigger: the growing list is inside an item of another list, or is a tuple or a deque.

Expected: twice the turns need less than 2.5 times the bytes. `--control` uses a plain list.
"""

from collections import deque
from typing import Any, TypedDict

from _graphs import create_config, create_saver
from _scenario import run_scenario
from langgraph.graph import START, StateGraph

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL

APPENDERS = {
    "list_in_list_item": lambda old, note: [{"notes": [*(old[0]["notes"] if old else []), note]}],
    "tuple": lambda old, note: (*old, note),
    "deque": lambda old, note: deque([*old, note]),
}
if IS_CONTROL:
    APPENDERS = {"list": lambda old, note: [*old, note]}


class State(TypedDict):
    turn: int
    value: Any


def check_growth(cluster: Cluster, shape: str) -> bool:
    def append_note(state: State) -> dict:
        return {"value": APPENDERS[shape](state.get("value", ()), f"{state['turn']:02000}")}

    builder = StateGraph(State).add_node("append", append_note).add_edge(START, "append")
    graph = builder.compile(checkpointer=create_saver(cluster.endpoints))
    group = tiermem.Client(cluster.endpoints).group("langgraph", shape)
    byte_counts = []
    for turn in range(1, 61):
        graph.invoke({"turn": turn}, create_config(shape))
        if turn % 30 == 0:
            (page,) = group.read(
                ranges=[tiermem.RangeRead("", limit=10_000, metadata_only=True)]
            ).ranges
            byte_counts.append(sum(stored.size for stored in page.objects))
    ratio = byte_counts[1] / byte_counts[0]
    print(
        f"{shape}: {byte_counts} bytes after 30 and 60 turns; expected ratio < 2.5, actual {ratio:.1f}"
    )
    return ratio < 2.5


run_scenario(lambda cluster: all(check_growth(cluster, shape) for shape in APPENDERS))
