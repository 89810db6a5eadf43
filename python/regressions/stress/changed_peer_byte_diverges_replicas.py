"""One changed bit in the traffic to a follower renames an object on that replica, and nothing detects it.

Promise: B1, B2 and G1: a read returns each acknowledged write.
Trigger: no TLS. A proxy changes one bit of the object name on its way to one follower, which later becomes the leader.
`--control` forwards the bytes unchanged. `--value` changes one bit of the value instead, which halts a replica.
Expected: every leader returns the acknowledged object, and the cluster is healthy.
"""

import random
import sys
import time

from _byte_proxy import ByteProxy

import tiermem
from harness import SetupError, poll_until, run_main, start_cluster
from harness.grpc_api import find_leader
from harness.network import run_iptables
from harness.servers import BASE_GROUP_ID

NAME, VALUE = "invoice-2026-a", b"balance=1000;"


def show_bug(is_control):
    proxies = [ByteProxy(7501 + 4 * index, 7401 + 4 * index) for index in range(5)]
    for index in range(5):
        match = (
            f"-m owner --gid-owner {BASE_GROUP_ID}-{BASE_GROUP_ID + 4} --dport {7401 + 4 * index}"
        )
        run_iptables(f"-t nat -A OUTPUT -p tcp {match} -j DNAT --to 127.0.0.1:{7501 + 4 * index}")
    with start_cluster(shard_count=1) as cluster:
        cluster.wait_until_settled()
        group = cluster.client.group("n", "g")
        group.commit({"first": b"1"})
        leader = find_leader(cluster, "n", "g")
        followers = [index for index in range(5) if index != leader]
        if not is_control:
            pair = (
                (VALUE, b"balance=9000;")
                if "--value" in sys.argv
                else (NAME.encode(), b"invoice-2026-c")
            )
            # Only two followers get the value, and they share one change.
            for follower in followers if "--value" in sys.argv else followers[:1]:
                proxies[follower].replace_once(*pair, proxies)
        print("acknowledged:", group.commit({NAME: VALUE}))
        time.sleep(3)
        change_count = sum(proxy.change_count for proxy in proxies)
        if not is_control and not change_count:
            raise SetupError("the proxy has changed no byte")
        print(
            f"changed bits: {change_count}; healthy: {cluster.is_healthy()}",
            cluster.list_problems(),
        )
        if "--value" in sys.argv:
            return not poll_until(cluster.is_healthy, 30)
        expected, results = {"first": b"1", NAME: VALUE}, {}
        for _ in range(14):
            leader = find_leader(cluster, "n", "g")
            objects = group.read(ranges=[tiermem.RangeRead()]).ranges[0].objects
            results[leader] = {item.name: item.data for item in objects}
            if followers[0] in results:
                break
            # Two paused nodes leave three candidates, of which one is the follower with the changed entry.
            other = random.choice(
                [index for index in range(5) if index not in (leader, followers[0])]
            )
            for index in (leader, other):
                cluster.nodes[index].pause()
            time.sleep(3)
            survivors = cluster.create_client(
                [index + 1 for index in range(5) if index not in (leader, other)], 20
            )
            objects = survivors.group("n", "g").read(ranges=[tiermem.RangeRead()]).ranges[0].objects
            actual = {item.name: item.data for item in objects}
            for index in (leader, other):
                cluster.nodes[index].resume()
            if actual != expected:
                results["after the failover"] = actual
                break
            time.sleep(2)
        print("expected:", expected)
        print("actual, by leader:", results)
        print("healthy:", poll_until(cluster.is_healthy, 10), cluster.list_problems())
        return any(actual != expected for actual in results.values())


run_main(show_bug)
