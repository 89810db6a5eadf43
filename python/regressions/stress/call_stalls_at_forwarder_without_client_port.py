"""A client keeps a forwarder that cannot reach the gRPC port of the leader, although three other nodes can.

Promise: G4: if a leader is cut off, clients see a pause of a second or two but no error. A11: any node forwards.
Trigger: the client and one follower cannot reach the gRPC port of the leader; each follower is tried in turn.
`--control` blocks only the client.
Expected: each call succeeds within 5 s.
"""

import os
import time

import tiermem
from harness import run_main, start_cluster
from harness.grpc_api import find_leader
from harness.network import remove_partitions, run_iptables


def show_bug(is_control):
    with start_cluster(shard_count=1) as cluster:
        cluster.wait_until_settled()
        failure_count = 0
        print("expected: 3 successful commits within 5 s in each round")
        for follower in cluster.nodes:
            leader = cluster.nodes[find_leader(cluster, "n", "g")]
            if follower is leader:
                continue
            group = tiermem.Client(cluster.endpoints).group("n", "g")
            group.commit({"o": b"1"})
            for group_id in [os.getgid()] + [follower.group_id] * (not is_control):
                run_iptables(
                    f"-A OUTPUT -p tcp --dport {leader.port} -m owner --gid-owner {group_id} -j DROP"
                )
            results = []
            for _ in range(3):
                start_time = time.monotonic()
                try:
                    group.commit({"o": b"2"})
                    result = "OK"
                except tiermem.TiermemError as error:
                    result, failure_count = type(error).__name__, failure_count + 1
                failure_count += time.monotonic() - start_time > 5
                results.append(f"{result} after {time.monotonic() - start_time:.1f} s")
            print(f"actual, with leader {leader.name} and follower {follower.name}:", results)
            remove_partitions()
            if failure_count:
                break
        return failure_count


run_main(show_bug)
