"""Promises F2 and E1: `delete_for_runs` deletes the checkpoints and writes of a run.

Trigger: a run stops at an `interrupt`. A second run resumes it with "approve", and is rolled back
with `delete_for_runs`. A third run resumes with "reject".

Expected: after the deletion the state has no decision, and the third run stores "reject".
`--control` omits the second run.
"""

from typing import TypedDict

from _graphs import create_config, create_saver
from _scenario import compare_results, run_scenario
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt

from harness import Cluster
from harness.script import IS_CONTROL


class State(TypedDict, total=False):
    request: str
    decision: str


def check_rollback(cluster: Cluster) -> bool:
    saver = create_saver(cluster.endpoints)
    builder = StateGraph(State).add_node("review", lambda state: {"decision": interrupt("pay?")})
    graph = builder.add_edge(START, "review").compile(checkpointer=saver)
    graph.invoke({"request": "payment"}, create_config("thread", "run-1"))
    if not IS_CONTROL:
        graph.invoke(Command(resume="approve"), create_config("thread", "run-2"))
    saver.delete_for_runs(["run-2"])
    values = graph.get_state(create_config("thread")).values
    is_deleted = compare_results("decision after the deletion", None, values.get("decision"))
    graph.invoke(Command(resume="reject"), create_config("thread", "run-3"))
    values = graph.get_state(create_config("thread")).values
    return (
        compare_results("decision after the third run", "reject", values.get("decision"))
        and is_deleted
    )


run_scenario(check_rollback)
