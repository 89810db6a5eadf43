"""A group expires right after its commit, because its TTL has run during the replacement of copies.

Promise: P6 (a TTL deletes a group after that much real time since its last commit).

Trigger: while a file of 96 MiB is uploaded into a namespace with a TTL, the followers restart one by
one, each time until `healthy`. From the end of the file on, all nodes share 100 Mbit/s.

Expected: the group exists for the TTL, counted from the last read that found it absent.

With --control, no follower restarts.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import Cluster, run_checked, run_main
from harness.uploads import PausingFile

FILE_BYTES, LINK_RATE, TTL_S, TOLERANCE_S = 96 << 20, "100mbit", 15, 1.5
# A transfer of the leadership would interrupt the upload, which is too large for a retry (QUORUM-84).
CONFIG = '[cluster]\nslow_node_margin = "1h"\n'


def main(is_control):
    with Cluster(config=CONFIG) as cluster, ThreadPoolExecutor(1) as executor:
        cluster.start(shard_count=1)
        nodes = cluster.list_node_statuses()
        leader_id = next(
            replica["leader_id"] for replica in nodes[0]["replicas"] if replica["shard_id"] == 1
        )
        leader_name = next(node["name"] for node in nodes if node["node_id"] == leader_id)

        def restart_followers():
            for node in cluster.nodes:
                if node.name != leader_name and not is_control:
                    node.stop(signal.SIGTERM)
                    node.start()
                assert cluster.poll_until_healthy(30), (
                    f"the cluster is not healthy after the restart of {node.name}"
                )
            run_checked(
                "tc",
                *f"qdisc replace dev lo root tbf rate {LINK_RATE} burst 512kb latency 100ms".split(),
            )

        client = tiermem.Client(cluster.endpoints, timeout=120)
        client.set_ttl("user", TTL_S)
        group, absent_time = client.group("user", "files"), time.monotonic()
        put = tiermem.Put(PausingFile(FILE_BYTES, restart_followers), kind="blob")
        commit = executor.submit(group.commit, {"video": put})
        while not commit.done():
            read_time = time.monotonic()
            if not group.stat().version and not commit.done():
                absent_time = read_time
            time.sleep(0.05)
        commit.result()
        while group.stat().version and time.monotonic() < absent_time + TTL_S:
            time.sleep(0.05)
        lifetime_s = time.monotonic() - absent_time
        print(f"expected: lifetime_s >= {TTL_S}")
        print(f"actual:   lifetime_s={lifetime_s:.1f}")
        return lifetime_s < TTL_S - TOLERANCE_S


run_main(main)
