"""A wrapper that repeats a refused `addItems` stores the compaction item, which hides a turn.

The wrapper repeats an append after `ConflictError` or `UnavailableError`, which had no effect.
In the scenario "overlap", two overlapping runs await approvals, and the model compacts after the
rejection of the older call. In "clear", the history is cleared while one run awaits its approval.
With --control, the wrapper repeats nothing.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    has_bug = False
    with start_cluster(shard_count=1) as cluster:
        for scenario, expected in [("overlap", ["flight", "hotel"]), ("clear", [])]:
            result = run_node_file(cluster, "_retrying_wrapper.mjs", scenario, mode)
            print(f"{scenario}: expected the model input {expected}, actual: {result}")
            has_bug |= result["after"] != expected
    return has_bug


run_main(reproduce_bug)
