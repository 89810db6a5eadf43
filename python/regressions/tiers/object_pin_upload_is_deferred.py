"""The upload of an object that is pinned to the archive waits for a larger pack, in a busy loop.

Promises: P4, and placement.md (with a pin to the archive "each commit is uploaded at once"; "Moves,
pins, overdue imports and space relief never wait" for the collection of small uploads).

Trigger: with default settings, one object of a group is pinned to the archive and overwritten 20
times. With `--control` the whole group is pinned.

Expected: each value is only in the archive within 20 s, and the idle cluster then appends no Raft
entries.
"""

import os
import time

from harness import launch_cluster, poll_until, run_main

COMMIT_COUNT, FILE_BYTES = 20, 1000


def count_entries(cluster):
    return sum(replica["applied_index"] for replica in cluster.get_status()["nodes"][0]["replicas"])


def check_uploads(is_control):
    with launch_cluster() as cluster:
        group = cluster.client.group("app", "chat")
        group.commit({"state": b"value", "file": os.urandom(FILE_BYTES)})
        group.set_target("archive", object_name=None if is_control else "file")
        upload_count = 0
        while upload_count < COMMIT_COUNT:
            group.commit({"file": os.urandom(FILE_BYTES)})
            if not poll_until(lambda: group.stat().cold_bytes >= FILE_BYTES, 20, interval_s=0.25):
                break
            upload_count += 1
        time.sleep(15)  # The files of the overwritten values are collected meanwhile.
        initial_entry_count = count_entries(cluster)
        time.sleep(10)
        print(f"expected: {COMMIT_COUNT} values are uploaded")
        print(
            f"actual:   {upload_count}; then {count_entries(cluster) - initial_entry_count} Raft entries in 10 idle seconds"
        )
        return upload_count < COMMIT_COUNT


run_main(check_uploads)
