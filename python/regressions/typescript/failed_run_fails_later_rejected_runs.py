"""After one failed run through a wrapper, later runs fail repeatedly, and a message is repeated.

There is one writer, and a long-lived class that only delegates. The model call of one run fails.
In each of 8 later turns, a tool call is rejected and the model compacts. The session should refuse
at most the first of those runs, and store each message once. In the control, no run fails.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        result = run_node_file(cluster, "_session_views.mjs", "failedRun", mode)
    expected_messages = [f"question {turn}" for turn in range(1, 9)]
    print(f"expected: at most 1 error, and {expected_messages}\nactual: {result}")
    return len(result["errors"]) > 1 or result["messages"] != expected_messages


run_main(reproduce_bug)
