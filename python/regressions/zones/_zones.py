"""Starts clusters with zones, and reads groups while nodes are stopped."""

import contextlib
import os
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import ArchiveService, Cluster, Node
from harness.network import add_node_on_host
from harness.values import generate_value

if os.path.isdir("/dev/shm"):
    tempfile.tempdir = "/dev/shm"


def add_zone_node(cluster: Cluster, zone: str) -> Node:
    """Defines a node with its own loopback address. An empty `zone` omits `--zone`."""
    node = add_node_on_host(cluster)
    node.zone, node.extra_arguments = zone, ["--zone", zone] if zone else []
    return node


@contextlib.contextmanager
def start_zone_cluster(
    zones: Iterable[str], config: str = "", shard_count: int | None = None
) -> Iterator[Cluster]:
    """Yields a settled cluster with one node for each element of `zones`."""
    with Cluster(0, config, omits_stopped_nodes=True, command_timeout_s=60) as cluster:
        cluster.archives.append(ArchiveService(cluster.directory, "archive", 7403, "127.0.0.9"))
        cluster.archives[0].start()
        for zone in zones:
            add_zone_node(cluster, zone)
        cluster.start(shard_count)
        cluster.wait_until_settled(90, 2)
        yield cluster


def get_status_line(cluster: Cluster, label: str, endpoints: str | None = None) -> str:
    lines = cluster.run_checked_command("status", endpoints=endpoints).splitlines()
    return next((" ".join(line.split()) for line in lines if line.startswith(label)), "")


def write_values(client: tiermem.Client, names: Iterable[str], size: int) -> dict[str, bytes]:
    """Commits `NAME/group/object` for each of `names`, and returns the values by name."""
    values = {name: generate_value(name, size) for name in names}
    with ThreadPoolExecutor(8) as pool:
        list(
            pool.map(lambda n: client.group(n, "group").commit(puts={"object": values[n]}), values)
        )
    return values


def count_failed_reads(
    nodes: Iterable[Node], values: dict[str, bytes], timeout_s: float = 6
) -> Counter[str]:
    """Reads `values` through `nodes` without a touch, and counts the failures by their cause."""
    client = tiermem.Client(",".join(node.endpoint for node in nodes), timeout=timeout_s)

    def read_value(name: str) -> str | None:
        try:
            objects = client.group(name, "group").read(["object"], touch=False).objects
        except tiermem.TiermemError as error:
            return type(error).__name__
        if "object" not in objects:
            return "absent"
        return None if objects["object"].data == values[name] else "wrong value"

    with ThreadPoolExecutor(64) as pool:
        return Counter(failure for failure in pool.map(read_value, values) if failure)


@contextlib.contextmanager
def run_reader(cluster: Cluster, names: list[str], duration_s: float = 170) -> Iterator[None]:
    """Reads about 50 groups a second, so that the nodes apply `scheduler.rate`."""
    client, stop = tiermem.Client(cluster.endpoints, timeout=1), threading.Event()

    def read_groups() -> None:
        deadline, index = time.monotonic() + duration_s, 0
        while not stop.wait(0.02) and time.monotonic() < deadline:
            index += 1
            with contextlib.suppress(tiermem.TiermemError):
                client.group(names[index % len(names)], "group").read(["object"], touch=False)

    threading.Thread(target=read_groups, daemon=True).start()
    try:
        yield
    finally:
        stop.set()
