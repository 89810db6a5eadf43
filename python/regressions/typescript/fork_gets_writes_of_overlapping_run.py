"""A fork of a LangGraph.js thread with a `DeltaChannel` gets the writes of a run that it overlaps.

An `updateState` has superseded the checkpoint that both continue. The control omits that update.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        mode = "control" if is_control else "test"
        result = run_node_file(cluster, "_thread_races.mjs", "forkDuringRun", mode)
    print(f"expected: {result['forkLog']}\nactual:   {result['log']}")
    print(f"the error of the earlier run: {result['runError']}")
    return "fork" in result["log"] and result["log"] != result["forkLog"]


run_main(reproduce_bug)
