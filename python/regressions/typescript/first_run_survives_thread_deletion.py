"""With durability `exit`, the first run of a LangGraph.js thread survives the thread's deletion.

In the control, the thread already has a turn.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        mode = "control" if is_control else "test"
        result = run_node_file(cluster, "_thread_races.mjs", "deleteDuringFirstRun", mode)
    print("expected: the run fails with ConflictError, and no object has its input")
    print(f"actual:   {result}")
    return bool(result["secretNames"])


run_main(reproduce_bug)
