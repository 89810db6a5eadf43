"""With more than four shards for each node, a node receives several times `cluster.max_moves_per_node`.

A seventh node joins. The control has two shards for each node, instead of twelve.
"""

import time

from _zones import add_zone_node, run_reader, start_zone_cluster, write_values

from harness import run_main

CONFIG = '[scheduler]\nmode = "fixed"\nrate = "1 MB"\n'
MAX_MOVE_COUNT = 4


def reproduce_bug(is_control: bool) -> bool:
    with start_zone_cluster([""] * 6, CONFIG, 12 if is_control else 72) as cluster:
        values = write_values(cluster.client, [f"user-{index}" for index in range(600)], 200_000)
        with run_reader(cluster, list(values)):
            node, max_count = add_zone_node(cluster, "").start(), 0
            for _ in range(40):
                time.sleep(0.2)
                max_count = max(max_count, cluster.get_status()["migrations"]["replica_moves"])
        print(f"expected: at most {MAX_MOVE_COUNT} replicas move to {node.name} at a time")
        print(f"actual:   {max_count}")
        return max_count > MAX_MOVE_COUNT + 1


run_main(reproduce_bug)
