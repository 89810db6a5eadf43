"""Promises B1 and F1; frameworks.md: "Every read still goes to the cluster and every write checks
what it relies on".

Trigger: a worker reads the last good checkpoint of a thread by its ID. The cluster is then restored,
at the same addresses, to the time of that checkpoint. The worker keeps running, and adds a turn.

Expected: a new worker reads the acknowledged turn.
With --control, the worker does not read that checkpoint before the restore.
"""

import operator
import time
from typing import Annotated, Any, TypedDict

from langgraph.graph import START, StateGraph

import tiermem
from harness import run_main, start_deployment
from harness.deployment import format_current_time
from tiermem.langgraph import TiermemSaver

CONFIG = {"configurable": {"thread_id": "thread"}}


class State(TypedDict):
    messages: Annotated[list, operator.add]


def create_worker(endpoints: str) -> Any:
    builder = StateGraph(State)
    builder.add_node("model", lambda state: {"messages": [f"re:{state['messages'][-1]}"]})
    saver = TiermemSaver(tiermem.Client(endpoints, timeout=30))
    return builder.add_edge(START, "model").compile(checkpointer=saver)


def check_thread(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster = deployment.create_cluster()
        worker = create_worker(cluster.endpoints)
        worker.invoke({"messages": ["good"]}, CONFIG)
        good_config = worker.get_state(CONFIG).config
        cluster.run_checked_command("backup")
        time.sleep(1)
        restore_time = format_current_time()
        time.sleep(1)
        worker.invoke({"messages": ["bad"]}, CONFIG)
        if not is_control:
            worker.get_state(good_config)
        cluster.stop_nodes()
        restored = deployment.start_empty_nodes(ports=cluster.ports)
        restored.run_checked_command("restore", "--at", restore_time)
        restored.wait_until_healthy()
        expected = worker.invoke({"messages": ["next"]}, CONFIG)["messages"]
        try:
            actual = create_worker(restored.endpoints).get_state(CONFIG).values["messages"]
        except tiermem.TiermemError as error:
            actual = repr(error)
        print(f"expected: {expected}\nactual:   {actual}")
        return actual != expected


run_main(check_thread)
