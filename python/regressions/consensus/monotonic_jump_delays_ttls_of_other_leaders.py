"""One machine whose clocks jump forward makes the leaders on correct machines start TTLs in the future.

Promise: K1 and P6; docs/operations/clocks.md ("No TTL ends early or late because of them").

Trigger: all five nodes run, and namespaces have a TTL of 5 s. While clients create groups, both clocks
of node-1 jump forward by an hour.

Expected: all groups have expired 25 s after the last commit.

With --control, only the wall clock jumps. With --two-down, node-4 and node-5 are down until the last commit.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _machine_pause import install_clock_offsets, shift_clocks

import tiermem
from harness import Cluster, run_main

TTL_S, JUMP_S, NAMESPACE_COUNT, WRITER_COUNT = 5, 3600, 60, 8


def main(is_control):
    with Cluster() as cluster:
        install_clock_offsets(cluster)
        cluster.start()
        node, client = cluster.nodes[0], tiermem.Client(cluster.endpoints)
        down_nodes = cluster.nodes[3:] if "--two-down" in sys.argv else []
        for down_node in down_nodes:
            down_node.stop()
        for index in range(NAMESPACE_COUNT):
            client.set_ttl(f"user-{index}", TTL_S)
        commits, deadline = [], time.monotonic() + 8

        def write_groups(writer_index):
            while time.monotonic() < deadline:
                index = len(commits)
                group = client.group(f"user-{index % NAMESPACE_COUNT}", f"{writer_index}-{index}")
                group.commit(puts={"state": b"value"})
                commits.append((time.monotonic(), group))
                time.sleep(0.005)

        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            results = executor.map(write_groups, range(WRITER_COUNT))
            time.sleep(3)
            node.process.send_signal(signal.SIGSTOP)
            time.sleep(0.05)
            shift_clocks(node, 0 if is_control else JUMP_S, JUMP_S)
            node.process.send_signal(signal.SIGCONT)
            jump_time = time.monotonic()
            list(results)
        for down_node in down_nodes:
            down_node.start()
        time.sleep(25)
        delays_s = [end - jump_time for end, group in commits if group.get("state") is not None]
        print(
            f"expected: none of {len(commits)} groups with a TTL of {TTL_S} s is readable after 25 s"
        )
        print(f"actual:   {len(delays_s)} are readable")
        if delays_s:
            print(
                f"          committed {min(delays_s):.3f} to {max(delays_s):.3f} s after the jump"
            )
        return bool(delays_s)


run_main(main)
