"""An object that was read seconds ago stays in the archive after the removal of its archive pin.

Promises: P3, a read is a touch; P1 and P7, without a target, data is on NVMe for 62 days after a
touch, and the change of a target needs no touch.
Trigger: the object was written 100 days ago, and is read while it is pinned. The control reads it
after the removal of the pin.
"""

import os
import time

import tiermem
from harness import poll_until, run_main, start_cluster, wait_until

PHOTO_BYTES = 100_000


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        group = cluster.client.with_timeout(60).group("bela", "trip")
        photo = tiermem.Put(os.urandom(PHOTO_BYTES), "blob")
        group.commit(puts={"photo": photo}, idle_time=100 * 86400)
        group.set_target("archive", object_name="photo")
        group.commit(puts={"state": b"Lisbon"})
        wait_until(lambda: group.stat().cold_bytes == PHOTO_BYTES, 40, "the photo is archived")
        if not is_control:
            group.get("photo")
        time.sleep(1)
        group.set_target(None, object_name="photo")
        if is_control:
            group.get("photo")
        is_local = poll_until(lambda: group.stat().cold_bytes == 0, 15)
        parts = [(part.tier, part.reason, part.size) for part in group.explain().parts]
        print("expected: cold_bytes=0 within 15 s after the removal of the pin")
        print(f"actual:   cold_bytes={group.stat().cold_bytes}, parts={parts}")
        return not is_local


if __name__ == "__main__":
    run_main(reproduce_bug)
