"""A pin to the archive has no effect after the hold of a `move` should have ended.

Promises: P3 (a move holds until the next touch), P4 (the most specific target applies without a
touch) and placement.md ("A changed target ends the hold of a move"; with a pin to the archive "each
commit is uploaded at once").

Triggers, with default settings:
commit A group that is pinned to the archive is moved to NVMe. The next touch is a commit.
target A group with a target of 50 ms, of which one object is pinned to NVMe, is moved to NVMe. The
group is then pinned to the archive. With `--control` the moves are left out.

Expected: the payloads that are pinned to the archive lose their local copies within 20 s.
"""

import os

from harness import launch_cluster, poll_until, run_main

FILE_BYTES = 100_000


def check_pins(is_control):
    with launch_cluster() as cluster:
        committed, retargeted = (cluster.client.group("app", name) for name in ("commit", "target"))
        committed.commit({"file": os.urandom(FILE_BYTES)})
        committed.set_target("archive")
        retargeted.commit({"state": b"value", "file": os.urandom(FILE_BYTES)})
        retargeted.set_target("nvme", object_name="state")
        retargeted.set_target(0.05)
        poll_until(lambda: committed.stat().tier == "archive", 20, interval_s=0.25)
        for group in [] if is_control else [committed, retargeted]:
            group.move("nvme")
        committed.commit({"file": os.urandom(FILE_BYTES)})
        retargeted.set_target("archive")

        groups = [committed, retargeted]
        is_archived = poll_until(
            lambda: all(group.stat().cold_bytes == FILE_BYTES for group in groups),
            20,
            interval_s=0.25,
        )
        for group in groups:
            explanation = group.explain()
            print(f"{group.name}: expected cold_bytes={FILE_BYTES}")
            print(
                f"{group.name}: actual   cold_bytes={group.stat().cold_bytes}, parts={explanation.parts}"
            )
        return not is_archived


run_main(check_pins)
