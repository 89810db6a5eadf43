"""A subclass that wraps `addItems` in its constructor restores a cleared history. The rest of JS-37.

Promise: TS6. Trigger: another client clears the session during a model call that compacts.

Expected: the session stays empty. With --control, the subclass overrides `addItems` with a field.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        mode = "control" if is_control else "test"
        items = run_node_file(cluster, "_decorated_session.mjs", mode)
    print("expected: []")
    print(f"actual:   {items}")
    return bool(items)


run_main(reproduce_bug)
