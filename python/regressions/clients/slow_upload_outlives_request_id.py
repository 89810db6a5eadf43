"""An upload that makes steady progress fails if it lasts longer than the deduplication window.

Promise (A2, C3; api.md): an object may have 1 GiB, files stream, and for a large value the timeout
"limits the time without progress". Only an upload that sends nothing for 10 minutes may fail.

Trigger: a file of 80 MiB is uploaded at a constant rate for longer than
`cluster.deduplication_window`. There is no fault. The script sets the window to 10 s;
`--default-window` keeps 15 minutes and runs for 18. `--control` uploads the file at full speed.

Expected: the commit succeeds.
"""

import os
import sys
import time

import tiermem
from harness import launch_cluster, run_main

CHUNK_COUNT = 80


class ThrottledFile:
    def __init__(self, duration_s: float, other_group: tiermem.Group) -> None:
        self.delay_s, self.remaining_count, self.other_group = (
            duration_s / CHUNK_COUNT,
            CHUNK_COUNT,
            other_group,
        )

    def read(self, size: int) -> bytes:
        if self.remaining_count == 0:
            return b""
        self.remaining_count -= 1
        # The shard raises its request floor only if it has results of other commits to remove.
        self.other_group.commit(puts={"state": b"x"})
        time.sleep(self.delay_s)
        return os.urandom(1 << 20)


def check_upload(is_control: bool) -> bool:
    has_default_window = "--default-window" in sys.argv
    config = "" if has_default_window else '[cluster]\ndeduplication_window = "10s"\n'
    duration_s = 0 if is_control else 1050 if has_default_window else 45
    with launch_cluster(config=config) as cluster:
        client = tiermem.Client(cluster.endpoints)
        print(f"expected: the upload of {CHUNK_COUNT} MiB in {duration_s} s succeeds")
        try:
            file = ThrottledFile(duration_s, client.group("bela", "other"))
            print("actual:  ", client.group("bela", "trip").commit(puts={"video": file}))
        except tiermem.TiermemError as error:
            print("actual:  ", repr(error))
            return True
    return False


run_main(check_upload)
