"""The summary of a resumed run hides a turn that was stored while the run awaited its approval.

The wrapper rewrites the history in addItems, and each run has its own session object. In the
control, the wrapper only delegates.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    expected = ["book", "note"]
    with start_cluster(shard_count=1) as cluster:
        result = run_node_file(cluster, "_wrapper_writers.mjs", "rewrittenCall", mode)
    print(f"expected: a next model input with {expected}\nactual:   {result}")
    return not set(expected) <= set(result["modelInput"])


run_main(reproduce_bug)
