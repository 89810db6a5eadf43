"""In a subclass that overrides `addItems`, a compaction item restores a cleared history.

It also hides a concurrent turn. The control uses TiermemSession itself.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        result = run_node_file(cluster, "_model_compaction.mjs", "subclass", mode)
    print('expected: the next model input has "other turn" (appended), and no "secret" (cleared)')
    for change, outcome in result.items():
        print(f"actual:   {change}: {outcome}")
    return (
        "other turn" not in result["appended"]["nextInput"]
        or "secret" in result["cleared"]["nextInput"]
    )


run_main(reproduce_bug)
