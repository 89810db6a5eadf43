"""Right after two paused voters return, `node can-stop` allows the stop of two voters of the core.

The shards then have three running, active voters, but no quorum until the stopped nodes return. The
control pauses the nodes for 1 s instead of 5 s, so that no core starts.
"""

import time

from _zones import count_failed_reads, start_zone_cluster, write_values

from harness import run_main

ROUND_COUNT = 8


def reproduce_bug(is_control: bool) -> bool:
    with start_zone_cluster("aabbc", shard_count=30) as cluster:
        values = write_values(cluster.client, [f"user-{index}" for index in range(60)], 1000)
        paused_nodes, endpoint = cluster.nodes[:2], cluster.nodes[4].endpoint
        print(
            f"expected: all {len(values)} groups are readable after each stop that can-stop allows"
        )
        for round_number in range(1, ROUND_COUNT + 1):
            cluster.wait_until_settled(60, 1)
            for node in paused_nodes:
                node.pause()
            time.sleep(1 if is_control else 5)
            for node in paused_nodes:
                node.resume()
            arguments = ("node", "can-stop", "--zone", "b", "--wait", "20s")
            cluster.run_checked_command(*arguments, endpoints=endpoint)
            cluster.stop_nodes([3, 4], 15)
            failures = count_failed_reads([n for n in cluster.nodes if n.is_running()], values, 15)
            if failures:
                problems = [
                    problem for problem in cluster.list_problems() if "no leader" in problem
                ]
                print(f"actual:   round {round_number}, after 15 s: {dict(failures)}; {problems}")
                return True
            for number in (3, 4):
                cluster.start_node(number)
        print(f"actual:   no failed read in {ROUND_COUNT} rounds")
        return False


run_main(reproduce_bug)
