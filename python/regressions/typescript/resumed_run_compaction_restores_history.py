"""The compaction item of a resumed run restores a cleared history, or hides another turn.

Another client changes the session while the run waits for the approval of a tool. The control makes
the same changes during the model call.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        result = run_node_file(cluster, "_model_compaction.mjs", "approval", mode)
    print('expected: the next model input has "other turn" (appended), and no "secret" (cleared)')
    for change, outcome in result.items():
        print(f"actual:   {change}: {outcome}")
    return (
        "other turn" not in result["appended"]["nextInput"]
        or "secret" in result["cleared"]["nextInput"]
    )


run_main(reproduce_bug)
