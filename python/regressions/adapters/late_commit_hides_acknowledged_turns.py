"""Promises B2 and F1: a read never returns a state older than an acknowledged one, also after a
network partition, and processes can share a thread.

Trigger: worker A is partitioned from the cluster during a run, and is killed 0.3 s later. Worker B
then serves two turns. When the partition ends, TCP delivers the last commit of worker A.
With `--timeout`, worker A is not killed, and its run fails with a timeout before worker B starts.
The script needs `iptables` and its own network namespace.

Expected: the latest state still has the two acknowledged turns.
`--control` never ends the partition.
"""

import multiprocessing
import os
import subprocess
import sys
import time
from collections.abc import Callable
from typing import Annotated, Any, TypedDict

from _graphs import create_config, create_input, create_saver, list_texts
from _scenario import compare_results, run_scenario
from langchain_core.messages import AIMessage
from langgraph.graph import START, StateGraph, add_messages

from harness import Cluster
from harness.script import IS_CONTROL

CONFIG = create_config("thread")
WORKER_GROUP_ID = 4242
MARK_RULE = f"OUTPUT -m owner --gid-owner {WORKER_GROUP_ID} -j CONNMARK --set-mark 7"
DROP_RULE = "INPUT -m connmark --mark 7 -j DROP"


class State(TypedDict):
    messages: Annotated[list, add_messages]
    intent: str


def run_iptables(arguments: str) -> None:
    subprocess.run(["iptables", *arguments.split()], check=True)


def build_graph(endpoints: str, on_classify: Callable[[], None] = lambda: None) -> Any:
    def classify_message(state: State) -> dict:
        on_classify()
        return {"intent": "chat"}

    def answer_message(state: State) -> dict:
        return {"messages": [AIMessage(f"re:{state['messages'][-1].content}")]}

    builder = StateGraph(State).add_sequence([classify_message, answer_message])
    return builder.add_edge(START, "classify_message").compile(checkpointer=create_saver(endpoints))


def run_worker_a(endpoints: str, connection: Any) -> None:
    os.setgid(WORKER_GROUP_ID)

    def wait_for_partition() -> None:
        connection.send("in node")
        connection.recv()

    try:
        build_graph(endpoints, wait_for_partition).invoke(create_input("failed"), CONFIG)
    except Exception as error:
        connection.send(repr(error))
    time.sleep(120)


def check_partition(cluster: Cluster) -> bool:
    worker_b = build_graph(cluster.endpoints)
    worker_b.invoke(create_input("one"), CONFIG)
    context = multiprocessing.get_context("spawn")
    connection, worker_connection = context.Pipe()
    worker_a = context.Process(
        target=run_worker_a, args=[cluster.endpoints, worker_connection], daemon=True
    )
    worker_a.start()
    assert connection.poll(90)
    assert connection.recv() == "in node"
    time.sleep(2)
    run_iptables(f"-A {DROP_RULE}")
    connection.send("continue")
    if "--timeout" in sys.argv:
        print("worker A:", connection.recv())
    else:
        time.sleep(0.3)
        worker_a.kill()
        worker_a.join()
    for text in ("two", "three"):
        expected = list_texts(worker_b.invoke(create_input(text), CONFIG))
    assert list_texts(worker_b.get_state(CONFIG).values) == expected
    if not IS_CONTROL:
        run_iptables(f"-D {DROP_RULE}")
    deadline = time.monotonic() + 30
    while (
        actual := list_texts(worker_b.get_state(CONFIG).values)
    ) == expected and time.monotonic() < deadline:
        time.sleep(0.5)
    return compare_results("messages after the partition", expected, actual)


def run_check(cluster: Cluster) -> bool:
    run_iptables(f"-A {MARK_RULE}")
    return check_partition(cluster)


if __name__ == "__main__":
    run_scenario(run_check)
