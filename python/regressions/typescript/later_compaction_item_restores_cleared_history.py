"""An append of a compaction item restores a history whose reset readers have already seen.

The session object has read the new history since its `clearSession`, and no wrapper is involved.
In the control, another session object does the reset.
"""

from _node import run_node_file

from harness import SetupError, run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        result = run_node_file(cluster, "_seeded_reset.mjs", mode)
    if result["afterReset"] != ["new turn"]:
        raise SetupError(f"the history after the reset is {result['afterReset']}")
    expected = ["new turn", "summary of new turn"]
    print(f"expected: {expected}, ok\nactual:   {result['stored']}, {result['outcome']}")
    return result["stored"] != expected


run_main(reproduce_bug)
