"""Records commits, reads and searches of Python, HTTP and TypeScript clients, and checks them.

Two nodes, a zone or all nodes fail at a time, while a third of 1,200 groups cools every 20 s.
It needs root, FUSE, iptables, `cc`, Node.js, and the built packages:

    TIERMEM_BINARY=target/release/tiermem PYTHONPATH=python/regressions \\
        python python/checks/interfaces/run.py --output-directory /tmp/history

It exits with 1 for a violation. The seed fixes the calls and the faults, but not their timing.
"""

import argparse
import contextlib
import functools
import itertools
import json
import multiprocessing
import os
import shutil
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Event
from pathlib import Path

import clients
from anomalies import ANOMALIES, list_undetected_anomalies
from history._volatile_disk import VolatileDisk
from items import Json
from outages import OutageInjector
from transports import UNKNOWN, HttpTransport, PythonTransport, TypescriptTransport
from verification import Checker

from harness import ArchiveService, Cluster
from harness.network import add_node_on_host

# At this time_scale, an idle group leaves NVMe after 27 s.
CONFIG = """
dram.capacity = "16 MiB"
nvme = { capacity = "600 MiB", scrub_interval = "60s" }
archive.emulator = { latency_min = "40ms", latency_p99 = "90ms" }
policy = { hot_window = "5d", upload_delay = "10d", time_scale = 200000 }
cluster = { failure_timeout = "6s", log_retention = "256 KiB", balance_interval = "5s" }
"""
ISOLATION_COMMAND = [
    *("unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "bash"),
    *("-c", 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"; exit $?', "run_isolated"),
]
TRANSPORT_NAMES = ["python", "http", "typescript"]
THREAD_COUNT = 6
RECOVERY_TIMEOUT = 150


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
        seeds = (f"{options.seed}/{name}/{index}" for index in range(count))
        yield [clients.RecordingClient(transport, history, seed) for seed in seeds]


def run_load(options: argparse.Namespace, hosts: list[str], stop: Event, name: str) -> None:
    start_time = time.monotonic()

    def run_steps(client: clients.RecordingClient) -> None:
        while not stop.wait(client.random.expovariate(1 / options.delay)):
            client.run_step(time.monotonic() - start_time)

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


def probe_service(client: clients.RecordingClient) -> None:
    """Require a commit in each of 24 namespaces within 30 s."""

    def probe_namespace(index: int) -> None:
        request = {"puts": {}, "appends": [[client.random.getrandbits(48), 20]]}
        request_id = client.transport.client.with_timeout(30).create_request_id()
        fields = {"request_id": request_id, "timeout": 30, "is_required": True}
        client.record_call("commit", (f"probe-{index}", "g"), request, **fields)

    with ThreadPoolExecutor(24) as pool:
        list(pool.map(probe_namespace, range(24)))


def start_cluster(
    options: argparse.Namespace, cleanup: contextlib.ExitStack
) -> tuple[Cluster, list[VolatileDisk]]:
    disks = [VolatileDisk(Path(f"/dev/shm/disk-{index}")) for index in range(options.nodes)]
    for disk in disks:
        cleanup.callback(disk.server.wait, 60)
        cleanup.callback(subprocess.run, ["umount", "--lazy", disk.mount_path, disk.device_path])
    cluster = cleanup.enter_context(Cluster(0, CONFIG, directory=Path("/dev/shm/cluster")))
    cluster.archives.append(ArchiveService(cluster.directory, "archive", 7403, "127.0.0.9"))
    cluster.archives[0].start()
    for disk in disks:
        node = add_node_on_host(cluster)
        node.data_directory = disk.mount_path / "node"
        node.extra_arguments = ["--zone", f"zone-{node.index % options.zones}"]
        cleanup.callback(shutil.copy, node.log_path, options.output_directory)
    cluster.start()
    return cluster, disks


def run_fault(injector: OutageInjector, fault: functools.partial[None]) -> None:
    cluster, start_time = injector.cluster, time.monotonic()
    numbers = [node.number for node in fault.args[0]]
    print(f"{time.strftime('%T')} {start_time:.1f} {fault.func.__name__} {numbers}", flush=True)
    fault()
    injector.clear_faults()
    end_time = time.monotonic()
    cluster.wait_until_healthy(RECOVERY_TIMEOUT)
    if names := [node.name for node in cluster.list_exited_nodes()]:
        raise RuntimeError(f"{names} exited without a signal")
    status = cluster.try_get_status()
    figures = {key: status.get(key) for key in ("warm_bytes", "cold_bytes")}
    figures["pending_migrations"] = status.get("migrations", {}).get("pending")
    print(f"  healthy after {time.monotonic() - end_time:.1f} s: {figures}", flush=True)


def load_events(directory: Path) -> list[Json]:
    paths = directory.glob("*.jsonl")
    return [json.loads(line) for path in paths for line in path.read_bytes().splitlines()]


def resolve_probes(client: clients.RecordingClient, events: list[Json]) -> None:
    """A failed probe is a violation by itself, but the model also needs its outcome."""
    for event in events:
        if event.get("is_required") and event.get("error") == UNKNOWN:
            fields = {"request_id": event["request_id"], "timeout": 60}
            client.record_call("commit", (event["namespace"], "g"), event["request"], **fields)


def read_final_state(options: argparse.Namespace, hosts: list[str], events: list[Json]) -> None:
    addresses = sorted({(item["namespace"], item["group"]) for item in events if item["group"]})
    for index, name in enumerate(TRANSPORT_NAMES):
        with (
            open_clients(options, hosts, name, "final", 1) as (client,),
            ThreadPoolExecutor(24) as pool,
        ):
            list(pool.map(client.read_final_state, addresses[index :: len(TRANSPORT_NAMES)]))


def record_history(options: argparse.Namespace, cleanup: contextlib.ExitStack) -> None:
    cluster, disks = start_cluster(options, cleanup)
    hosts, context = [node.host for node in cluster.nodes], multiprocessing.get_context("spawn")
    arguments = (options, hosts, stop := context.Event())
    processes = [context.Process(target=run_waves, args=arguments)]
    processes += [context.Process(target=run_load, args=(*arguments, n)) for n in TRANSPORT_NAMES]
    for process in processes:
        process.start()
        cleanup.callback(process.kill)
    (prober,) = cleanup.enter_context(open_clients(options, hosts, "python", "probe", 1))
    zones = [cluster.nodes[index :: options.zones] for index in range(options.zones)]
    injector = OutageInjector(cluster, disks, zones, lambda: probe_service(prober), options.seed)
    faults, start_time = injector.draw_faults(), time.monotonic()
    if options.discard_flushes:
        faults = [functools.partial(injector.discard_flushes, cluster.nodes)]
    try:
        for fault in faults:
            time.sleep(4)
            namespace = f"user-{int((time.monotonic() - start_time) / clients.SHIFT_INTERVAL)}"
            cluster.run_command("shard", "split", "--at", f"{namespace}/b")
            time.sleep(injector.random.choice([0, 0.3, 2]))
            run_fault(injector, fault)
    finally:
        stop.set()
        injector.clear_faults()
        for process in processes:
            process.join(60)
    if (exit_codes := {process.exitcode for process in processes}) != {0}:
        raise RuntimeError(f"the clients ended with {exit_codes=}")
    events = load_events(options.output_directory)
    resolve_probes(prober, events)
    read_final_state(options, hosts, events)


def check_history(events: list[Json]) -> bool:
    checker = Checker(events)
    calls = Counter(f"{e['transport']} {e['operation']} {e.get('error', 'ok')}" for e in events)
    print(f"{len(events)} calls: {dict(sorted(calls.items()))}")
    print(f"reads by tier: {Counter(event.get('result', {}).get('tier') for event in events)}")
    print(f"checks: {dict(checker.counts)}")
    violation_counts: Counter[str] = Counter()
    for rule, event in checker.violations:
        violation_counts[rule] += 1
        if violation_counts[rule] <= 3:
            print(f"VIOLATION {rule}: {json.dumps(event)[:1500]}")
    print(f"expected: no violation; actual: {dict(violation_counts)}", flush=True)
    if violation_counts:
        return False
    undetected = list_undetected_anomalies(events)
    print(f"{len(ANOMALIES)} injected anomalies; undetected: {undetected}")
    return not undetected


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    default_package = Path(__file__).resolve().parents[3] / "typescript"
    parser.add_argument("--typescript-package", type=Path, default=default_package)
    parser.add_argument("--output-directory", type=Path, required=True, help="must not exist")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=9)
    parser.add_argument("--zones", type=int, default=3)
    parser.add_argument("--delay", type=float, default=0.05, help="mean seconds between two calls")
    parser.add_argument(
        "--discard-flushes", action="store_true", help="lose synced writes; the check must fail"
    )
    options = parser.parse_args()
    if b"run_isolated" not in Path("/proc/1/cmdline").read_bytes():
        os.execvp("unshare", [*ISOLATION_COMMAND, sys.executable, *sys.argv])
    options.output_directory.mkdir(parents=True)
    try:
        with contextlib.ExitStack() as cleanup:
            record_history(options, cleanup)
    finally:
        is_valid = check_history(load_events(options.output_directory))
    return int(not is_valid)


if __name__ == "__main__":
    sys.exit(main())
