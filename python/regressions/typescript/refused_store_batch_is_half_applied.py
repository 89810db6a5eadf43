"""A batch of the LangGraph.js store with an invalid item fails, but changes its other namespaces.

The control has a value of the wrong type, which the store checks before the first commit.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        mode = "control" if is_control else "test"
        results = run_node_file(cluster, "_store_limits.mjs", "putInvalidItems", mode)
    print("expected: a batch that fails for an invalid item deletes nothing")
    for name, result in results.items():
        print(f"actual:   {name}: {result}")
    return any(result["error"] and result["isDeleted"] for result in results.values())


run_main(reproduce_bug)
