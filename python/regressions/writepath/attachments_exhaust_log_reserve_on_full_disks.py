"""Checks P15 and B5: on full disks, commits are refused with TIER_FULL, and reads and deletions continue.

Writers overwrite values of 250 KB, which take one round. Other files then fill all five disks once. The reserves
of the Raft logs are intact, and no other process takes freed blocks.

Expected: no commit has an unknown outcome, and 20 s later each shard answers a read and a deletion.
`--control` sets `nvme.max_inline_commit_size` to 0, so that the same commits are written to segments first.
`--writers N` sets the number of writers, and `--three` fills only three disks.
"""

import os
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import Cluster, run_checked, run_main
from harness.disks import create_tmpfs

CONFIG = '[nvme]\ncapacity = "1 GiB"\n'
WRITER_COUNT = int(sys.argv[sys.argv.index("--writers") + 1]) if "--writers" in sys.argv else 40
SETTLE_S = 20
PROBE_COUNT = 40


def run_call(call, *arguments, **options):
    try:
        call(*arguments, **options)
        return "ok"
    except tiermem.TiermemError as error:
        return type(error).__name__


def overwrite_value(group, value, stop_event):
    outcomes, deadline = Counter(), time.monotonic() + 60
    while not stop_event.is_set() and time.monotonic() < deadline:
        outcome = run_call(group.commit, puts={"state": value})
        outcomes[outcome] += 1
        time.sleep(0 if outcome == "ok" else 0.2)
    return outcomes


def fill_disk(node):
    statistics = os.statvfs(node.mount_point)
    with open(node.mount_point / "ballast", "wb", buffering=0) as file:
        used_bytes = (statistics.f_blocks - statistics.f_bfree) * statistics.f_frsize
        run_checked("mount", "-o", f"remount,size={used_bytes + (24 << 20)}", node.mount_point)
        try:
            while True:
                file.write(bytes(1 << 20))
        except OSError:
            pass


def run_case(is_control):
    with Cluster(5, CONFIG + ("max_inline_commit_size = 0\n" if is_control else "")) as cluster:
        for node in cluster.nodes:
            create_tmpfs(node, 1024)
        cluster.start()
        probes = [cluster.client.group(f"probe-{index}", "group") for index in range(PROBE_COUNT)]
        for group in probes:
            group.commit(puts={"first": b"1", "second": b"2"})
        time.sleep(5)  # The logs allocate their reserves.
        value, stop_event = os.urandom(250_000), threading.Event()
        groups = [cluster.client.group(f"user-{index}", "group") for index in range(WRITER_COUNT)]
        with ThreadPoolExecutor(WRITER_COUNT + PROBE_COUNT) as pool:
            results = pool.map(lambda group: overwrite_value(group, value, stop_event), groups)
            time.sleep(1)
            list(pool.map(fill_disk, cluster.nodes[: 3 if "--three" in sys.argv else 5]))
            time.sleep(2)
            stop_event.set()
            commits = sum(results, Counter())
            time.sleep(SETTLE_S)
            deletions = Counter(
                pool.map(lambda group: run_call(group.commit, deletes=["first"]), probes)
            )
            reads = Counter(pool.map(lambda group: run_call(group.get, "second"), probes))
        log_files = [(node.data_directory / "log").iterdir() for node in cluster.nodes]
        print(
            "MiB in each Raft log:",
            [sum(path.stat().st_size for path in files) >> 20 for files in log_files],
        )
        cluster.print_problems()
        print("expected: commits are ok or TierFullError; all reads and deletions are ok")
        print(
            f"actual:   commits {dict(commits)}, reads {dict(reads)}, deletions {dict(deletions)}"
        )
        return (
            bool(commits["OutcomeUnknownError"]) or reads["ok"] + deletions["ok"] < 2 * PROBE_COUNT
        )


run_main(run_case)
