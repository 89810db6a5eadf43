"""Checks G13: the scrub reads every segment in each `nvme.scrub_interval`, also across a restart.

The cluster is idle. One node restarts four times, 1.5 intervals apart.
inotify shows when the scrub opens each of its segments; the reads of a start do not count.

Expected: no segment stays unread for more than 1.5 intervals. `--control` omits the restarts.
"""

import ctypes
import itertools
import os
import select
import signal
import struct
import time
from collections import defaultdict

from harness import SetupError, run_main, start_cluster
from harness.values import write_groups

INTERVAL_S = 8
MAX_GAP_S = 1.5 * INTERVAL_S
CONFIG = f'[nvme]\ncapacity = "64 MiB"\nscrub_interval = "{INTERVAL_S}s"\n'
IN_OPEN = 0x20


def read_open_events(descriptor, duration_s):
    """Yields the name and the time of each opening of a segment."""
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        is_ready = select.select([descriptor], [], [], 0.05)[0]
        events = os.read(descriptor, 1 << 16) if is_ready else b""
        while events:
            end = 16 + struct.unpack_from("I", events, 12)[0]
            name, events = events[16:end].rstrip(b"\0"), events[end:]
            if name.endswith(b".segment"):
                yield name, time.monotonic()


def run_case(is_control):
    with start_cluster(5, CONFIG) as cluster:
        write_groups(cluster.client, "user", 80, 400_000)
        time.sleep(6)
        node = max(cluster.nodes, key=lambda n: len(os.listdir(n.data_directory / "segments")))
        libc, open_times = ctypes.CDLL(None), defaultdict(list)
        descriptor = libc.inotify_init()
        libc.inotify_add_watch(descriptor, bytes(node.data_directory / "segments"), IN_OPEN)
        for index in range(5):
            if index > 0 and not is_control:
                node.stop(signal.SIGTERM)
                # The scrub continues during a graceful stop.
                for name, open_time in read_open_events(descriptor, 0.01):
                    open_times[name].append(open_time)
                node.start().wait_until_started()
                list(read_open_events(descriptor, 0.5))
            for name, open_time in read_open_events(descriptor, 1.5 * INTERVAL_S):
                open_times[name].append(open_time)
    gaps_s = [end - start for t in open_times.values() for start, end in itertools.pairwise(t)]
    if not gaps_s:
        raise SetupError("the scrub has read no segment twice")
    late_count = sum(gap_s > MAX_GAP_S for gap_s in gaps_s)
    print(f"expected: each of {len(open_times)} segments is read every {INTERVAL_S} s")
    print(f"actual:   the longest gap is {max(gaps_s):.1f} s; {late_count} exceed {MAX_GAP_S} s")
    return late_count > 0


run_main(run_case)
