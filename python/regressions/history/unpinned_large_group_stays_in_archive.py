"""A file that was written seconds ago stays in the archive after the archive pin of its namespace is removed.

Promises: P7, a change of a target takes effect without a touch; P1 and B6, data is on NVMe for 62 days after its last use.
Trigger: a group of over 16 MiB gets a commit while it is pinned. The control commits before it sets the pin.
"""

import os
import time

import tiermem
from harness import poll_until, run_main, start_cluster, wait_until

FILE_BYTES = 20 << 20


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        client = cluster.client.with_timeout(60)
        group, puts = (
            client.group("bela", "trip"),
            {"video": tiermem.Put(os.urandom(FILE_BYTES), "blob")},
        )
        group.commit(puts=puts if is_control else {"state": b"Lisbon"})
        client.set_target("bela", "archive")
        wait_until(lambda: group.stat().tier == "archive", 30, "the group is in the archive")
        if not is_control:
            group.commit(puts=puts)
        wait_until(lambda: group.stat().cold_bytes >= FILE_BYTES, 30, "the video is in the archive")
        client.set_target("bela", None)
        is_local = poll_until(lambda: group.stat().cold_bytes == 0, 30)
        explanation, start = group.explain(), time.monotonic()
        group.read([tiermem.ObjectRead("video", length=1000)])
        print("expected: cold_bytes=0 within 30 s after the removal of the pin")
        print(
            f"actual:   cold_bytes={explanation.stat.cold_bytes}; a read takes {(time.monotonic() - start) * 1000:.0f} ms"
        )
        print(
            f"          target={explanation.target}, parts={[(part.tier, part.reason, part.size) for part in explanation.parts]}"
        )
        return not is_local


if __name__ == "__main__":
    run_main(reproduce_bug)
