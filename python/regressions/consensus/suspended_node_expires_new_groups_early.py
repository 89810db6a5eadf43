"""After its machine was suspended, a node starts the TTLs of new commits in the past, so they are
deleted early.

Promise: K1, P6 and B1. Up to two wrong clocks shift no TTL, and a pause loses no acknowledged
write.

Trigger: namespaces have a TTL of 30 s. The machine of node-1 is suspended for 35 s: the process
stops, and its monotonic clock does not count that time (_suspend.c, which needs a C compiler). All
wall clocks stay correct. When it resumes, the node regains its leaderships while clients create
groups. At that time node-2 is paused with SIGSTOP, which extends a round of clock samples from one
round trip to 2 s.

Expected: each acknowledged group is readable while it is younger than 20 s.

With --control, node-1 is paused for as long, but its monotonic clock continues.
"""

import signal
import struct
import threading
import time
from pathlib import Path

import tiermem
from harness import Cluster, run_checked, run_main

TTL_S, SUSPENSION_S, NAMESPACE_COUNT = 30, 35, 20


def main(is_control):
    with Cluster() as cluster:
        suspended_node, paused_node = cluster.nodes[:2]
        library_path, offset_path = cluster.directory / "suspend.so", cluster.directory / "offset"
        run_checked(
            "cc",
            "-shared",
            "-fPIC",
            "-O2",
            "-o",
            library_path,
            Path(__file__).with_name("_suspend.c"),
        )
        offset_path.write_bytes(bytes(8))
        suspended_node.environment = {
            "LD_PRELOAD": str(library_path),
            "SUSPEND_OFFSET_FILE": str(offset_path),
        }
        cluster.start()
        client = tiermem.Client(cluster.endpoints)
        for index in range(NAMESPACE_COUNT):
            client.set_ttl(f"user-{index}", TTL_S)

        suspended_node.process.send_signal(signal.SIGSTOP)
        time.sleep(SUSPENSION_S + 0.2)
        if not is_control:
            with open(offset_path, "r+b") as file:
                file.write(struct.pack("q", SUSPENSION_S * 10**9))
        end_time, commit_times = time.monotonic() + 7, {}

        def create_groups(namespace):
            for index in range(100_000):
                if (start_time := time.monotonic()) > end_time:
                    return
                try:
                    client.group(namespace, f"group-{index}").commit(puts={"state": b"value"})
                    commit_times[namespace, f"group-{index}"] = start_time
                except tiermem.TiermemError:
                    pass
                time.sleep(0.02)

        threads = [
            threading.Thread(target=create_groups, args=(f"user-{i}",))
            for i in range(NAMESPACE_COUNT)
        ]
        for thread in threads:
            thread.start()
        paused_node.process.send_signal(signal.SIGSTOP)
        time.sleep(1)
        suspended_node.process.send_signal(signal.SIGCONT)
        for thread in threads:
            thread.join()
        paused_node.process.send_signal(signal.SIGCONT)
        time.sleep(2)

        lost_ages_s = []
        for address, commit_time in sorted(commit_times.items(), key=lambda item: item[1]):
            if (
                client.group(*address).get("state") is None
                and (age_s := time.monotonic() - commit_time) < 20
            ):
                lost_ages_s.append(round(age_s, 1))
        assert commit_times, "no commit was acknowledged"
        print(
            f"expected: none of {len(commit_times)} acknowledged groups with a TTL of {TTL_S} s is absent"
        )
        print(
            f"actual:   {len(lost_ages_s)} are absent, at ages in seconds such as {lost_ages_s[-5:]}"
        )
        return bool(lost_ages_s)


run_main(main)
