"""A jump of the leader's clocks ends its wait for a dispute, so it starts TTLs in the future.

Promise: docs/reference/placement.md. A TTL starts when the clocks agree again, or after a wait as long as their
difference.

Trigger: two of five nodes are down, and a follower is 60 s ahead. A group with a TTL of 5 s is
committed. Both clocks of the leader then jump forward by a day, and the two nodes start.

Expected: the group expires within 30 s of their start.

With --control, the clocks of the leader do not jump.
"""

import time

from _machine_pause import install_clock_offsets, jump_clocks

import tiermem
from harness import Cluster, poll_until, run_main


def main(is_control):
    with Cluster() as cluster:
        install_clock_offsets(cluster)
        cluster.start(shard_count=1)
        client = tiermem.Client(cluster.endpoints)
        client.set_ttl("bela", 5)
        for node in cluster.nodes[3:]:
            node.stop()
        client.get_overrides("bela")
        leader_name = cluster.list_shards()[-1]["leader"]
        leader, follower, _ = sorted(cluster.nodes[:3], key=lambda node: node.name != leader_name)
        jump_clocks(follower, 60)
        client.group("bela", "chat").commit({"state": b"value"})
        time.sleep(3)
        assert cluster.list_shards()[-1]["leader"] == leader.name, "the leader has changed"
        if not is_control:
            jump_clocks(leader, 86400)
        time.sleep(3)
        for node in cluster.nodes[3:]:
            node.start()
        has_expired = poll_until(lambda: not list(client.list_groups("bela")), 30)
        if not has_expired:
            print(f"the group expires in {client.group('bela', 'chat').explain().expiry_delay}")
        return not has_expired


run_main(main)
