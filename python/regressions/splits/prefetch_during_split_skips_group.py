"""A prefetch of a small, existing group returns False if its shard splits during the call.

Promises: P3 and P11. `Group.prefetch` is false only for a group that exceeds `max_bytes`.

Trigger: splits move the group to a new shard, while single threads of the nodes get almost no CPU.
--control  The splits leave the group in its shard.

Expected: each prefetch returns True, and each read finds the value (API-15).
"""

import collections
import contextlib
import os
import random
import subprocess
import threading
import time

import tiermem
from harness import Cluster, SetupError, run_main, start_cluster

DURATION_S, CLIENT_COUNT, MAX_SPLIT_COUNT = 70, 32, 250


def starve_threads(cluster: Cluster, stop_event: threading.Event) -> None:
    """Repeatedly gives some threads the lowest priority on the CPU of a busy loop."""
    cpus = os.sched_getaffinity(0)
    busy_cpus = {random.choice(sorted(cpus))}
    busy_loop = subprocess.Popen(
        ["timeout", str(DURATION_S), "sh", "-c", "while :; do :; done"],
        preexec_fn=lambda: os.sched_setaffinity(0, busy_cpus),
    )
    while not stop_event.wait(0.02):
        directories = [f"/proc/{node.process.pid}/task" for node in cluster.nodes]
        thread_ids = [
            int(name) for path in directories for name in os.listdir(path) if random.random() < 0.1
        ]
        for thread_id in thread_ids:
            with contextlib.suppress(OSError):
                os.sched_setscheduler(thread_id, os.SCHED_IDLE, os.sched_param(0))
                os.sched_setaffinity(thread_id, busy_cpus)
        time.sleep(0.1)
        for thread_id in thread_ids:
            with contextlib.suppress(OSError):
                os.sched_setaffinity(thread_id, cpus)
                os.sched_setscheduler(thread_id, os.SCHED_OTHER, os.sched_param(0))
    busy_loop.terminate()


def check_prefetches(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        group = cluster.client.with_timeout(30).group("users", "a" if is_control else "z")
        group.commit({"state": b"Lisbon"})
        stop_event, results = threading.Event(), []

        def send_calls(name: str) -> None:
            while not stop_event.is_set():
                with contextlib.suppress(tiermem.UnavailableError):
                    is_correct = (
                        group.prefetch() if name == "prefetch" else group.get("state") == b"Lisbon"
                    )
                    results.append((name, is_correct))

        threads = [
            threading.Thread(target=send_calls, args=[name])
            for name in ["prefetch", "read"] * (CLIENT_COUNT // 2)
        ]
        threads.append(threading.Thread(target=starve_threads, args=[cluster, stop_event]))
        for thread in threads:
            thread.start()
        deadline, split_count = time.monotonic() + DURATION_S, 0
        while time.monotonic() < deadline and split_count < MAX_SPLIT_COUNT:
            index = MAX_SPLIT_COUNT - split_count if is_control else split_count
            cluster.run_command("shard", "split", "--at", f"users/g{index:03}")
            split_count += 1
        stop_event.set()
        for thread in threads:
            thread.join()
        counts = collections.Counter(results)
        if len(cluster.list_shards()) < 20 or not counts["prefetch", True]:
            raise SetupError(f"too few splits or calls: {split_count=}, {counts=}")
        print(f"expected: no wrong answer in {len(results)} calls during {split_count} splits")
        skipped_count, absent_count = counts["prefetch", False], counts["read", False]
        print(f"actual:   {skipped_count} prefetches are False, {absent_count} reads find no value")
        return any(not is_correct for _, is_correct in counts)


run_main(check_prefetches)
