"""A compaction deletes a concurrent turn if a wrapper applies the runner's clear in addItems.

Both runs use one session object. In the control, the wrapper only delegates.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    expected = ["first", "note"]
    with start_cluster(shard_count=1) as cluster:
        result = run_node_file(cluster, "_wrapper_writers.mjs", "deferredClear", mode)
    print(f"expected: a next model input with {expected}\nactual:   {result}")
    return not set(expected) <= set(result["modelInput"])


run_main(reproduce_bug)
