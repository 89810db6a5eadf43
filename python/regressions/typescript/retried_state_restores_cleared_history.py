"""On a plain session, a retry of a refused run restores a cleared history.

Another client changes the session while the run awaits an approval, and the model then compacts.
The retry uses the same `RunState` object. The control omits the retry.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        results = run_node_file(cluster, "_plain_session_compaction.mjs", "retry", mode)
    appended, cleared = results["appended"], results["cleared"]
    print(f"expected 'other turn' in nextInput, actual: {appended}")
    print(f"expected no 'secret' in nextInput, actual: {cleared}")
    return "other turn" not in appended["nextInput"] or "secret" in cleared["nextInput"]


run_main(reproduce_bug)
