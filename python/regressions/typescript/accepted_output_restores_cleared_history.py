"""A run that resumes after an output guardrail hides a turn, or restores a cleared history.

Another client changes a plain session during the run, whose model calls a tool and compacts. The
runner stores the accepted output with `applyHistoryTransaction`. The control is not blocked.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        results = run_node_file(cluster, "_plain_session_compaction.mjs", "guardrail", mode)
    appended, cleared = results["appended"], results["cleared"]
    print(f"expected 'other turn' in nextInput, actual: {appended}")
    print(f"expected no 'secret' in nextInput, actual: {cleared}")
    return "other turn" not in appended["nextInput"] or "secret" in cleared["nextInput"]


run_main(reproduce_bug)
