"""Two overlapping LangGraph.js runs mix their writes after a channel has become a `DeltaChannel`.

The first turn of the thread used a plain reducer. In the control, it used the `DeltaChannel` too.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        mode = "control" if is_control else "test"
        result = run_node_file(cluster, "_thread_races.mjs", "overlapConvertedRuns", mode)
    print(f"expected: one of the results {result['confirmedLogs']}\nactual:   {result['log']}")
    return result["log"] not in result["confirmedLogs"]


run_main(reproduce_bug)
