"""A move that is refused with CONFLICT drops the touch of an earlier read, so the data that was read stays archived.

Promises: A9, a refused call has no effect; P3 and P4, a read is a touch, and promotes what it has read.
Trigger: a read of a cold object, and then a move to the archive of its group, which has an object with an NVMe pin.
The control leaves out the move.
"""

import os

import tiermem
from harness import SetupError, poll_until, run_main, start_cluster, wait_until

GROUP_COUNT = 10


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        groups = [cluster.client.group("bela", f"trip-{index}") for index in range(GROUP_COUNT)]
        for group in groups:
            group.commit(puts={"photo": os.urandom(20_000)}, idle_time=100 * 86400)
            group.commit(puts={"state": b"Lisbon"})
            group.set_target("nvme", object_name="state")
        wait_until(
            lambda: all(group.stat().cold_bytes == 20_000 for group in groups),
            60,
            "all photos are archived",
        )
        for group in groups:
            # This read is no touch. It fills the cache, so that the next one returns at once.
            group.get("photo", touch=False)
            group.get("photo")
            if not is_control:
                try:
                    group.move("archive")
                    raise SetupError("the move against the pin has succeeded")
                except tiermem.ConflictError:
                    pass

        def count_cold_groups():
            return sum(group.stat().cold_bytes > 0 for group in groups)

        poll_until(lambda: not count_cold_groups(), 20)
        print(f"expected: 0 of {GROUP_COUNT} photos are only in the archive 20 s after their read")
        print(f"actual:   {count_cold_groups()}")
        return count_cold_groups()


if __name__ == "__main__":
    run_main(reproduce_bug)
