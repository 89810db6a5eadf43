"""Turns that stream `prepare.pipe(graph)` with one AbortSignal count as one run.

They fail after a turn of another worker or a deletion, and overlapping turns of a DeltaChannel hide
one another. The control gives each turn its own signal.
"""

from _node import run_node_file

from harness import run_main, start_cluster

EXPECTED = {
    "alternating": ["ok", "ok", "ok", "ok", "ok", "aAbBcCdDeE"],
    "reused": ["ok", "ok", "bBcC"],
    "overlapping": ["ConflictError", "ok", "aAbcC"],
}


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        result = run_node_file(cluster, "_piped_graph.mjs", "control" if is_control else "test")
    print(f"expected: {EXPECTED}")
    print(f"actual:   {result}")
    return result != EXPECTED


run_main(reproduce_bug)
