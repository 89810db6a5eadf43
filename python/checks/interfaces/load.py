"""The client processes. Each runs until its `stop` event, and appends to its own history file."""

import argparse
import contextlib
import functools
import itertools
import json
import multiprocessing
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Barrier, Event
from pathlib import Path

import clients
from items import Json
from transports import HttpTransport, PythonTransport, TypescriptTransport

THREAD_COUNT = 6
STREAM_INTERVAL = 4
START_TIMEOUT = 120

# It receives the options, the hosts of the nodes, and the `stop` event.
Workload = Callable[[argparse.Namespace, list[str], Event], None]


def list_transport_names(options: argparse.Namespace) -> list[str]:
    """A build without the search has no HTTP API either."""
    return ["python", "http", "typescript"] if options.has_search else ["python", "typescript"]


@contextlib.contextmanager
def open_clients(
    options: argparse.Namespace, hosts: list[str], transport_name: str, role: str, count: int
) -> Iterator[list[clients.RecordingClient]]:
    transport = {
        "python": PythonTransport,
        "http": HttpTransport,
        "typescript": lambda hosts: TypescriptTransport(hosts, options.typescript_package),
    }[transport_name](hosts)
    name = f"{role}-{transport_name}"
    with open(options.output_directory / f"{name}.jsonl", "ab", buffering=0) as history:
        seeds = (f"{options.seed}/{options.phase}{name}/{index}" for index in range(count))
        yield [
            clients.RecordingClient(transport, history, seed, options.has_search) for seed in seeds
        ]


def run_load(options: argparse.Namespace, hosts: list[str], stop: Event, name: str) -> None:
    def run_steps(client: clients.RecordingClient) -> None:
        while not stop.wait(client.random.expovariate(1 / options.delay)):
            client.run_step(time.monotonic() - options.start_time)

    with (
        open_clients(options, hosts, name, "load", THREAD_COUNT) as workers,
        ThreadPoolExecutor(THREAD_COUNT) as pool,
    ):
        list(pool.map(run_steps, workers))


def run_waves(options: argparse.Namespace, hosts: list[str], stop: Event) -> None:
    """Write one cohort after another, so that all groups of a cohort cool together."""

    def write_group(client: clients.RecordingClient, index: int) -> None:
        address = clients.get_wave_address(index)
        client.run_write("commit", address, client.draw_commit(address, 0.3))

    cohorts, size = itertools.cycle(range(clients.WAVE_COHORT_COUNT)), clients.WAVE_COHORT_SIZE
    with (
        open_clients(options, hosts, "python", "wave", size) as workers,
        ThreadPoolExecutor(16) as pool,
    ):
        while not stop.is_set():
            list(pool.map(write_group, workers, itertools.count(next(cohorts) * size)))
            stop.wait(clients.WAVE_INTERVAL)


def run_streams(options: argparse.Namespace, hosts: list[str], stop: Event, name: str) -> None:
    """All transports overwrite and download the same three large values."""
    with open_clients(options, hosts, name, "stream", 1) as (client,):
        while not stop.wait(client.random.expovariate(1 / STREAM_INTERVAL)):
            object_name = f"item/{client.random.randrange(3)}"
            value = [client.random.getrandbits(48), client.random.randrange(8, 20_000_000), False]
            client.update_raw_value(("stream", "g"), object_name, value)


def start_workload(
    workload: Workload, barrier: Barrier, options: argparse.Namespace, hosts: list[str], stop: Event
) -> None:
    """The imports take seconds, and no fault may precede the load."""
    barrier.wait()
    workload(options, hosts, stop)


@contextlib.contextmanager
def run_workloads(
    options: argparse.Namespace, hosts: list[str], workloads: list[Workload]
) -> Iterator[None]:
    """The clients resolve their writes before they end, so leave the block without a fault."""
    context = multiprocessing.get_context("spawn")
    stop, barrier = context.Event(), context.Barrier(len(workloads) + 1)
    processes = [
        context.Process(target=start_workload, args=(workload, barrier, options, hosts, stop))
        for workload in workloads
    ]
    for process in processes:
        process.start()
    try:
        barrier.wait(START_TIMEOUT)
        yield
    finally:
        stop.set()
        for process in processes:
            process.join(60)
            process.kill()
    if (exit_codes := {process.exitcode for process in processes}) != {0}:
        raise RuntimeError(f"the clients ended with {exit_codes=}")


def load_events(directory: Path) -> list[Json]:
    paths = directory.glob("*.jsonl")
    return [json.loads(line) for path in paths for line in path.read_bytes().splitlines()]


def read_final_state(options: argparse.Namespace, hosts: list[str], **fields: object) -> None:
    events = load_events(options.output_directory)
    addresses = sorted({(item["namespace"], item["group"]) for item in events if item["group"]})
    names = list_transport_names(options)
    for index, name in enumerate(names):
        with (
            open_clients(options, hosts, name, "final", 1) as (client,),
            ThreadPoolExecutor(24) as pool,
        ):
            read_state = functools.partial(client.read_final_state, **fields)
            list(pool.map(read_state, addresses[index :: len(names)]))
