"""Nodes count as slow although all nodes share one congested link.

Promise: docs/operations/slow-nodes.md: no node counts as slow in "a cluster in which half of the
nodes are as slow".

Trigger: while a file of 96 MiB is uploaded, the followers restart one by one, each time until
`healthy`. From the end of the file on, all nodes share 100 Mbit/s, which the replacement of the
copies saturates. The bug depends on timing, so the script tries up to five clusters.

Expected: no node reports that it is slow within 7 s.

With --control, the link has no limit.
"""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import Cluster, run_checked, run_main
from harness.membership import get_voters
from harness.uploads import PausingFile

FILE_BYTES, OBSERVATION_S, ATTEMPT_COUNT = 96 << 20, 7, 5
LINK_LIMIT = "qdisc replace dev lo root tbf rate 100mbit burst 512kb latency 100ms"


def list_slow_node_warnings(base_port, is_control):
    with Cluster(base_port=base_port) as cluster:
        cluster.start(shard_count=1)
        followers, has_restarted = get_voters(cluster)[1][1:], threading.Event()

        def restart_followers():
            for node in followers:
                node.stop(signal.SIGTERM)
                node.start()
                cluster.wait_until_healthy(30)
            if not is_control:
                run_checked("tc", *LINK_LIMIT.split())
            has_restarted.set()

        client = tiermem.Client(cluster.endpoints, timeout=120)
        put = tiermem.Put(PausingFile(FILE_BYTES, restart_followers), kind="blob")
        ThreadPoolExecutor(1).submit(client.group("user", "files").commit, {"video": put})
        assert has_restarted.wait(180), "the followers have not restarted"
        time.sleep(OBSERVATION_S)
        if not is_control:
            run_checked("tc", "qdisc", "del", "dev", "lo", "root")
        return [line for node in cluster.nodes for line in node.list_log_lines("node is slow")]


def main(is_control):
    # Each cluster has its own ports, so that a pending upload does not reach the next one.
    base_ports = (7400 + 100 * index for index in range(ATTEMPT_COUNT))
    attempts = (list_slow_node_warnings(base_port, is_control) for base_port in base_ports)
    warnings = next(filter(None, attempts), [])
    print("expected: slow_node_count=0")
    print(f"actual:   slow_node_count={len(warnings)}", *warnings, sep="\n")
    return warnings


run_main(main)
