"""The snapshots of an empty node time out until the repair of all payload copies has ended.

Promise (P6): a node that returns with an empty disk catches up. After a power cut, a shard serves no
call until then.

Trigger: node-2 returns while the copies of node-1 are repaired at a low `scheduler.rate`, which stands
for a busy disk. `--control` uses the default rate.

Expected: all replicas of node-2 are active within 30 s.
"""

import contextlib
import itertools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import SetupError, poll_until, run_main
from harness.network import start_cluster_on_hosts

CONFIG = '[scheduler]\nmode = "fixed"\nrate = "1 MB"\n'
GROUP_COUNT = 200
PAYLOAD_COUNT = 3000
REJOIN_TIMEOUT_S = 30


def run_foreground_load(client):
    """The scheduler paces background work only while clients are active."""
    for index in itertools.cycle(range(GROUP_COUNT)):
        with contextlib.suppress(tiermem.TiermemError):
            client.group(f"user-{index}", "active").commit(puts={"state": b"1"})
        time.sleep(0.01)


def run_case(is_control):
    with start_cluster_on_hosts(config="" if is_control else CONFIG) as cluster:
        client = tiermem.Client(cluster.endpoints, timeout=60)

        def put_payload(index):
            group = client.group(f"user-{index % GROUP_COUNT}", "memories")
            group.commit(puts={str(index): os.urandom(200_000)})

        def replace_disk(node):
            node.stop()
            node.erase_directory()
            node.start()

        def count_active_replicas():
            replicas = cluster.get_status()["nodes"][1]["replicas"]
            return sum(replica["active"] for replica in replicas)

        with ThreadPoolExecutor(16) as pool:
            list(pool.map(put_payload, range(PAYLOAD_COUNT)))
        for _ in range(8):
            threading.Thread(target=run_foreground_load, args=[client], daemon=True).start()
        expected_count = count_active_replicas()
        replace_disk(cluster.nodes[0])
        if not poll_until(
            lambda: cluster.get_status()["migrations"]["pending"] >= 100, 120, interval_s=0.3
        ):
            raise SetupError("fewer than 100 repairs are pending after 120 s")
        time.sleep(3)
        replace_disk(cluster.nodes[1])
        start_time = time.monotonic()
        poll_until(lambda: count_active_replicas() == expected_count, 3 * REJOIN_TIMEOUT_S, 1)
        duration_s = time.monotonic() - start_time
        print(f"expected: {expected_count} active replicas within {REJOIN_TIMEOUT_S} s")
        print(f"actual:   {count_active_replicas()} after {duration_s:.0f} s")
        return duration_s > REJOIN_TIMEOUT_S


run_main(run_case)
