"""After a wrapper has stored a tool result without its call, its next compaction is refused.

There is one writer. The control stores the call too.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        outcome = run_node_file(cluster, "_unpaired_result.mjs", mode)
    print(f"expected the outcome 'ok', actual: {outcome!r}")
    return outcome != "ok"


run_main(reproduce_bug)
