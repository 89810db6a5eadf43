"""`deleteThread` cannot delete a LangGraph.js thread whose run commits steps without a pause.

The run lasts 20 s. In the control, each of its steps takes 50 ms.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        mode = "control" if is_control else "test"
        result = run_node_file(cluster, "_thread_races.mjs", "deleteDuringBusyRun", mode)
    print("expected: the deletion succeeds within the timeout of 10 s, and the run fails")
    print(f"actual:   {result}")
    return bool(result["deletionError"]) or result["deletionMs"] > 10_000 or not result["runError"]


run_main(reproduce_bug)
