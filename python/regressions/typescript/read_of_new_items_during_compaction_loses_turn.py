"""A read of new items between a wrapper's clear and append keeps an outdated summary.

First the script makes the calls of a wrapper with a queue, and then the runner compacts through
a delegating wrapper. The control omits that read.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    expected = {"compaction": ["note", "later"], "runner": ["summary", "reply", "note", "later"]}
    with start_cluster(shard_count=1) as cluster:
        stored = {s: run_node_file(cluster, "_ambiguous_reset.mjs", s, mode) for s in expected}
    print(f"expected: {expected}\nactual:   {stored}")
    return stored != expected


run_main(reproduce_bug)
