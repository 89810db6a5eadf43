"""Promise F2: `ConflictError` means that the thread was deleted during the run.

Triggers, both without any concurrency:
1. `copy_of_pruned_thread`: `prune`, `copy_thread`, and `update_state(as_node="__copy__")` on the
copy.
2. `nested_run`: a thread is used and deleted. Later, a node of another thread invokes a graph with
its own config, in which only `thread_id` is replaced by that ID.

Expected: both calls succeed. `--control` omits the `prune` and the `delete_thread`.
"""

from collections.abc import Callable

from _graphs import PlainState, build_chat_graph, create_config, create_input, create_saver
from _scenario import compare_results, run_scenario
from langchain_core.runnables import RunnableConfig
from langgraph.graph import START, StateGraph

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL


def check_call(description: str, call: Callable[[], object]) -> bool:
    try:
        call()
    except tiermem.ConflictError as error:
        return compare_results(description, "success", repr(error))
    return compare_results(description, "success", "success")


def check_threads(cluster: Cluster) -> bool:
    saver = create_saver(cluster.endpoints)
    graph = build_chat_graph(PlainState, saver)
    for thread_id in ("original", "helper"):
        graph.invoke(create_input("one"), create_config(thread_id))
    if not IS_CONTROL:
        saver.prune(["original"])
        saver.delete_thread("helper")
    saver.copy_thread("original", "copy")

    def call_helper(state: PlainState, config: RunnableConfig) -> dict:
        return graph.invoke(
            state, config | {"configurable": config["configurable"] | {"thread_id": "helper"}}
        )

    builder = StateGraph(PlainState).add_node(call_helper).add_edge(START, "call_helper")
    outer_graph = builder.compile(checkpointer=saver)
    calls = {
        "copy_of_pruned_thread": lambda: graph.update_state(
            create_config("copy"), None, as_node="__copy__"
        ),
        "nested_run": lambda: outer_graph.invoke(create_input("two"), create_config("outer")),
    }
    return all(check_call(*entry) for entry in calls.items())


run_scenario(check_threads)
