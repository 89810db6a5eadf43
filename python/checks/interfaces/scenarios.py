"""The scenarios. Each is a sequence of faults and operator commands under load."""

import argparse
import contextlib
import functools
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import bursts
import clients
import load
from exports import run_exports
from history._volatile_disk import VolatileDisk
from items import Json
from outages import OutageInjector
from transports import UNKNOWN

from harness import BINARY, ArchiveService, Cluster, Node, run_checked, select_binary, wait_until
from harness.deployment import format_current_time
from harness.network import add_node_on_host
from harness.servers import stop_servers

# At this time_scale, an idle group leaves NVMe after 27 s.
CONFIG = """
dram.capacity = "16 MiB"
nvme = { capacity = "600 MiB", scrub_interval = "60s" }
archive.emulator = { latency_min = "40ms", latency_p99 = "90ms" }
policy = { hot_window = "5d", upload_delay = "10d", time_scale = 200000 }
cluster = { failure_timeout = "6s", log_retention = "256 KiB", balance_interval = "5s" }
"""
RECOVERY_TIMEOUT = 150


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
    if options.tls:
        cluster.credentials = cluster.directory / "credentials"
        run_checked(BINARY, "init", "--credentials", cluster.credentials)
        os.environ["TIERMEM_CREDENTIALS"] = str(cluster.credentials)
        os.environ["TIERMEM_CA_CERTIFICATE"] = str(cluster.credentials / "ca.pem")
        os.environ["TIERMEM_TOKEN"] = (cluster.credentials / "admin.token").read_text().strip()
    select_binary(options.old_binary or BINARY)
    cluster.archives.append(ArchiveService(cluster.directory, "archive", 7403, "127.0.0.9"))
    cluster.archives[0].start()
    for disk in disks:
        node = add_node_on_host(cluster)
        node.data_directory = disk.mount_path / "node"
        node.extra_arguments = ["--zone", f"zone-{node.index % options.zones}"]
    for server in [*cluster.nodes, *cluster.archives]:
        cleanup.callback(shutil.copy, server.log_path, options.output_directory)
    cluster.start()
    select_binary(BINARY)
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


def resolve_probes(client: clients.RecordingClient, events: list[Json]) -> None:
    """A failed probe is a violation by itself, but the model also needs its outcome."""
    for event in events:
        if event.get("is_required") and event.get("error") == UNKNOWN:
            fields = {"request_id": event["request_id"], "timeout": 60}
            client.record_call("commit", (event["namespace"], "g"), event["request"], **fields)


class Recorder:
    def __init__(self, options: argparse.Namespace, cleanup: contextlib.ExitStack) -> None:
        self.options = options
        self.cluster, disks = start_cluster(options, cleanup)
        self.nodes, self.hosts = self.cluster.nodes, [node.host for node in self.cluster.nodes]
        options.start_time, options.phase, options.has_search = time.monotonic(), "", True
        prober_context = load.open_clients(options, self.hosts, "python", "probe", 1)
        (self.prober,) = cleanup.enter_context(prober_context)
        zones = [self.nodes[index :: options.zones] for index in range(options.zones)]
        probe = functools.partial(probe_service, self.prober)
        self.injector = OutageInjector(self.cluster, disks, zones, probe, options.seed)
        self.random = self.injector.random

    @contextlib.contextmanager
    def run_clients(self, *further_workloads: load.Workload) -> Iterator[None]:
        """Run the load during the block, and read all groups after it."""
        options = self.options
        names = load.list_transport_names(options)
        workloads = [functools.partial(load.run_load, name=name) for name in names]
        with load.run_workloads(
            options, self.hosts, [load.run_waves, *workloads, *further_workloads]
        ):
            try:
                yield
            finally:
                self.injector.clear_faults()
        options.phase += "next/"
        resolve_probes(self.prober, load.load_events(options.output_directory))
        load.read_final_state(options, self.hosts)

    def run_faults(self, faults: list[functools.partial[None]]) -> None:
        """Split the shard of the busiest namespace before each fault."""
        for fault in faults:
            time.sleep(4)
            index = int((time.monotonic() - self.options.start_time) / clients.SHIFT_INTERVAL)
            self.cluster.run_command("shard", "split", "--at", f"user-{index}/b")
            time.sleep(self.random.choice([0, 0.3, 2]))
            run_fault(self.injector, fault)

    def repeat_command(self, *arguments: str) -> None:
        def run_once() -> bool:
            result = self.cluster.run_command(*arguments)
            print(f"  {arguments}: {result.returncode} {result.stderr.strip()[-300:]}", flush=True)
            return result.returncode == 0

        wait_until(run_once, RECOVERY_TIMEOUT, f"{arguments} succeeds", 1)

    def cut_power_during_command(self, nodes: list[Node], command: list[str], delay: float) -> None:
        arguments = [BINARY, *command, "--endpoints", self.cluster.endpoints]
        with subprocess.Popen(arguments) as process:
            time.sleep(self.random.uniform(0, delay))
            self.injector.cut_power(nodes)
            process.kill()
        self.injector.clear_faults()
        self.repeat_command(*command)

    def replace_binary(self, nodes: list[Node], binary: str) -> None:
        if self.random.random() < 0.7:
            self.injector.cut_power(nodes)
        stop_servers(nodes, signal.SIGTERM)
        self.injector.binaries |= dict.fromkeys(nodes, binary)

    def restore_cluster(self, nodes: list[Node], *restore_options: str) -> None:
        self.injector.wipe_nodes(nodes)
        self.cluster.start_all_nodes()
        self.cut_power_during_command(
            self.random.sample(nodes, 2), ["restore", *restore_options], 5
        )


def run_outages(recorder: Recorder) -> None:
    with recorder.run_clients():
        recorder.run_faults(recorder.injector.draw_faults())


def run_discarded_flushes(recorder: Recorder) -> None:
    with recorder.run_clients():
        recorder.run_faults([functools.partial(recorder.injector.discard_flushes, recorder.nodes)])


def run_applications(recorder: Recorder) -> None:
    # Only this scenario needs the packages of the frameworks.
    from frameworks import run_frameworks

    names = load.list_transport_names(recorder.options)
    streams = [functools.partial(load.run_streams, name=name) for name in names]
    with recorder.run_clients(run_exports, run_frameworks, *streams):
        recorder.run_faults(recorder.injector.draw_faults())


def run_bursts(recorder: Recorder) -> None:
    indexes = range(bursts.PROCESS_COUNT)
    workloads = [functools.partial(bursts.run_bursts, index=index) for index in indexes]
    with recorder.run_clients(*workloads):
        recorder.run_faults(recorder.injector.draw_faults())


def run_restores(recorder: Recorder) -> None:
    """Restore two backups of an idle cluster, which lose nothing, and then one from under load."""
    faults, options = recorder.injector.draw_faults(), recorder.options
    restore = functools.partial(recorder.restore_cluster, recorder.nodes)
    for index in range(3):
        with recorder.run_clients():
            recorder.run_faults(faults[3 * index : 3 * index + 2])
            start_time = time.monotonic()
            recorder.repeat_command("backup")
            time.sleep(1)
            restore_time = format_current_time()
            backup_interval = {"start": start_time, "end": time.monotonic()}
            recorder.run_faults([faults[3 * index + 2]])
        if index < 2:
            recorder.repeat_command("backup")
            run_fault(recorder.injector, restore)
            load.read_final_state(options, recorder.hosts)
    run_fault(recorder.injector, functools.partial(restore, "--at", restore_time))
    # Each answer must be one that the cluster could have given during that backup.
    load.read_final_state(options, recorder.hosts, interval=backup_interval)


def run_upgrade(recorder: Recorder) -> None:
    """Upgrade, roll back, upgrade and finalize. All nodes lose power in each of these steps."""
    injector, old_binary = recorder.injector, recorder.options.old_binary
    injector.binaries = dict.fromkeys(recorder.nodes, old_binary)
    recorder.options.has_search = False
    power_loss = functools.partial(injector.cut_power, recorder.nodes)
    with recorder.run_clients():
        time.sleep(10)
        for binary in (BINARY, old_binary, BINARY):
            print(f"all zones change to {binary}", flush=True)
            faults = [
                functools.partial(recorder.replace_binary, zone, binary) for zone in injector.zones
            ]
            faults.insert(recorder.random.randrange(1, len(faults)), power_loss)
            if binary == BINARY:
                pair = recorder.random.sample(recorder.nodes, 2)
                method = recorder.random.choice([injector.wipe_nodes, injector.roll_back_nodes])
                faults += [functools.partial(method, pair), power_loss]
            recorder.run_faults(faults)
        arguments = (recorder.nodes, ["upgrade", "finalize"], 0.2)
        recorder.run_faults([functools.partial(recorder.cut_power_during_command, *arguments)])
    recorder.options.has_search = True
    with recorder.run_clients():
        recorder.run_faults([power_loss, *injector.draw_faults()[:2]])


SCENARIOS: dict[str, Callable[[Recorder], None]] = {
    "outages": run_outages,
    "applications": run_applications,
    "bursts": run_bursts,
    "restores": run_restores,
    "upgrade": run_upgrade,
    "discarded-flushes": run_discarded_flushes,
}
