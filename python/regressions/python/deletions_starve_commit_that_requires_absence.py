"""A writer that deletes in a group starves each commit that requires an absent object there.

Promises PY1 (a failed condition is `ConflictError`, and a commit whose conditions hold is applied)
and CL2. There is no fault. In the first case, four workers share a lock object. In the second, one
worker keeps a window of five objects with `delete_ranges`, and another one creates objects with
unrelated names. With --control, no commit deletes anything: the lock is
never released, and the window is never trimmed.
"""

import collections
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import run_main, start_cluster

DURATION_S = 15


def run_commits(send_commit):
    """Repeat `send_commit(index)`, and return the counts of its results and its longest time."""
    counts, max_latency_s, deadline = collections.Counter(), 0, time.monotonic() + DURATION_S
    for index in itertools.count():
        if (start_time := time.monotonic()) > deadline:
            break
        try:
            send_commit(index)
            counts["applied"] += 1
        except tiermem.TiermemError as error:
            counts[type(error).__name__] += 1
        max_latency_s = max(max_latency_s, time.monotonic() - start_time)
    return counts, max_latency_s


def run_lock_worker(cluster, is_control):
    group = cluster.create_client().group("agent", "lock")

    def acquire_and_release(_):
        group.commit({"lock": b"owner"}, if_object_versions={"lock": 0})
        if not is_control:
            group.commit(deletes=["lock"])

    return run_commits(acquire_and_release)


def run_window_writer(cluster, is_control, is_stopped):
    group = cluster.create_client().group("agent", "window")
    for index in itertools.count(5):
        if is_stopped.is_set():
            return
        old_names = tiermem.NameRange(start="window/", end=f"window/{index - 4:09}")
        group.commit({f"window/{index:09}": b"x"}, delete_ranges=[] if is_control else [old_names])


def reproduce_bug(is_control):
    with start_cluster() as cluster, ThreadPoolExecutor(4) as executor:
        futures = [executor.submit(run_lock_worker, cluster, is_control) for _ in range(4)]
        results = {f"lock worker {index}": future.result() for index, future in enumerate(futures)}
        is_stopped, group = threading.Event(), cluster.client.group("agent", "window")
        writer = executor.submit(run_window_writer, cluster, is_control, is_stopped)
        results["creator"] = run_commits(
            lambda index: group.commit(
                {f"doc/{index}": b"x"}, if_object_versions={f"doc/{index}": 0}
            )
        )
        is_stopped.set()
        writer.result()
    print("expected: only 'applied' and 'ConflictError'")
    for name, (counts, max_latency_s) in results.items():
        print(f"actual:   {name}: {dict(counts)}, longest call {max_latency_s:.2f} s")
    return any(counts["UnavailableError"] for counts, _ in results.values())


if __name__ == "__main__":
    run_main(reproduce_bug)
