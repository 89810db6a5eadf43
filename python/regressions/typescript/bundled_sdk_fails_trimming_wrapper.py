"""With one writer and a bundled SDK, each run fails once a wrapper class trims the history.

Nothing compacts. A copy of the SDK in another directory has the call stacks of a bundle. The
control imports the installed package.
"""

from _node import run_node_file

from harness import SetupError, run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        results = run_node_file(cluster, "_single_writer.mjs", "bundledTrimming", mode)
    expected, actual = results["expected"], results["actual"]
    if expected["errors"]:
        raise SetupError(f"a run has failed on a MemorySession: {expected}")
    print(f"expected, as on a MemorySession: {expected}\nactual: {actual}")
    return actual != expected


run_main(reproduce_bug)
