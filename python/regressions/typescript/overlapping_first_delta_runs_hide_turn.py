"""Two overlapping first runs of a LangGraph.js thread with a `DeltaChannel` both succeed.

One turn is then absent from the state. In the control, the thread already has a turn.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        mode = "control" if is_control else "test"
        result = run_node_file(cluster, "_thread_races.mjs", "overlapFirstRuns", mode)
    print("expected: the log has each confirmed reply, because one run fails with ConflictError")
    print(f"actual:   {result}")
    return not set(result["confirmedReplies"]) <= set(result["log"])


run_main(reproduce_bug)
