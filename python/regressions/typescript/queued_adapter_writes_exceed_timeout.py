"""In an outage, the Nth concurrent put to one namespace of the store fails after N timeouts.

The control puts each item into its own namespace.
"""

from _node import start_node_file

from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        process = start_node_file(
            cluster, "_queued_writes.mjs", "control" if is_control else "test"
        )
        process.stdout.readline()
        cluster.stop_nodes()
        duration_ms = int(process.communicate("start\n", timeout=60)[0])
    print("expected: with timeoutMs=1000, all 20 puts fail within 4000 ms")
    print(f"actual:   {duration_ms} ms")
    return duration_ms > 4000


run_main(reproduce_bug)
