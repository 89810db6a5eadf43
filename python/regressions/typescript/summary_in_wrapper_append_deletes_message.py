"""A wrapper that compacts within the runner's `addItems` deletes an acknowledged message.

Promise: typescript.md says "If the very next call after the clear of such an object appends a
compaction item, the items that the object had appended between its last two reads follow it". The
wrapper appends, reads, awaits a summary, clears, and appends a compaction item. The application
appends a note through the same wrapper during the summary. In the control, the application makes
the append that starts the summary, and not the runner.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        result = run_node_file(cluster, "_session_views.mjs", "summarizingWrapper", mode)
    print(f"expected: the message 'note'\nactual: {result}")
    return "note" not in result["messages"]


run_main(reproduce_bug)
