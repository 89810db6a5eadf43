"""A manual compaction with `responseId` deletes a later turn, or restores a cleared history.

Another client changes the session between the response and the call of `runCompaction`. The control
makes the same changes during that call.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        result = run_node_file(
            cluster, "_manual_compaction.mjs", "control" if is_control else "test"
        )
    print('expected: "appended" has turn 2, as items or in the summary, and "cleared" is empty')
    print(f"actual:   {result}")
    return "turn 2" not in result["appended"] or result["cleared"] != ""


run_main(reproduce_bug)
