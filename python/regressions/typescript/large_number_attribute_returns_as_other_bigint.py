"""A `number` attribute above 2^53, such as a time in nanoseconds, returns as an unequal `bigint`.

The control stores the time in microseconds.
"""

from _node import run_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        result = run_node_file(cluster, "_number_attribute.mjs", mode)
    print(f"expected: {result['written']}\nactual:   {result['read']}")
    return result["written"].split()[1] != result["read"].split()[1]


run_main(reproduce_bug)
