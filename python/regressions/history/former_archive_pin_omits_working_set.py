"""A large archived group that once had an archive pin returns without its working set.

Promise: P4, a touch of an archived group of over 16 MiB also promotes up to 4 MiB of its newest
states, vectors and records.
Trigger: the group entered the archive under a pin, which was removed after `recall_window`.
The control sets no pin.
"""

import os
import time

import tiermem
from harness import poll_until, run_main, start_cluster, wait_until

IDLE_TIME_S = 100 * 86400
VIDEO_BYTES, PHOTO_BYTES, STATE_BYTES = 20 << 20, 100_000, 5000


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        client = cluster.client.with_timeout(60)
        group = client.group("bela", "trip")
        if not is_control:
            client.set_target("bela", "archive")
        for name, size, kind in [
            ("video", VIDEO_BYTES, "blob"),
            ("photo", PHOTO_BYTES, "blob"),
            ("state", STATE_BYTES, "state"),
        ]:
            group.commit(puts={name: tiermem.Put(os.urandom(size), kind)}, idle_time=IDLE_TIME_S)
        total_bytes = VIDEO_BYTES + PHOTO_BYTES + STATE_BYTES
        wait_until(lambda: group.stat().cold_bytes == total_bytes, 40, "the group is archived")
        client.set_target("bela", None)
        group.get("photo")
        wait_until(lambda: group.stat().cold_bytes < total_bytes, 30, "the photo is promoted")
        has_working_set = poll_until(lambda: group.stat().cold_bytes == VIDEO_BYTES, 15)
        cold_bytes, start_time = group.stat().cold_bytes, time.monotonic()
        group.get("state")
        duration_ms = (time.monotonic() - start_time) * 1000
        print(f"expected: cold_bytes={VIDEO_BYTES}, because the state returns with the photo")
        print(f"actual:   cold_bytes={cold_bytes}; a read of the state takes {duration_ms:.0f} ms")
        return not has_working_set


if __name__ == "__main__":
    run_main(reproduce_bug)
