"""A commit of two Node.js streams succeeds, but stores only the end of the second one.

Each stream has a `data` listener, as for a checksum or a progress bar. The control has none.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        result = run_node_file(cluster, "_flowing_stream.mjs", "control" if is_control else "test")
    print(f"expected: the sizes {result['fileSizes']}, or an error and no object")
    print(f"actual:   the sizes {result['storedSizes']}, and the error {result['error']}")
    return result["storedSizes"] != ({} if result["error"] else result["fileSizes"])


run_main(reproduce_bug)
