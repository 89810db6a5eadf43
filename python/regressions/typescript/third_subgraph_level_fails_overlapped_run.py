"""Of two overlapping runs without delta channels, the earlier one fails in a nested subgraph.

Promise LC15: each stores its own branch. In the control, the outer subgraph has no earlier steps.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        actual = run_node_file(cluster, "_three_subgraph_levels.mjs", mode)
    expected = ["first: done", "second: done"]
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_main(reproduce_bug)
