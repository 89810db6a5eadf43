"""Measures what the TTL of an object costs, and turns beside a mass expiry.

Usage: TIERMEM_BINARY=PATH PYTHONPATH=tests python benchmarks/object_ttls.py
"""

import os
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from functools import partial

from cluster import Cluster, run_cluster, run_command
from http_client import open_connection

import tiermem
from tiermem import Put

TTL = timedelta(days=14)
EXPIRY_OBJECT_COUNT = 100_000
EXPIRY_DELAY_SECONDS = 25


def format_latencies(seconds: list[float]) -> str:
    percentiles = statistics.quantiles(seconds, n=100, method="inclusive")
    p50, p99, maximum = (1e3 * value for value in (percentiles[49], percentiles[98], max(seconds)))
    return f"p50 {p50:7.2f} ms, p99 {p99:7.2f} ms, max {maximum:7.2f} ms, {len(seconds)} calls"


def compare_calls(name: str, count: int, call: Callable[[timedelta | None], object]) -> None:
    """Alternate between calls without and with a TTL, so that both meet the same noise."""
    latencies: dict[timedelta | None, list[float]] = {None: [], TTL: []}
    for _ in range(count):
        for ttl, seconds in latencies.items():
            start_time = time.perf_counter()
            call(ttl)
            seconds.append(time.perf_counter() - start_time)
    for ttl, seconds in latencies.items():
        print(f"{name:32} {'TTL' if ttl else 'no TTL':7} {format_latencies(seconds)}", flush=True)


def measure_calls(cluster: Cluster, client: tiermem.Client) -> None:
    for object_count, size, call_count in [(1, 1024, 1000), (1, 8 << 20, 15), (10_000, 100, 10)]:
        groups = {ttl: client.group("calls", f"{size}-{ttl}") for ttl in (None, TTL)}
        values = {f"o{index}": os.urandom(size) for index in range(object_count)}
        puts = {ttl: {name: Put(data, ttl=ttl) for name, data in values.items()} for ttl in groups}
        commits = {ttl: partial(groups[ttl].commit, puts[ttl]) for ttl in groups}
        reads = {ttl: partial(groups[ttl].read, list(values)) for ttl in groups}
        changes = {t: partial(groups[t].commit, ttls=dict.fromkeys(values, t)) for t in groups}
        for name, calls in [("put", commits), ("read", reads), ("ttls", changes)]:
            label = f"Python {name} {object_count} x {size} B"
            compare_calls(label, call_count, lambda ttl, calls=calls: calls[ttl]())

    connection = open_connection(cluster.http_endpoints[0])

    def put_over_http(ttl: timedelta | None) -> None:
        query = f"?ttl_us={ttl // timedelta(microseconds=1)}" if ttl else ""
        connection.request("PUT", f"/v1/namespaces/calls/groups/http/objects/a{query}", bytes(1024))
        response = connection.getresponse()
        assert response.status == 200, response.status
        response.read()

    def put_with_command(ttl: timedelta | None) -> None:
        options = [f"--endpoints={cluster.endpoints}", *(["--ttl=14d"] if ttl else [])]
        run_command("put", "calls/command/a", "--value", "x" * 1024, *options)

    compare_calls("HTTP put 1 x 1024 B", 1000, put_over_http)
    compare_calls("command put 1 x 1024 B", 50, put_with_command)


def measure_mass_expiry(client: tiermem.Client, group_count: int) -> None:
    """The turns share the namespace of the objects, and so their shard."""
    namespace, object_count = f"expiry-{group_count}", EXPIRY_OBJECT_COUNT // group_count
    groups = [client.group(namespace, f"{index:05}") for index in range(group_count)]
    due_time = time.monotonic() + EXPIRY_DELAY_SECONDS

    def fill_group(group: tiermem.Group) -> None:
        for start in range(0, object_count, 5000):
            put = Put(os.urandom(200), ttl=due_time - time.monotonic())
            group.commit({str(n): put for n in range(start, min(start + 5000, object_count))})

    def read_expiry_span(group: tiermem.Group) -> tuple[float, float]:
        names = [str(n) for n in [*range(0, object_count, 5000), object_count - 1]]
        objects = group.read(names).objects.values()
        times = [stored.expiry_time.timestamp() for stored in objects if stored.expiry_time]
        return min(times), max(times)

    def run_turns(is_done: Callable[[], bool]) -> list[float]:
        group, seconds = client.group(namespace, "turns"), []
        while not is_done():
            start_time = time.perf_counter()
            group.read(["state"], traces={"log": 10})
            group.commit({"state": os.urandom(1024)}, {"log": [os.urandom(256)]})
            seconds.append(time.perf_counter() - start_time)
        return seconds

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(fill_group, groups))
        time.sleep(3)
        spans = list(executor.map(read_expiry_span, groups))
    first_time = min(start for start, _ in spans)
    last_time = max(end for _, end in spans)
    time.sleep(max(0, first_time - time.time() - 4))
    before = run_turns(lambda: time.time() > first_time - 0.2)
    assert groups[0].stat().object_count == object_count, "an object has expired early"
    during, end_time = [], first_time
    for index in sorted(range(group_count), key=lambda n: (spans[n][1], n), reverse=True):
        if seconds := run_turns(lambda group=groups[index]: group.stat().object_count == 0):
            during, end_time = during + seconds, time.time()
    print(
        f"{EXPIRY_OBJECT_COUNT} objects in {group_count} groups were due within "
        f"{last_time - first_time:.1f} s, and had expired after {end_time - first_time:.1f} s."
    )
    print(f"  turns before {format_latencies(before)}\n  turns during {format_latencies(during)}")


def main() -> None:
    with run_cluster() as cluster, tiermem.Client(cluster.endpoints, timeout=60) as client:
        measure_calls(cluster, client)
        for group_count in (1, 10_000):
            measure_mass_expiry(client, group_count)


if __name__ == "__main__":
    main()
