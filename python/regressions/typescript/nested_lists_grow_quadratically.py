"""The size of a LangGraph.js thread is quadratic in its length for common shapes of the state.

The control appends to a flat list of messages.
"""

from _node import run_node_file

from harness import run_main, start_cluster

MAX_RATIO = 6


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        sizes = run_node_file(cluster, "_thread_size.mjs", "control" if is_control else "test")
    print(f"expected: 4 times the turns take at most {MAX_RATIO} times the bytes")
    for shape, (first_bytes, last_bytes) in sizes.items():
        ratio = last_bytes / first_bytes
        print(f"actual:   {shape}: {first_bytes} and {last_bytes} bytes, {ratio:.1f} times")
    return any(last_bytes > MAX_RATIO * first_bytes for first_bytes, last_bytes in sizes.values())


run_main(reproduce_bug)
