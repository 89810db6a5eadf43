"""The cache of the LangGraph.js saver retains over 20 times `cacheBytes` if a string grows.

Five threads get 200 turns, and each ends with 400 kB of text. The control keeps it in a list of objects.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        result = run_node_file(cluster, "_cache_memory.mjs", "control" if is_control else "test")
    cache_mib, buffer_mib = result["cacheBytes"] >> 20, result["bufferBytes"] >> 20
    print(f"expected: at most {2 * cache_mib} MiB of buffers with cacheBytes of {cache_mib} MiB")
    print(
        f"actual:   {buffer_mib} MiB after garbage collection, and an RSS of {result['rss'] >> 20} MiB"
    )
    return buffer_mib > 2 * cache_mib


run_main(reproduce_bug)
