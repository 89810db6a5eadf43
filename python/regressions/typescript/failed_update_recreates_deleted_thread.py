"""An `updateState` that overlaps with a deletion fails, but stores its values in the deleted thread.

The trigger is a `getState` after the deletion, which the control omits.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        mode = "control" if is_control else "test"
        result = run_node_file(cluster, "_thread_races.mjs", "deleteDuringUpdate", mode)
    print("expected: no object has the values of an update that has failed with ConflictError")
    print(f"actual:   {result}")
    return bool(result["error"] and result["secretNames"])


run_main(reproduce_bug)
