"""The SDK's compaction session is not refused if the wrapper class has a promise queue.

It deletes a turn that another client has appended. The control has the wrapper without the queue.
"""

from _node import run_node_file

from harness import run_main, start_cluster

EXPECTED = {"outcome": "InvalidArgumentError", "stored": ["turn 1", "turn 2"]}


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        result = run_node_file(cluster, "_queued_wrapper.mjs", "control" if is_control else "test")
    print(f"expected: {EXPECTED}")
    print(f"actual:   {result}")
    return "turn 2" not in result["stored"]


run_main(reproduce_bug)
