"""clocks.md: a write time can stay wrong only "if two clocks were wrong, and all nodes that were
reachable restart or pause before the dispute ends".

Trigger: two nodes are down, and the clocks of two others jump an hour ahead. Those two keep
running. The fifth node is down for 4 s while a client puts documents. It needs a C compiler.

Expected: once all nodes run again, a search for the period of the puts finds all documents. With
--control, the fifth node keeps running.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _machine_pause import install_clock_offsets, jump_clocks

import tiermem
from harness import Cluster, poll_until, run_main

DOCUMENT_COUNT, DOWNTIME_S = 40, 4


def reproduce_bug(is_control: bool) -> bool:
    with Cluster() as cluster, ThreadPoolExecutor(DOCUMENT_COUNT) as pool:
        install_clock_offsets(cluster)
        cluster.start(shard_count=1)
        cluster.stop_nodes([4, 5])
        group = cluster.create_client([1, 2, 3], timeout_s=30).group("bela", "memories")
        group.commit(puts={"state": b""})
        time.sleep(10)
        leader_name = cluster.list_shards()[-1]["leader"]
        correct_node = next(node for node in cluster.nodes[:3] if node.name != leader_name)
        for node in cluster.nodes[:3]:
            if node is not correct_node:
                jump_clocks(node, 3600)
        time.sleep(3)
        start_time, futures = time.time(), []
        for index in range(DOCUMENT_COUNT):
            if index == 5 and not is_control:
                correct_node.stop()
            if index == 5 + DOWNTIME_S * 5 and not is_control:
                correct_node.start()
            puts = {f"d{index:02}": tiermem.Put(b"", text="note")}
            futures.append(pool.submit(group.commit, puts=puts))
            time.sleep(0.2)
        for future in futures:
            future.result()
        end_time = time.time()
        for node in cluster.nodes[3:]:
            node.start()

        def list_misdated_names() -> list[str]:
            hits = group.search(limit=DOCUMENT_COUNT).hits
            return [hit.name for hit in hits if hit.write_time.timestamp() > end_time + 60]

        poll_until(lambda: not list_misdated_names(), 30)
        period = {"written_after": start_time - 60, "written_before": end_time + 60}
        hit_count = len(group.search(**period, limit=DOCUMENT_COUNT).hits)
        print(f"expected: {DOCUMENT_COUNT} hits\nactual:   {hit_count} hits")
        print(f"misdated: {list_misdated_names()}")
        return hit_count != DOCUMENT_COUNT


run_main(reproduce_bug)
