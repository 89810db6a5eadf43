"""Promises F2 and E1: `delete_for_runs` keeps a checkpoint only if a delta channel of another run
needs it.

Trigger: a thread with a `DeltaChannel` has two runs. Two calls delete them, the older one first.

Expected: the thread has no state. `--control` deletes both runs with one call.
"""

from _graphs import (
    DeltaState,
    build_chat_graph,
    create_config,
    create_input,
    create_saver,
    list_texts,
)
from _scenario import compare_results, run_scenario

from harness import Cluster
from harness.script import IS_CONTROL


def check_deletion(cluster: Cluster) -> bool:
    saver = create_saver(cluster.endpoints)
    graph = build_chat_graph(DeltaState, saver)
    for run_id in ("first", "second"):
        graph.invoke(create_input(run_id), create_config("thread", run_id))
    for run_ids in [["first", "second"]] if IS_CONTROL else [["first"], ["second"]]:
        saver.delete_for_runs(run_ids)
    texts = list_texts(graph.get_state(create_config("thread")).values)
    return compare_results("messages after the deletion of all runs", [], texts)


run_scenario(check_deletion)
