"""During a dispute of clocks, a hit has a provisional write time, and nothing marks it.

Promise S8: the write time of a hit is that of its commit.

Trigger: two nodes are down, and the clocks of two others jump an hour ahead. A client puts a
document, and searches without a time filter. It needs a C compiler.

Expected: the hit has the time of the put, or the search fails. With --control, no clock jumps.
"""

import time

from _machine_pause import install_clock_offsets, jump_clocks

import tiermem
from harness import Cluster, poll_until, run_main

TOLERANCE_S = 60


def reproduce_bug(is_control: bool) -> bool:
    with Cluster() as cluster:
        install_clock_offsets(cluster)
        cluster.start(shard_count=1)
        cluster.stop_nodes([4, 5])
        group = cluster.create_client([1, 2, 3], timeout_s=30).group("bela", "memories")
        group.commit(puts={"state": b""})
        time.sleep(10)
        for node in [] if is_control else cluster.nodes[:2]:
            jump_clocks(node, 3600)
        time.sleep(3)
        put_time = time.time()
        group.commit(puts={"document": tiermem.Put(b"", text="note")})

        def measure_error_s() -> float:
            (hit,) = group.search().hits
            return abs(hit.write_time.timestamp() - put_time)

        error_s = measure_error_s()
        for node in cluster.nodes[3:]:
            node.start()
        poll_until(lambda: measure_error_s() < TOLERANCE_S, 30)
        print(f"expected: an error below {TOLERANCE_S} s")
        print(f"actual:   {error_s:.0f} s, and {measure_error_s():.0f} s after the dispute")
        return error_s >= TOLERANCE_S


run_main(reproduce_bug)
