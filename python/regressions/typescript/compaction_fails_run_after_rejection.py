"""A run that resumes after a rejected tool call fails with `ConflictError` if its model compacts.

There is one writer and no wrapper. The control approves the call.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        result = run_node_file(cluster, "_rejected_call.mjs", "direct", mode)
    print(f"expected the outcome 'ok' and 'done' among the stored items, actual: {result}")
    return result["outcome"] != "ok" or "done" not in result["stored"]


run_main(reproduce_bug)
