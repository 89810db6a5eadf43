"""A search of the LangGraph.js store fails for 38 MiB of items, although the limit is 64 MiB.

The control has 29 MiB.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        mode = "control" if is_control else "test"
        result = run_node_file(cluster, "_store_limits.mjs", "searchLargeItems", mode)
    print(f"expected: {result['itemCount']} items with {result['valueBytes'] >> 20} MiB")
    print(f"actual:   {result['outcome']}")
    return result["outcome"] != result["itemCount"]


run_main(reproduce_bug)
