"""A `getState` in a tool counts as a new run, so the delta run of that tool fails.

The tool passes the config of the node that has created it. In the control, it passes its own.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        result = run_node_file(cluster, "_state_read_in_tool.mjs", mode)
    print(f"expected: {result['expected']}\nactual:   {result['actual']}")
    return result["actual"] != result["expected"]


run_main(reproduce_bug)
