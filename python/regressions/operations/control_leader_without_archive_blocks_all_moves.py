"""If only the control leader cannot reach the archive, no shard of the cluster can move a group to it.

Promises: B7 and P3 (groups are demoted and moved), and G5: migrations work even without the control group.

Trigger: each node reaches the archive through its own TCP proxy. That of the control leader closes all
connections. The archive and the other nodes, among them the leader of the data shard, are intact.

Expected: a move to the archive succeeds within MOVE_TIMEOUT_S, as it does if that node is down.
With `--control`, a node that leads nothing loses the archive.
"""

import contextlib
import os
import subprocess
import time

from _archive_proxy import (
    PROXY_PORT_OFFSET,
    ArchiveProxy,
    list_leader_numbers,
    restart_behind_proxy,
)

from harness import run_main, start_cluster
from harness.values import write_groups

MOVE_TIMEOUT_S = int(os.environ.get("MOVE_TIMEOUT_S", "30"))


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5, shard_count=1) as cluster:
        proxies = {}
        for number, node in cluster.nodes_by_number.items():
            proxies[number] = ArchiveProxy(node.port + PROXY_PORT_OFFSET, cluster.archives[0].port)
            restart_behind_proxy(cluster, number)
        for _ in range(8):
            cluster.wait_until_settled(stable_s=3)
            control_leader, shard_leader = leaders = list_leader_numbers(cluster)
            if control_leader != shard_leader:
                break
            restart_behind_proxy(cluster, control_leader)
        else:
            raise RuntimeError(f"one node leads both shards: {leaders=}")
        write_groups(cluster.create_client(), "user", 2, 5_000)
        cluster.run_checked_command("move", "user-0/group", "archive")

        blocked_number = (
            min(set(cluster.nodes_by_number) - set(leaders)) if is_control else control_leader
        )
        proxies[blocked_number].is_blocked = True
        is_moved, start_time = False, time.monotonic()
        with contextlib.suppress(subprocess.TimeoutExpired):
            arguments = ("move", "user-1/group", "archive")
            is_moved = cluster.run_command(*arguments, timeout_s=MOVE_TIMEOUT_S).returncode == 0
        print(f"{blocked_number=}, duration_s={time.monotonic() - start_time:.1f}")
        print(f"leaders before: {leaders}, after: {list_leader_numbers(cluster)}")
        status = cluster.try_get_status()
        print(f"healthy={status['healthy']}, warnings={str(status['warnings'])[:1200]}")
        print("expected: is_moved=True")
        print(f"actual:   {is_moved=}")
        return not is_moved


if __name__ == "__main__":
    run_main(reproduce_bug)
