"""Through a wrapper, a retry with the same `RunState` object deletes the item of another writer.

The state is not serialized, so the retry appends no result. The control omits the retry.
"""

from _node import run_node_file

from harness import SetupError, run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    is_lost = False
    with start_cluster(shard_count=1) as cluster:
        for scenario in ["live"]:
            result = run_node_file(cluster, "_wrapper_compaction_loss.mjs", scenario, mode)
            if result["hasModelSeenNote"]:
                raise SetupError(f"the model has received the note in the scenario {scenario}")
            print(f"{scenario}: expected 'note' among the stored items, actual: {result}")
            is_lost |= "note" not in result["stored"]
    return is_lost


run_main(reproduce_bug)
