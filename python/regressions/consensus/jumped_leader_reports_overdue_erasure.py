"""A deletion under a jumped leader makes `status` report an overdue erasure after some seconds.

Promise: docs/operations/clocks.md. Two wrong clocks only delay TTLs and the retention of backups.

Trigger: two of five nodes are down, and both clocks of the leader jump forward by two days. A group is
deleted. The two nodes then start, so the leader returns to the correct time.

Expected: `status` reports no overdue erasure, because the deadline is one day.

With --control, the clocks do not jump.
"""

import time

from _machine_pause import install_clock_offsets, jump_clocks

import tiermem
from harness import Cluster, run_main


def main(is_control):
    with Cluster() as cluster:
        install_clock_offsets(cluster)
        cluster.start(shard_count=1)
        group = tiermem.Client(cluster.endpoints).group("bela", "chat")
        for node in cluster.nodes[3:]:
            node.stop()
        group.commit({"state": b"value"})
        cluster.run_command("backup").check_returncode()
        leader_name = cluster.list_shards()[-1]["leader"]
        if not is_control:
            jump_clocks(next(node for node in cluster.nodes if node.name == leader_name), 2 * 86400)
        group.delete()
        time.sleep(5)
        for node in cluster.nodes[3:]:
            node.start()
        time.sleep(15)
        cluster.poll_until_healthy(30)
        problems = cluster.list_problems()
        print(f"expected: problems=[]\nactual:   {problems=}")
        return any("erasure is behind" in problem for problem in problems)


run_main(main)
