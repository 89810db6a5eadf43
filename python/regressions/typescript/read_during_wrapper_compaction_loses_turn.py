"""A read between the SDK's clear and append makes a compaction delete the item of another writer.

The application polls the session object during its only run. The control omits the polling.
"""

from _node import run_node_file

from harness import SetupError, run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    is_lost = False
    with start_cluster(shard_count=1) as cluster:
        for scenario in ["polling"]:
            result = run_node_file(cluster, "_wrapper_compaction_loss.mjs", scenario, mode)
            if result["hasModelSeenNote"]:
                raise SetupError(f"the model has received the note in the scenario {scenario}")
            print(f"{scenario}: expected 'note' among the stored items, actual: {result}")
            is_lost |= "note" not in result["stored"]
    return is_lost


run_main(reproduce_bug)
