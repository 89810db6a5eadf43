"""Promises F2 and E1: `delete_for_runs` and `prune` delete checkpoints with their pending writes.

Triggers: the checkpoint of a running node is deleted, and the node then stores its answer.
1. `rollback`: `delete_for_runs` of a run in progress, and again after its end.
2. `prune`: a prune beside two overlapping runs. Later all messages are removed and the thread is pruned.

Expected: no object of the thread has the answer. `--control` leaves out the call during the run.
"""

from _graphs import (
    Gate,
    PlainState,
    build_chat_graph,
    create_config,
    create_input,
    create_saver,
    start_call,
)
from _scenario import compare_results, run_scenario
from langchain_core.messages import RemoveMessage
from langgraph.graph.message import REMOVE_ALL_MESSAGES

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL


def check_case(cluster: Cluster, thread_id: str) -> bool:
    gate, operator_saver = Gate(), create_saver(cluster.endpoints)
    graph = build_chat_graph(PlainState, create_saver(cluster.endpoints), {"secret": gate})

    def delete_checkpoints() -> None:
        if thread_id == "rollback":
            operator_saver.delete_for_runs(["run-rollback"])
        else:
            operator_saver.prune([thread_id])

    graph.invoke(create_input("one"), create_config(thread_id, "first"))
    config = create_config(thread_id, f"run-{thread_id}")
    run = start_call(graph.invoke, create_input("secret"), config, durability="sync")
    gate.wait_until_entered()
    if thread_id == "prune":
        graph.invoke(create_input("two"), create_config(thread_id))
    if not IS_CONTROL:
        delete_checkpoints()
    gate.release()
    print("error of the run:", run.exception())
    if thread_id == "prune":
        graph.update_state(
            create_config(thread_id), {"messages": [RemoveMessage(REMOVE_ALL_MESSAGES)]}
        )
    delete_checkpoints()
    group = tiermem.Client(cluster.endpoints).group("langgraph", thread_id)
    (page,) = group.read(ranges=[tiermem.RangeRead()]).ranges
    names = [stored.name for stored in page.objects if b"re:secret" in stored.data]
    return compare_results(f"{thread_id}: objects with the answer", [], names)


run_scenario(lambda cluster: all(check_case(cluster, name) for name in ("rollback", "prune")))
