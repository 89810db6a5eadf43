"""A compaction behind a queue deletes concurrent items if the object has served a run directly.

During the model call, another client and the same object each append an item. In the control,
the first run also uses the queue.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    expected = ["first", "note of another client", "note"]
    with start_cluster(shard_count=1) as cluster:
        result = run_node_file(cluster, "_wrapper_writers.mjs", "directThenQueued", mode)
    print(f"expected: a next model input with {expected}\nactual:   {result}")
    return not set(expected) <= set(result["modelInput"])


run_main(reproduce_bug)
