"""Measures followers, appenders and signed tokens on a local cluster, and prints one JSON row each.

Usage: TIERMEM_BINARY=... PYTHONPATH=python/tests python watches.py [PHASE...]

The phase `valkey` needs `valkey-server` in PATH, and the package `valkey`. Byte counts include all
traffic on loopback, so use a private network namespace.
"""

import asyncio
import json
import multiprocessing
import os
import random
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

from cluster import Cluster, find_base_port, run_cluster

import tiermem

SAMPLE_COUNT = 1000
IDLE_FOLLOWER_COUNT = 10_000
STREAM_COUNT, TOKEN_INTERVAL, STREAM_SECONDS = 300, 0.02, 10


def print_row(phase: str, **figures: float) -> None:
    row = {name: round(value, 3) for name, value in figures.items()}
    print(json.dumps({"phase": phase, **row}), flush=True)


def read_counters(cluster: Cluster) -> list[float]:
    """Return the time, the CPU times of the nodes and of this process, and two byte counts."""
    cpu_seconds = written_bytes = 0.0
    for pid in cluster.node_pids:
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
        cpu_seconds += (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
        written_bytes += int(Path(f"/proc/{pid}/io").read_text().split("wchar: ")[1].split()[0])
    network_bytes = int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[0])
    return [time.monotonic(), cpu_seconds, time.process_time(), written_bytes, network_bytes]


@contextmanager
def measure_usage(cluster: Cluster) -> Iterator[list[float]]:
    """The list gets the differences of `read_counters` at the exit."""
    usage: list[float] = []
    start = read_counters(cluster)
    yield usage
    usage += [end - first for first, end in zip(start, read_counters(cluster), strict=True)]


def measure_delivery(
    phase: str, append: Callable[[bytes], object], follow: Callable[[], Iterator[bytes]]
) -> None:
    """Append one record every 5 ms, and receive them in another process."""
    context = multiprocessing.get_context("fork")
    results = context.SimpleQueue()

    def receive_records() -> None:
        arrivals = zip(range(SAMPLE_COUNT), follow(), strict=False)
        results.put([(int(data), time.monotonic()) for _, data in arrivals])

    context.Process(target=receive_records).start()
    time.sleep(1)
    times = []
    for index in range(SAMPLE_COUNT):
        start_time = time.monotonic()
        append(b"%d" % index)
        times.append((start_time, time.monotonic()))
        time.sleep(0.005)
    arrivals = results.get()
    assert [index for index, _ in arrivals] == list(range(SAMPLE_COUNT))
    figures = {}
    for column, origin in enumerate(["call", "acknowledgement"]):
        delays = [1000 * (arrival - times[index][column]) for index, arrival in arrivals]
        percentiles = statistics.quantiles(delays, n=100)
        figures |= {
            f"p50_ms_after_{origin}": percentiles[49],
            f"p99_ms_after_{origin}": percentiles[98],
        }
    print_row(phase, **figures)


def run_delivery(cluster: Cluster) -> None:
    group = tiermem.Client(cluster.endpoints).group("delivery", "chat")
    measure_delivery(
        "delivery",
        lambda data: group.commit(appends={"output": [data]}),
        lambda: (record.data for record in group.follow("output")),
    )


def run_valkey(_: Cluster) -> None:
    """One server without replicas or persistence."""
    import valkey

    def follow() -> Iterator[bytes]:
        reader, last_id = valkey.Valkey(port=port), "0"
        while True:
            for last_id, fields in reader.xread({"output": last_id}, block=0)[0][1]:  # noqa: B007, B020
                yield fields[b"data"]

    port = find_base_port()
    command = ["valkey-server", "--bind", "127.0.0.1", "--port", str(port), "--save", ""]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as server:
        try:
            time.sleep(1)
            writer = valkey.Valkey(port=port)
            measure_delivery("valkey", lambda data: writer.xadd("output", {"data": data}), follow)
        finally:
            server.terminate()


async def run_for_each(count: int, function: Callable[[int], Any], concurrency: int = 64) -> None:
    indexes = iter(range(count))

    async def run_worker() -> None:
        for index in indexes:
            await function(index)

    await asyncio.gather(*(run_worker() for _ in range(concurrency)))


async def run_idle(cluster: Cluster) -> None:
    client = tiermem.AsyncClient(cluster.endpoints, timeout=60)
    groups = [client.group(f"idle-{index}", "chat") for index in range(IDLE_FOLLOWER_COUNT)]

    async def append_records() -> None:
        await run_for_each(len(groups), lambda index: groups[index].commit(appends={"log": [b"1"]}))

    await append_records()
    await asyncio.sleep(10)
    with measure_usage(cluster) as base:
        await asyncio.sleep(15)
    followers = [group.follow("log") for group in groups]
    await run_for_each(len(groups), lambda index: anext(followers[index]))
    waits = asyncio.gather(*map(anext, followers))
    await asyncio.sleep(10)
    with measure_usage(cluster) as usage:
        await asyncio.sleep(15)
    await append_records()
    assert all(record.offset == 1 for record in await waits)
    print_row(
        "idle",
        node_cpu_percent_without=100 * base[1] / base[0],
        node_cpu_percent=100 * usage[1] / usage[0],
        client_cpu_percent=100 * usage[2] / usage[0],
    )


async def run_streams(mode: str, cluster: Cluster) -> None:
    """Each stream appends 6 bytes every 20 ms, by commits or by an appender."""
    client = tiermem.AsyncClient(cluster.endpoints, timeout=60)
    tokens = [b"%06d" % index for index in range(int(STREAM_SECONDS / TOKEN_INTERVAL))]

    async def run_stream(group: tiermem.AsyncGroup, delays: list[float]) -> None:
        start_time = time.monotonic() + random.random() * 3 * TOKEN_INTERVAL

        async def write_tokens() -> None:
            async with group.open_appender("output") as appender:
                for index, token in enumerate(tokens):
                    await asyncio.sleep(start_time + index * TOKEN_INTERVAL - time.monotonic())
                    if mode == "commits":
                        await group.commit(appends={"output": [token]})
                    else:
                        appender.append(token)

        async def follow_tokens() -> None:
            async with group.follow("output") as follower:
                for index, token in enumerate(tokens if mode == "followed" else []):
                    assert (await anext(follower)).data == token
                    delays.append(1000 * (time.monotonic() - start_time - index * TOKEN_INTERVAL))

        await asyncio.gather(write_tokens(), follow_tokens())

    groups = [client.group(f"{mode}-{index}", "chat") for index in range(STREAM_COUNT)]
    delays: list[float] = []
    with measure_usage(cluster) as usage:
        await asyncio.gather(*(run_stream(group, delays) for group in groups))
    for group in groups:
        assert (await group.read(traces={"output": None})).traces["output"].records == tokens
    count, percentiles = (
        len(groups) * len(tokens),
        statistics.quantiles(delays or [0, 0], n=100),
    )
    print_row(
        mode,
        tokens_per_second=count / usage[0],
        node_cpu_us_per_token=usage[1] * 1e6 / count,
        file_bytes_per_token=max(0, usage[3] - usage[4]) / count,
        network_bytes_per_token=usage[4] / count,
        delay_p50_ms=percentiles[49],
        delay_p99_ms=percentiles[98],
    )


def run_catch_up(cluster: Cluster) -> None:
    group, count = tiermem.Client(cluster.endpoints).group("catch-up", "chat"), 1_000_000
    start_time = time.monotonic()
    with group.open_appender("log") as appender:
        for index in range(count):
            appender.append(b"%06d" % index)
    end_time = time.monotonic()
    for index, record in zip(range(count), group.follow("log"), strict=False):
        assert int(record.data) == index
    print_row(
        "catch-up",
        appended_per_second=count / (end_time - start_time),
        followed_per_second=count / (time.monotonic() - end_time),
    )


async def run_tokens(cluster: Cluster) -> None:
    client, count = tiermem.AsyncClient(cluster.endpoints, timeout=60), 100_000
    with measure_usage(cluster) as usage:
        await run_for_each(count, lambda index: client.sign_token(f"user-{index:07}"))
    print_row(
        "signatures",
        per_second=count / usage[0],
        node_cpu_us=usage[1] * 1e6 / count,
        network_bytes=usage[4] / count,
    )
    for step in range(2):
        with measure_usage(cluster) as usage:
            await run_for_each(
                1000, lambda index, step=step: client.revoke_signed_tokens(f"{step}-{index}"), 8
            )
        print_row(
            "revocations",
            entry_count=1000 * (step + 1),
            per_second=1000 / usage[0],
            node_cpu_ms=usage[1],
            network_bytes=usage[4] / 1000,
        )


PHASES = {
    "delivery": run_delivery,
    "valkey": run_valkey,
    "idle": run_idle,
    **{mode: partial(run_streams, mode) for mode in ("commits", "appender", "followed")},
    "catch-up": run_catch_up,
    "tokens": run_tokens,
}

if __name__ == "__main__":
    for name in sys.argv[1:] or PHASES:
        with run_cluster() as running:
            if coroutine := PHASES[name](running):
                asyncio.run(coroutine)
