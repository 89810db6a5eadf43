"""One wrong wall clock gives new documents a write time that is months off, so time filters miss them for good.

Promises: G1, no wrong answer whatever the clocks; S8, `written_after` and `written_before`; memory.proto, "0 selects
the time of the commit"; clocks.md, two machines may have arbitrarily wrong clocks.
Trigger: two nodes are down, and a third restarts with a wall clock that is a year behind. The control keeps its clock.
"""

import time

from consensus._machine_pause import install_clock_offsets, shift_clocks

import tiermem
from harness import Cluster, run_main

GROUP_COUNT = 20


def reproduce_bug(is_control):
    with Cluster(5) as cluster:
        install_clock_offsets(cluster)
        cluster.start()
        client, wrong_node = cluster.client.with_timeout(60), cluster.nodes[2]
        groups = [client.group(f"user-{index}", "memories") for index in range(GROUP_COUNT)]
        cluster.stop_nodes([4, 5])
        time.sleep(12)
        wrong_node.stop()
        shift_clocks(wrong_node, 0, 0 if is_control else -365 * 86400)
        wrong_node.start()
        for group in groups:
            group.commit(puts={"state": b"1"})
        # Each node samples the clocks at least every 10 s.
        time.sleep(12)
        start_s = time.time()
        try:
            for group in groups:
                group.commit(puts={"fact": tiermem.Put(b"1", text="Lisbon")})
        except tiermem.UnavailableError as error:
            if is_control or group is not groups[0]:
                raise
            print(f"refused: {error}")
            return False
        end_s = time.time()
        shift_clocks(wrong_node, 0, 0 if is_control else 365 * 86400)
        for node in cluster.nodes[3:]:
            node.start()
        cluster.wait_until_healthy(90)
        bounds = {"written_after": start_s - 60, "written_before": end_s + 60}
        found_count = sum(len(group.search(text="lisbon", **bounds).hits) for group in groups)
        dates = {str(group.search(text="lisbon").hits[0].write_time.date()) for group in groups}
        print(
            f"expected: {GROUP_COUNT} documents with a write time within a minute of their commit on {time.strftime('%F', time.gmtime(start_s))}"
        )
        print(f"actual:   {found_count}; the write times are on {sorted(dates)}")
        return found_count < GROUP_COUNT


if __name__ == "__main__":
    run_main(reproduce_bug)
