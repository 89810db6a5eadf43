"""A compaction item undoes a reset, although the session object has read the empty history.

In the control, another session object does the reset.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        stored = run_node_file(cluster, "_ambiguous_reset.mjs", "reset", mode)
    print(f"expected: a history without 'note'\nactual:   {stored}")
    return "note" in stored


run_main(reproduce_bug)
