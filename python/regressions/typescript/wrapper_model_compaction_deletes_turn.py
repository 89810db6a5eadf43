"""Through a wrapper class, a compaction item of the model deletes a concurrent turn.

It also restores a cleared history. The control uses TiermemSession itself.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        result = run_node_file(cluster, "_model_compaction.mjs", "wrapper", mode)
    print('expected: the next model input has "other turn" (appended), and no "secret" (cleared)')
    for change, outcome in result.items():
        print(f"actual:   {change}: {outcome}")
    return (
        "other turn" not in result["appended"]["nextInput"]
        or "secret" in result["cleared"]["nextInput"]
    )


run_main(reproduce_bug)
