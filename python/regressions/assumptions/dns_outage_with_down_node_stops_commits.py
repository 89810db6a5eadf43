"""G4: with one node down, every shard serves, and clients see no error.

The nodes advertise DNS names, as those of the Helm chart do, and all connections exist. Both name servers
become unreachable, and one node is killed. With `--control`, the name servers keep answering.
"""

import os
import threading
import time

from _dns import count_lookups, start_name_servers

import tiermem
from harness import Cluster, run_main

OUTAGE_S = 75
VALUE_BYTES = 200 << 10
WRITER_COUNT = 10


def reproduce_bug(is_control):
    with Cluster() as cluster:
        name_servers = start_name_servers(cluster.directory, 2)
        for node in cluster.nodes:
            node.extra_arguments = ["--advertise-host", f"{node.name}.tiermem.test"]
        cluster.start()
        cluster.wait_until_settled()
        groups = [cluster.client.group(f"user-{index}", "group") for index in range(200)]
        for group in groups:
            group.commit(puts={"small": b"value", "large": os.urandom(VALUE_BYTES)})

        for server in name_servers:
            server.is_down = not is_control
        cluster.nodes[4].stop()
        end_time = time.monotonic() + OUTAGE_S
        samples = []

        def repeat_commit(group):
            while time.monotonic() < end_time:
                start_time, error = time.monotonic(), None
                try:
                    group.commit(puts={"large": os.urandom(VALUE_BYTES)})
                except tiermem.TiermemError as cause:
                    error = f"{type(cause).__name__}: {cause}"[:250]
                samples.append((time.monotonic() - start_time, error))
                time.sleep(1)

        threads = [threading.Thread(target=repeat_commit, args=[g]) for g in groups[:WRITER_COUNT]]
        for thread in threads:
            thread.start()
        time.sleep(OUTAGE_S - 10)
        print("pending lookups of each node:", [count_lookups(node) for node in cluster.nodes[:4]])
        for thread in threads:
            thread.join()

        errors = [error for _, error in samples if error]
        slow_count = sum(duration_s > 5 for duration_s, _ in samples)
        print("expected: no commit fails, or takes over 5 s")
        print(
            f"actual: {len(samples)} commits, {len(errors)} errors, {slow_count} over 5 s", end=""
        )
        print(
            f", at most {max(duration_s for duration_s, _ in samples):.2f} s", *errors[:1], sep="\n"
        )
        return bool(errors or slow_count)


run_main(reproduce_bug)
