"""A read of new items between a wrapper's clear and append keeps an outdated summary.

The script makes the calls of the wrapper. The control omits that read.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        stored = run_node_file(cluster, "_ambiguous_reset.mjs", "compaction", mode)
    print(f"expected: a history with 'note'\nactual:   {stored}")
    return "note" not in stored


run_main(reproduce_bug)
