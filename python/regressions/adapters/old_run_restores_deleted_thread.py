"""Promises F2 and E1: a run on a deleted thread raises `ConflictError`, and restores nothing.

Trigger: a thread is deleted while a run waits for its model. Before that run continues:
1. `reuse_and_prune`: another worker starts a new conversation under the thread ID, and prunes it.
2. `reuse_with_subgraph`: the same worker starts a new conversation under the thread ID.
3. `cache_eviction`: the same worker, with a small `cache_bytes`, serves another thread.

Expected: the old run raises `ConflictError`, and no checkpoint has a message of the deleted
conversation. `--control` omits the steps 1 to 3.
"""

import time
from typing import Any

from _graphs import (
    Gate,
    PlainState,
    build_chat_graph,
    create_config,
    create_input,
    create_saver,
    list_texts,
    start_call,
)
from _scenario import compare_results, run_scenario
from langgraph.graph import START, StateGraph

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL


def build_graph(saver: Any, gate: Gate, has_subgraph: bool) -> Any:
    if not has_subgraph:
        return build_chat_graph(PlainState, saver, {"slow": gate})

    def call_subgraph(state: PlainState) -> dict:
        if state["messages"][-1].content == "slow":
            gate.block()
        return subgraph.invoke(state)

    subgraph = build_chat_graph(PlainState, None)
    builder = StateGraph(PlainState).add_node("agent", call_subgraph).add_edge(START, "agent")
    return builder.compile(checkpointer=saver)


def check_case(cluster: Cluster, case: str) -> bool:
    gate, config = Gate(), create_config(case)
    options = {"cache_bytes": 1 << 20} if case == "cache_eviction" else {}
    graph = build_graph(create_saver(cluster.endpoints, **options), gate, case != "reuse_and_prune")
    other_saver = create_saver(cluster.endpoints)
    graph.invoke(create_input("secret"), config)
    old_run = start_call(graph.invoke, create_input("slow"), config)
    gate.wait_until_entered()
    time.sleep(1)
    other_saver.delete_thread(case)
    if not IS_CONTROL and case == "reuse_and_prune":
        build_graph(other_saver, gate, False).invoke(create_input("new"), config)
        other_saver.prune([case])
    elif not IS_CONTROL and case == "reuse_with_subgraph":
        graph.invoke(create_input("new"), config)
    elif not IS_CONTROL:
        graph.invoke({"messages": [("user", "x" * 300_000)]}, create_config("other"))
    gate.release()
    is_refused = isinstance(old_run.exception(), tiermem.ConflictError)
    restored_count = sum("secret" in repr(saved.checkpoint) for saved in other_saver.list(config))
    print(f"{case}: the latest state has {list_texts(graph.get_state(config).values)}")
    return compare_results(
        f"{case}: (old run raised ConflictError, checkpoints with the deleted message)",
        (True, 0),
        (is_refused, restored_count),
    )


CASES = ("reuse_and_prune", "reuse_with_subgraph", "cache_eviction")
run_scenario(lambda cluster: all(check_case(cluster, case) for case in CASES))
