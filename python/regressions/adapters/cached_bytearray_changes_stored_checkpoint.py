"""Promises F1 and B1: a stored checkpoint never changes.

Trigger: a list in the state has a `bytearray`. The caller changes the returned one in place after
the run, while the same saver goes on appending to the list.

Expected: the first checkpoint keeps its value, for this saver and for a new one.
`--control` changes a copy of the `bytearray`.
"""

import operator
from typing import Annotated, Any, TypedDict

from _graphs import create_config, create_saver
from _scenario import compare_results, run_scenario
from langgraph.graph import START, StateGraph

from harness import Cluster
from harness.script import IS_CONTROL

CONFIG = create_config("thread")


class State(TypedDict):
    frames: Annotated[list, operator.add]


def check_checkpoint(cluster: Cluster) -> bool:
    def build_graph() -> Any:
        builder = StateGraph(State).add_node("idle", lambda state: {}).add_edge(START, "idle")
        return builder.compile(checkpointer=create_saver(cluster.endpoints))

    graph, buffer = build_graph(), bytearray(b"frame 00")
    graph.invoke({"frames": [buffer]}, CONFIG, durability="sync")
    first_config = graph.get_state(CONFIG).config
    for number in range(1, 70):
        buffer = buffer.copy() if IS_CONTROL else buffer
        buffer[-2:] = b"%02d" % number
        graph.invoke({"frames": [buffer]}, CONFIG, durability="sync")
    frames = [bytes(g.get_state(first_config).values["frames"][0]) for g in (graph, build_graph())]
    return compare_results(
        "first checkpoint for [this saver, a new saver]", [b"frame 00"] * 2, frames
    )


run_scenario(check_checkpoint)
