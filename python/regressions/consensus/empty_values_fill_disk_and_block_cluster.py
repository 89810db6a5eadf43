"""Commits without payload bytes are never refused, so they fill the disks until the cluster cannot
even delete.

Promise: B5 and P9. A full tier refuses new writes with an explicit error, and commits succeed once
space is freed. L12 excepts only disks that other files have filled.

Trigger: each node has its own file system of 300 MiB with no other file, and `nvme.capacity` is 64
MiB. One client commits objects with metadata and an empty value, as a tag has. There is no fault.

Expected: a commit is refused with TIER_FULL. Other data stays readable, also after a restart, and
the namespace can be deleted.

With --control, each value has one byte. The script needs root for its loop mounts.
"""

import base64
import os
import signal
import time

import tiermem
from harness import Cluster, run_main
from harness.disks import create_ext4

OBJECTS_PER_COMMIT, MAX_COMMIT_COUNT = 100, 2000


def describe_result(call):
    try:
        call()
        return "ok"
    except tiermem.TiermemError as error:
        return type(error).__name__


def main(is_control):
    with Cluster(config='[nvme]\ncapacity = "64 MiB"\n') as cluster:
        for node in cluster.nodes:
            create_ext4(node, 300)
        cluster.start()
        client, value = tiermem.Client(cluster.endpoints), b"x" if is_control else b""
        other_group = client.group("bela", "trip")
        other_group.commit(puts={"state": b"value"})

        def commit_objects():
            def create_put():
                return tiermem.Put(
                    value, metadata={"key": base64.b64encode(os.urandom(3000)).decode()}
                )

            puts = {f"object-{index}": create_put() for index in range(OBJECTS_PER_COMMIT)}
            client.group("bulk", f"group-{commit_count}").commit(puts=puts)

        for commit_count in range(MAX_COMMIT_COUNT):
            if (commit_result := describe_result(commit_objects)) != "ok":
                break
            time.sleep(0.1)
        time.sleep(10)
        results = {
            "commit": commit_result,
            "read": describe_result(lambda: other_group.get("state")),
        }
        results["deletion"] = describe_result(lambda: client.delete_namespace("bulk"))
        free_bytes = [os.statvfs(node.mount_point).f_bavail * 4096 for node in cluster.nodes]
        for node in cluster.nodes:
            node.stop(signal.SIGTERM)
        for node in cluster.nodes:
            node.start()
        results["read after restart"] = describe_result(lambda: other_group.get("state"))
        expected_results = {**dict.fromkeys(results, "ok"), "commit": "TierFullError"}
        print(f"{commit_count} commits were acknowledged; free bytes of the nodes: {free_bytes}")
        print(f"expected: {expected_results}")
        print(f"actual:   {results}")
        return results != expected_results


run_main(main)
