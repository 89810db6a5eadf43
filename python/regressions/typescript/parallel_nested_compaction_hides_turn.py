"""On a plain session, the summary of a nested run hides the turn of a parallel nested run.

Promise: typescript.md says that a run fails with `ConflictError` if another writer has compacted
during it. Two agents are tools of one response, use the session of their caller, and compact. The
caller does not compact. In the control, the agent that ends first does not compact.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        result = run_node_file(cluster, "_session_views.mjs", "parallelRuns", mode)
    print(f"expected: the message 'flights'\nactual: {result}")
    return "flights" not in result["messages"]


run_main(reproduce_bug)
