"""After a nested run on the same session, a model's compaction restores a history or hides a turn.

An agent is the tool of another, and both runs have one `RunContext`. Another client changes the
session before the nested run. In the control, the nested run has its own session object.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        results = run_node_file(cluster, "_plain_session_compaction.mjs", "nested", mode)
    appended, cleared = results["appended"], results["cleared"]
    print(f"expected 'other turn' in nextInput, actual: {appended}")
    print(f"expected no 'secret' in nextInput, actual: {cleared}")
    return "other turn" not in appended["nextInput"] or "secret" in cleared["nextInput"]


run_main(reproduce_bug)
