"""During a rolling upgrade, a shard leader of the released build misses `erasure.deadline`.

Promise: E1 (deleted data leaves all files within `erasure.deadline`).

Trigger: a cluster of the released build (TIERMEM_RELEASED_BINARY) has a deadline of 90 s, and a node that does not lead
the shard is upgraded. An object is deleted from a group whose later writes keep an upload running. The released
build drops each request to rewrite a pack of such a group.

Expected: 100 s after the deletion, the archive does not have the value.

With --control, all nodes are upgraded. The cluster version stays 7.
"""

import os
import time

from harness import BINARY, Cluster, find_files, run_main, select_binary

CONFIG = """
policy.time_scale = 200000
erasure = { deadline = "90s", restart_hold = "5s" }
backup = { max_age = "10s", retention = "5s" }
archive.emulator = { latency_min = "200ms", latency_p99 = "300ms" }
"""


def main(is_control):
    with Cluster(config=CONFIG) as cluster:
        select_binary(os.environ["TIERMEM_RELEASED_BINARY"])
        cluster.start(shard_count=1)
        leader_name = cluster.list_shards()[-1]["leader"]
        follower = next(node for node in cluster.nodes if node.name != leader_name)
        select_binary(BINARY)
        for node in cluster.nodes if is_control else [follower]:
            node.stop()
            node.start()
            cluster.wait_until_healthy()
        group, value = cluster.client.group("app", "chat"), os.urandom(32).hex().encode()
        group.commit({"deleted": value, "kept": os.urandom(1000)})
        group.move("archive")
        archive_directory = cluster.archives[0].data_directory
        assert find_files(archive_directory, value)
        group.commit(deletes=["deleted"])
        end_time = time.monotonic() + 100
        while time.monotonic() < end_time:
            group.commit(appends={"trace": [os.urandom(100)]})
            time.sleep(0.1)
        paths, problems = find_files(archive_directory, value), cluster.list_problems()
        print("expected: 0 objects in the archive have the value")
        print(f"actual:   {len(paths)} objects in the archive have the value, {problems=}")
        return bool(paths)


run_main(main)
