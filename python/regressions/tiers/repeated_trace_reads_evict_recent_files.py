"""Repeated reads of one trace make garbage evict recent files of other users to the archive.

Promises: B6 and P1 (a file stays on NVMe for 62 idle days), and docs/reference/placement.md ("garbage sends no
group to the archive").

Trigger: One user stores files. Another appends to a trace, and writes temporary blobs that it soon
overwrites. It reads the whole trace of over 4 MiB every 2 s. Live data takes under half of NVMe.
With `--control` it reads only the last 100 records.

Expected: no file goes to the archive, and no commit is refused.
"""

import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import launch_cluster, run_main

FILE_COUNT, WRITER_COUNT, DURATION_S = 50, 4, 75


def check_placement(is_control):
    with (
        launch_cluster('[nvme]\ncapacity = "64 MiB"\n') as cluster,
        ThreadPoolExecutor(WRITER_COUNT) as executor,
    ):
        files = [cluster.client.group("bela", f"file-{index}") for index in range(FILE_COUNT)]
        for group in files:
            group.commit({"file": tiermem.Put(os.urandom(100_000), "blob")})
        session = cluster.client.group("agent", "session")
        session.commit(appends={"trace": [os.urandom(10_000) for _ in range(430)]})
        deadline = time.monotonic() + DURATION_S

        def write_turns(index):
            group, refusal_count = cluster.client.group("agent", f"temporary-{index}"), 0
            names = itertools.cycle(range(100))
            while time.monotonic() < deadline:
                try:
                    session.commit(appends={"trace": [os.urandom(200)]})
                    group.commit({str(next(names)): tiermem.Put(os.urandom(30_000), "blob")})
                except tiermem.TierFullError:
                    refusal_count += 1
                time.sleep(0.01)
            return refusal_count

        writers = [executor.submit(write_turns, index) for index in range(WRITER_COUNT)]
        while time.monotonic() < deadline:
            session.read(traces={"trace": 100 if is_control else None})
            time.sleep(2)
        refusal_count = sum(writer.result() for writer in writers)
        evicted_count = sum(group.stat().cold_bytes > 0 for group in files)
        status = cluster.get_status()
        live_mib = sum(status[f"{state}_bytes"] for state in ("fresh", "warm", "cold")) >> 20
        nvme_mib = [node["nvme_bytes"] >> 20 for node in status["nodes"]]
        print("expected: evicted_count=0, refusal_count=0")
        print(f"actual:   {evicted_count=}, {refusal_count=}, {live_mib=}, {nvme_mib=} of 64")
        return evicted_count + refusal_count > 0


run_main(check_placement)
