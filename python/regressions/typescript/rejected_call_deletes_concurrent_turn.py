"""Through a wrapper, a compaction after a rejected tool call deletes the item of another writer.

The control approves the call.
"""

from _node import run_node_file

from harness import SetupError, run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        result = run_node_file(cluster, "_rejected_call.mjs", "wrapper", mode)
    if result["hasModelSeenNote"]:
        raise SetupError("the model has received the note")
    print(f"expected 'note' among the stored items, actual: {result}")
    return "note" not in result["stored"]


run_main(reproduce_bug)
