"""On a plain session, the summary of a nested run hides the completed turn of its caller.

Promise: typescript.md says that a run fails with `ConflictError` if another writer has compacted
during it. A tool starts a nested run in the background. The caller hands off to another agent,
which compacts and answers. The nested run then compacts. In the control, there is no handoff.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        result = run_node_file(cluster, "_session_views.mjs", "backgroundRun", mode)
    print(f"expected: the message 'second'\nactual: {result}")
    return "second" not in result["messages"]


run_main(reproduce_bug)
