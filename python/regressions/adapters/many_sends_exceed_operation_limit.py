"""Promise F1: the checkpointer runs the graphs that other savers run; frameworks.md limits no fan-out.

Trigger: one node returns 5,100 `Send`s, each with its index and a list of 8 items from the state.

Expected: as with `InMemorySaver`, the run reaches its breakpoint with 5,100 tasks.
`--control` uses 4,900.
"""

from typing import Any, TypedDict

from _graphs import create_config, create_saver
from _scenario import compare_results, run_scenario
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, StateGraph
from langgraph.types import Send

from harness import Cluster
from harness.script import IS_CONTROL
from tiermem import TiermemError

SEND_COUNT = 4900 if IS_CONTROL else 5100


class State(TypedDict):
    rules: list[str]


def count_tasks(saver: Any) -> int | str:
    def create_sends(state: State) -> list[Send]:
        return [
            Send("check", {"index": index, "rules": state["rules"]}) for index in range(SEND_COUNT)
        ]

    builder = (
        StateGraph(State).add_node("plan", lambda state: {}).add_node("check", lambda state: {})
    )
    builder.add_edge(START, "plan").add_conditional_edges("plan", create_sends)
    graph = builder.compile(checkpointer=saver, interrupt_before=["check"])
    try:
        graph.invoke(
            {"rules": [f"rule {index}" for index in range(8)]},
            create_config("job"),
            durability="sync",
        )
        return len(graph.get_state(create_config("job")).tasks)
    except TiermemError as error:
        return repr(error)


def check_sends(cluster: Cluster) -> bool:
    return compare_results(
        "tasks", count_tasks(InMemorySaver()), count_tasks(create_saver(cluster.endpoints))
    )


run_scenario(check_sends)
