"""With one writer, a model's compaction fails through a class that trims in `addItems`.

The class trims with `clearSession` and `addItems`. In the control, the model does not compact.
"""

from _node import run_node_file

from harness import SetupError, run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        results = run_node_file(cluster, "_single_writer.mjs", "trimmedCompaction", mode)
    expected, actual = results["expected"], results["actual"]
    if expected["errors"]:
        raise SetupError(f"a run has failed on a MemorySession: {expected}")
    print(f"expected, as on a MemorySession: {expected}\nactual: {actual}")
    return actual != expected


run_main(reproduce_bug)
