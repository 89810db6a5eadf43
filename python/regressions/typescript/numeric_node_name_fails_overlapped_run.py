"""Of two overlapping runs, the earlier one fails below a subgraph node with a numeric name.

Promise LC15: each stores its own branch. In the control, the node is named "agent".
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        actual = run_node_file(cluster, "_numeric_node_name.mjs", mode)
    expected = ["first: done", "second: done"]
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_main(reproduce_bug)
