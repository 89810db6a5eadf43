"""Through a wrapper class, a run that compacts after a tool approval fails without another writer.

The approved tool has run, but the reply is not stored. In the control, the tool needs no approval.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        result = run_node_file(cluster, "_approved_compaction.mjs", mode)
    # The items before a compaction item stay stored, but are not part of the model input.
    # Without an interruption, the runner stores nothing before that item.
    earlier_items = [] if is_control else ["book a flight", "function_call", "function_call_result"]
    expected = {
        "outcomes": ["ok"],
        "bookingCount": 1,
        "stored": [*earlier_items, "summary", "done"],
    }
    print(f"expected: {expected}\nactual:   {result}")
    return result != expected


run_main(reproduce_bug)
