"""On a node with little memory, 2,400 clients that poll get timeouts, although few calls run at a time.

Promise: L6: at its limit, a node closes idle connections, and their clients reconnect. 95fe88a6 serves them all.
Trigger: `dram.capacity` leaves the memory budget of a node of 2 GiB, which admitted 2,048 connections. Each client
reads one byte, and sleeps for 0.6 s. `--control` has 1,800 clients. With `--slow`, they sleep for 3 s.
Expected: every read succeeds.
"""

import asyncio
import collections
import resource
import sys
import time
from pathlib import Path

import tiermem
from harness import run_main, start_cluster
from harness.grpc_api import find_leader

DURATION_S, STARTS_PER_SECOND, SPARE_MIB = 28, 400, 1800
INTERVAL_S = 3 if "--slow" in sys.argv else 0.6


def get_memory_limit_mib():
    limit_bytes = int(Path("/proc/meminfo").read_text().split()[1]) << 10
    path = Path("/sys/fs/cgroup/memory.max")
    if path.exists() and path.read_text().strip().isdigit():
        limit_bytes = min(limit_bytes, int(path.read_text()))
    return limit_bytes >> 20


async def run_clients(endpoint, client_count):
    """Returns the count of each result, and the duration of the slowest read."""
    results, durations = collections.Counter(), []
    deadline = time.monotonic() + DURATION_S

    async def poll_value(index):
        await asyncio.sleep(index / STARTS_PER_SECOND)
        group = tiermem.AsyncClient(endpoint).group("n", "g")
        while time.monotonic() < deadline:
            start_time = time.monotonic()
            try:
                await group.get("o")
                results["OK"] += 1
            except tiermem.TiermemError as error:
                results[type(error).__name__] += 1
            durations.append(time.monotonic() - start_time)
            await asyncio.sleep(INTERVAL_S)

    await asyncio.gather(*map(poll_value, range(client_count)))
    return results, max(durations)


def show_bug(is_control):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    config = f'[dram]\ncapacity = "{get_memory_limit_mib() - SPARE_MIB}MiB"\n'
    client_count = 1800 if is_control else 2400
    if "--beyond-limit" in sys.argv:
        client_count, config = 4800, "" if is_control else config
    with start_cluster(config=config, shard_count=1) as cluster:
        cluster.wait_until_settled()
        cluster.client.group("n", "g").commit({"o": b"1"})
        leader = cluster.nodes[find_leader(cluster, "n", "g")]
        results, duration_s = asyncio.run(run_clients(leader.endpoint, client_count))
        print(f"expected: all reads of {client_count} clients succeed")
        print(f"actual: {dict(results)}, in up to {duration_s:.1f} s")
        return set(results) != {"OK"}


run_main(show_bug)
