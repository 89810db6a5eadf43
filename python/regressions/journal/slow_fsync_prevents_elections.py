"""While an fsync takes 400 ms on every node, a shard that loses its leader elects no other.

Promise: G2 (if a leader is killed, the shard serves).

Trigger: LD_PRELOAD delays each fsync of all nodes by FSYNC_DELAY_MS (default 400), and the node
that leads the most shards is killed. The script needs `cc`. With `--control`, the node is killed
without a delay of fsyncs.

Expected: a commit to each of 40 namespaces succeeds within 60 s, which is the time of 150 fsyncs.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import run_main, start_cluster
from harness.fsync_faults import inject_fsync_delay
from harness.membership import get_leader_replicas

DELAY_MS, NAMESPACE_COUNT, TIMEOUT_S = int(os.environ.get("FSYNC_DELAY_MS", "400")), 40, 60


def count_failed_commits(client: tiermem.Client, label: str) -> int:
    def try_commit(index: int) -> str | None:
        try:
            client.group(f"user-{index}", "chat").commit({"state": b"value"})
        except tiermem.TiermemError as error:
            return f"{type(error).__name__}: {error}"

    start_time = time.monotonic()
    with ThreadPoolExecutor(NAMESPACE_COUNT) as pool:
        errors = list(filter(None, pool.map(try_commit, range(NAMESPACE_COUNT))))
    print(
        f"{label}: {len(errors)} of {NAMESPACE_COUNT} commits fail, {time.monotonic() - start_time:.1f} s",
        *errors[:1],
    )
    return len(errors)


def reproduce_bug(is_control: bool) -> bool:
    with inject_fsync_delay() as set_fsync_delay, start_cluster() as cluster:
        cluster.wait_until_settled()
        client = cluster.create_client(timeout_s=TIMEOUT_S)
        leader_id = Counter(
            r["leader_id"] for r in get_leader_replicas(cluster).values()
        ).most_common(1)[0][0]
        name = next(
            node["name"] for node in cluster.get_status()["nodes"] if node["node_id"] == leader_id
        )
        set_fsync_delay(0 if is_control else DELAY_MS)
        count_failed_commits(client, "before the kill")
        cluster.stop_nodes([int(name.removeprefix("node-"))])
        print(f"expected: 0 of {NAMESPACE_COUNT} commits fail after the kill of {name}")
        failure_count = count_failed_commits(client, "actual")
        print(
            "status:",
            [problem for problem in cluster.get_status()["problems"] if "leader" in problem],
        )
        set_fsync_delay(0)
        count_failed_commits(client, "with fast fsyncs again")
        return failure_count > 0


run_main(reproduce_bug)
