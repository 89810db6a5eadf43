"""A child that is forked while its parent commits values of 16 KiB or more hangs in its first call.

Promise (C2, C1): the Python client is thread-safe and fork-safe, and its timeout covers a whole
call.

Trigger: an asyncio program commits values of 16 KiB, and forks, as a `ProcessPoolExecutor` does. It
has no Python thread but the main one. Each child reads one object. The fork must coincide with the
release of a value by a thread of the native module. To make that likely, the commits have 10,001
records, so the client refuses them without I/O. `--valid-commits` uses successful commits of 100
values instead, and needs thousands of forks. `--control` uses values of 16 KiB less one byte, which
the native module copies instead of sharing them.

Expected: each child ends within the timeout of its client.
"""

import asyncio
import contextlib
import os
import signal
import sys
import time

import tiermem
from harness import launch_cluster, run_main

DURATION_S = 120 if "--valid-commits" in sys.argv else 40
HANG_THRESHOLD_S = 20


async def commit_repeatedly(group: tiermem.AsyncGroup, value_size: int) -> None:
    # With `if_absent`, the repeated commits store nothing more.
    puts = {f"page/{index}": tiermem.Put(bytes(value_size), if_absent=True) for index in range(100)}
    while True:
        if "--valid-commits" in sys.argv:
            await group.commit(puts=puts)
        else:
            with contextlib.suppress(tiermem.LimitExceededError):
                await group.commit(appends={"log": [bytes(value_size)] * 10_001})
        await asyncio.sleep(0.02)


def fork_reader(client: tiermem.Client) -> int:
    if pid := os.fork():
        return pid
    try:
        client.group("bela", "trip").get("state")
    finally:
        os._exit(0)


async def fork_during_commits(endpoints: str, value_size: int) -> bool:
    client = tiermem.Client(endpoints, timeout=2)
    writer_group = tiermem.AsyncClient(endpoints, timeout=60).group("bela", "vectors")
    writer = asyncio.create_task(commit_repeatedly(writer_group, value_size))
    start_times: dict[int, float] = {}
    end_time, fork_count = time.monotonic() + DURATION_S, 0
    print("expected: no child outlives its timeout of 2 s")
    while time.monotonic() < end_time or start_times:
        await asyncio.sleep(0.0005)
        assert not writer.done(), writer.exception()
        if time.monotonic() < end_time and len(start_times) < 4:
            start_times[fork_reader(client)] = time.monotonic()
            fork_count += 1
        for pid, start_time in list(start_times.items()):
            if os.waitpid(pid, os.WNOHANG)[0]:
                del start_times[pid]
            elif time.monotonic() - start_time > HANG_THRESHOLD_S:
                print(f"actual:   a child hangs after {HANG_THRESHOLD_S} s; {fork_count} forks")
                for child_pid in start_times:
                    os.kill(child_pid, signal.SIGKILL)
                return True
    print(f"actual:   all {fork_count} children ended")
    return False


def check_forks(is_control: bool) -> bool:
    with launch_cluster(config='[nvme]\ncapacity = "512 MiB"\n') as cluster:
        return asyncio.run(fork_during_commits(cluster.endpoints, (16 << 10) - is_control))


run_main(check_forks)
