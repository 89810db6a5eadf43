"""With one writer, a `TiermemCompactionSession` fails an approved run whose model compacts.

The automatic compaction at the interruption replaces the pending tool call, which has the view of
the run. In the control, no automatic compaction is due.
"""

from _node import run_node_file

from harness import SetupError, run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        results = run_node_file(cluster, "_compaction_before_approval.mjs", mode)
    reference, actual = results["reference"], results["actual"]
    if reference["outcome"] != "ok":
        raise SetupError(f"the run has failed on a MemorySession: {reference}")
    print(f"expected: the outcome ok and a stored reply, as on a MemorySession: {reference}")
    print(f"actual:   {actual}")
    return actual["outcome"] != "ok" or "assistant" not in actual["stored"]


run_main(reproduce_bug)
