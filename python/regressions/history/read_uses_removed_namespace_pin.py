"""A read that follows the removal of the archive pin of a large namespace promotes nothing.

Promises: P7, overrides are linearizable; P3 and P4, a read is a touch, and promotes what it reads.
Trigger: the namespace has 10,000 groups, and the read follows the removal at once. The control
waits 3 s between the two calls.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import poll_until, run_main, start_cluster, wait_until

GROUP_COUNT, ROUND_COUNT = 10_000, 2
VIDEO_BYTES, PHOTO_BYTES = 17 << 20, 100_000


def reproduce_bug(is_control):
    with start_cluster(config="split.automatic = false\n", shard_count=1) as cluster:
        client, failure_count = cluster.client.with_timeout(60), 0
        groups = [client.group("bela", f"chat-{index:05}") for index in range(GROUP_COUNT)]
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda group: group.commit(puts={"state": b"Lisbon"}), groups))
        for index in range(ROUND_COUNT):
            group, total_bytes = client.group("bela", f"trip-{index}"), VIDEO_BYTES + PHOTO_BYTES
            for name, size in [("video", VIDEO_BYTES), ("photo", PHOTO_BYTES)]:
                put = tiermem.Put(os.urandom(size), "blob")
                group.commit(puts={name: put}, idle_time=100 * 86400)
            wait_until(lambda: group.stat().cold_bytes == total_bytes, 40, "the group is archived")
            client.set_target("bela", "archive")
            time.sleep(3)
            # This read is no touch. It fills the cache, so that the next one returns at once.
            group.get("photo", touch=False)
            client.set_target("bela", None)
            if is_control:
                time.sleep(3)
            group.get("photo")
            failure_count += not poll_until(lambda: group.stat().cold_bytes <= VIDEO_BYTES, 15)
            print(f"expected: cold_bytes={VIDEO_BYTES}; actual: {group.stat().cold_bytes}")
        return failure_count


if __name__ == "__main__":
    run_main(reproduce_bug)
