"""Checks G13: the scrub reads every segment once in each `nvme.scrub_interval`.

The cluster is idle, and has no fault. inotify shows when the scrub opens each segment of one node.
Expected: no segment stays unread for more than 1.3 intervals. With `--control`, the node has one segment.
"""

import ctypes
import itertools
import os
import select
import struct
import time
from collections import defaultdict

from harness import SetupError, run_main, start_cluster
from harness.values import write_groups

INTERVAL_S = 8
OBSERVATION_S = 7 * INTERVAL_S
MAX_GAP_S = 1.3 * INTERVAL_S
CONFIG = f'[nvme]\ncapacity = "64 MiB"\nscrub_interval = "{INTERVAL_S}s"\n'
IN_OPEN = 0x20


def record_open_times(directory):
    libc, open_times = ctypes.CDLL(None), defaultdict(list)
    descriptor = libc.inotify_init()
    libc.inotify_add_watch(descriptor, bytes(directory), IN_OPEN)
    deadline = time.monotonic() + OBSERVATION_S
    while time.monotonic() < deadline:
        events = (
            os.read(descriptor, 1 << 16) if select.select([descriptor], [], [], 0.2)[0] else b""
        )
        while events:
            end = 16 + struct.unpack_from("I", events, 12)[0]
            name, events = events[16:end].rstrip(b"\0"), events[end:]
            if name.endswith(b".segment"):
                open_times[name].append(time.monotonic())
    return open_times


def run_case(is_control):
    with start_cluster(5, CONFIG) as cluster:
        write_groups(cluster.client, "user", 1 if is_control else 80, 400_000)
        time.sleep(INTERVAL_S + 6)
        directories = [node.data_directory / "segments" for node in cluster.nodes]
        open_times = record_open_times(max(directories, key=lambda path: len(os.listdir(path))))
    gaps_s = [
        later - earlier
        for times in open_times.values()
        for earlier, later in itertools.pairwise(times)
    ]
    if not gaps_s:
        raise SetupError("the scrub has read no segment twice")
    late_count = sum(gap_s > MAX_GAP_S for gap_s in gaps_s)
    print(f"expected: each of {len(open_times)} segments is read every {INTERVAL_S} s")
    print(
        f"actual:   the longest gap is {max(gaps_s):.1f} s; {late_count} of {len(gaps_s)} exceed {MAX_GAP_S} s"
    )
    return late_count > 0


run_main(run_case)
