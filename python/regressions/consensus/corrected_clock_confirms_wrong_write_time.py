"""A node whose clock is corrected during a dispute confirms the wrong time that it had reported.

Promises: S8, and clocks.md: a write time stays wrong only if all reachable nodes restart or pause.
Trigger: two nodes are down, and two restart with wall clocks ERROR_S ahead. After a commit,
one of those clocks is set, and the other node is stopped. The two nodes that were down return.
The node with the correct clock runs throughout.

Expected: the document gets the time of its commit. With --control, the second clock is set as well.
"""

import time

from _machine_pause import install_clock_offsets, shift_clocks

import tiermem
from harness import Cluster, SetupError, poll_until, run_main

ERROR_S = 20


def main(is_control):
    with Cluster(omits_stopped_nodes=True) as cluster:
        install_clock_offsets(cluster)
        cluster.start(shard_count=1)
        wrong_nodes, down_nodes = cluster.nodes[1:3], cluster.nodes[3:]
        cluster.stop_nodes(node.number for node in down_nodes)
        time.sleep(10)
        for node in wrong_nodes:
            node.stop()
            shift_clocks(node, 0, ERROR_S)
            node.start().wait_until_started()
            time.sleep(5)
        group = cluster.create_client(timeout_s=20).group("bela", "notes")
        start_time = time.time()
        group.commit({"note": tiermem.Put(b"note", text="note")})
        end_time = time.time()

        def get_error_s():
            return group.search().hits[0].write_time.timestamp() - end_time

        if get_error_s() < ERROR_S - 2:
            raise SetupError(f"the provisional time has an error of {get_error_s():.1f} s")
        time.sleep(2)
        shift_clocks(wrong_nodes[0], 0, -ERROR_S)
        time.sleep(ERROR_S)
        if is_control:
            shift_clocks(wrong_nodes[1], 0, -ERROR_S)
            time.sleep(5)
        wrong_nodes[1].stop()
        for node in down_nodes:
            node.start()
        poll_until(lambda: abs(get_error_s()) < 2, 25, 1)
        hits = group.search(written_after=start_time - 2, written_before=end_time + 2).hits
        print("expected: an error under 2 s, and 1 hit for the time of the commit")
        print(f"actual:   an error of {get_error_s():.1f} s, and {len(hits)} hits")
        return len(hits) != 1


run_main(main)
