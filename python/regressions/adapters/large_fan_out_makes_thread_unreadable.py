"""Promises F1 and B1: acknowledged checkpoints and pending writes can be read back.

Trigger: one step has 5,100 `Send` tasks. Each returns a list of 8 items, of which one also occurs
in a list of the state. Another node of the step calls `interrupt`.

Expected: `get_state` and the resumption succeed, as with `InMemorySaver`.
`--control` uses 4,900 tasks.
"""

import asyncio
from typing import Annotated, Any, TypedDict

from _graphs import create_config, create_saver
from _scenario import compare_results, run_scenario
from langgraph.graph import START, StateGraph
from langgraph.types import Command, Send, interrupt

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL

TASK_COUNT = 4_900 if IS_CONTROL else 5_100
CONFIG = create_config("map-reduce") | {"max_concurrency": 32}


def count_labels(total: int, labels: list) -> int:
    return total + len(labels)


class State(TypedDict):
    known_labels: list
    label_count: Annotated[int, count_labels]


def build_graph(saver: Any) -> Any:
    async def label_document(index: int) -> dict:
        return {"label_count": ["invoice", *(f"{index}-{number}" for number in range(7))]}

    async def request_approval(state: State) -> None:
        interrupt("approve?")

    def fan_out(state: State) -> list:
        return ["approve", *(Send("label", index) for index in range(TASK_COUNT))]

    builder = (
        StateGraph(State).add_node("label", label_document).add_node("approve", request_approval)
    )
    return builder.add_conditional_edges(START, fan_out).compile(checkpointer=saver)


async def check_fan_out(cluster: Cluster) -> bool:
    graph = build_graph(create_saver(cluster.endpoints))
    await graph.ainvoke({"known_labels": ["invoice", "letter"]}, CONFIG, durability="sync")
    try:
        await graph.aget_state(CONFIG)
        actual = (await graph.ainvoke(Command(resume=True), CONFIG))["label_count"]
    except tiermem.TiermemError as error:
        actual = repr(error)
    return compare_results("label_count after the resumption", 8 * TASK_COUNT, actual)


run_scenario(lambda cluster: asyncio.run(check_fan_out(cluster)))
