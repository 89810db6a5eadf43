"""A call waits for most of its timeout at an isolated node, although three other nodes could forward it.

Promise (docs/guide/errors.md): if the leader is unreachable from the client alone, another node forwards
the call.

Trigger: the client cannot reach node-5, and its first endpoint reaches no other node. `--control`
isolates the fourth endpoint instead.

Expected: a round of reads takes under 5 s.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import run_main
from harness.network import drop_connections, partition_hosts, start_cluster_on_hosts

GROUP_COUNT = 60
MAX_DURATION_S = 5


def run_case(is_control):
    with start_cluster_on_hosts() as cluster, ThreadPoolExecutor(GROUP_COUNT) as pool:
        client = tiermem.Client(cluster.endpoints)

        def measure_reads():
            groups = [client.group(f"user-{index}", "trip") for index in range(GROUP_COUNT)]
            start_time = time.monotonic()
            with contextlib.suppress(tiermem.UnavailableError):
                list(pool.map(lambda group: group.get("state"), groups))
            return round(time.monotonic() - start_time, 1)

        measure_reads()
        hosts = [node.host for node in cluster.nodes]
        drop_connections("127.0.0.1", hosts[4], "REJECT --reject-with tcp-reset")
        partition_hosts([hosts.pop(3 if is_control else 0)], hosts)
        durations_s = []
        for _ in range(3):
            time.sleep(3)
            durations_s.append(measure_reads())
    print(f"expected: rounds of under {MAX_DURATION_S} s\nactual:   {durations_s}")
    return min(durations_s) >= MAX_DURATION_S


run_main(run_case)
