"""A replica of a large shard needs a further snapshot, because the leader truncates its log.

Promises: G3, G10 and G5.

Trigger: one shard has OBJECT_COUNT small objects, and clients overwrite them at a constant rate.
One node restarts with an empty disk. The script takes two to four minutes.
--control  `cluster.log_retention = "4 GiB"`, with the same data and load.

Expected: the node needs one snapshot of the shard, and becomes active under the load.
"""

import multiprocessing
import random
import time

import tiermem
from harness import Cluster, SetupError, run_main

# The metadata of such a commit excludes the one-round path, and thus ATTACHMENTS-3.
WRITER_COUNT, PUTS_PER_COMMIT = 6, 250
OBJECT_COUNT = 2_100_000
COMMITS_PER_SECOND = 90
MAX_WASTED_COUNT, CATCH_UP_TIMEOUT_S = 1, 600
VALUE = tiermem.Put(b"v" * 64, metadata={"source": "m" * 300})


def commit_objects(group, first_index, object_count):
    group.commit({f"{index:08}": VALUE for index in range(first_index, first_index + object_count)})


def run_writer(endpoints, writer_index, load_barrier, commit_count):
    group = tiermem.Client(endpoints, timeout=60).group("memories", f"group-{writer_index}")
    object_count = OBJECT_COUNT // WRITER_COUNT
    for first_index in range(0, object_count, 1000):
        commit_objects(group, first_index, 1000)
    load_barrier.wait()
    while True:
        next_time = time.monotonic() + WRITER_COUNT / COMMITS_PER_SECOND
        commit_objects(group, random.randrange(object_count - PUTS_PER_COMMIT), PUTS_PER_COMMIT)
        with commit_count.get_lock():
            commit_count.value += 1
        time.sleep(max(0, next_time - time.monotonic()))


def get_replicas(cluster, node):
    """Returns the status of the replicas of shard 1 on its leader and on `node`, or `None`."""
    leader, follower = None, None
    for entry in cluster.list_node_statuses():
        for replica in entry["replicas"]:
            if replica["shard_id"] == 1 and entry["name"] == node.name:
                follower = replica
            elif replica["shard_id"] == 1 and replica["leader_id"] == entry["node_id"]:
                leader = replica
    return leader, follower


def observe_catch_up(cluster, commit_count):
    node = cluster.nodes[3]
    node.destroy()
    node.start()
    start_time, first_count, wasted_count, is_active = (
        time.monotonic(),
        commit_count.value,
        0,
        False,
    )
    while not is_active and wasted_count < MAX_WASTED_COUNT:
        time.sleep(5)
        elapsed_s = time.monotonic() - start_time
        if elapsed_s > CATCH_UP_TIMEOUT_S:
            raise SetupError(f"no result after CATCH_UP_TIMEOUT_S={CATCH_UP_TIMEOUT_S}")
        snapshot_count = len(node.list_log_lines("installed a snapshot shard=1 "))
        leader, follower = get_replicas(cluster, node)
        is_active = bool(follower and follower["active"])
        if not (leader and follower):
            continue
        # The follower may have received more entries than it has applied.
        if follower["applied_index"] + 100 < leader["first_log_index"]:
            wasted_count = snapshot_count
        print(
            f"{elapsed_s:4.0f} s, {(commit_count.value - first_count) / elapsed_s:.0f} commits/s,",
            f"{snapshot_count} snapshots, applied_index={follower['applied_index']};",
            f"the leader has the entries {leader['first_log_index']} to {leader['applied_index']}",
        )
    print("expected: 0 snapshots are followed by a gap in the log, active=True")
    print(f"actual:   {wasted_count}, active={is_active};", cluster.list_problems())
    return wasted_count > 0


def main(is_control):
    config = 'cluster.log_retention = "4 GiB"\n' if is_control else ""
    context = multiprocessing.get_context("spawn")
    with Cluster(5, config) as cluster:
        cluster.start(shard_count=1)
        load_barrier, commit_count = context.Barrier(WRITER_COUNT + 1), context.Value("q")
        writers = [
            context.Process(
                target=run_writer, args=(cluster.endpoints, index, load_barrier, commit_count)
            )
            for index in range(WRITER_COUNT)
        ]
        try:
            for writer in writers:
                writer.start()
            load_barrier.wait(400)
            cluster.wait_until_healthy()
            return observe_catch_up(cluster, commit_count)
        finally:
            for writer in writers:
                writer.kill()


if __name__ == "__main__":
    run_main(main)
