"""A wrapper that repeats a refused `clearSession` from a timer lets the SDK's rollback through.

Promise: TS6: processes can share a session, and a delayed commit never replaces later data.

Trigger: two overlapping runs compact. The wrapper of the slower one repeats its refused append.
During its backoff, another object appends a message or clears the history. The SDK then rolls
back, and the wrapper repeats the refused clear of that rollback from a timer.
--control  The wrapper repeats its calls in a loop, which keeps the call stack.

Expected: the appended message is stored, and the cleared history stays empty.
"""

from _node import run_node_file

from harness import SetupError, run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        after_append, after_clear = (
            run_node_file(cluster, "_timer_retry_wrapper.mjs", change, mode)
            for change in ("append", "clear")
        )
    if not (after_append["isChangeAcknowledged"] and after_clear["isChangeAcknowledged"]):
        raise SetupError(f"the wrapper has not repeated its append: {after_append}, {after_clear}")
    print(f"append: expected the message 'concurrent', actual: {after_append}")
    print(f"clear: expected no items, actual: {after_clear}")
    return "concurrent" not in after_append["messages"] or after_clear["itemCount"] > 0


run_main(reproduce_bug)
