"""Runs `tiermem node run` and `tiermem archive run` processes on loopback, as docs/operations
describes.
"""

import argparse
import contextlib
import hashlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import tiermem

BINARY = os.environ["TIERMEM_BINARY"]
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def poll_until(predicate: Callable[[], Any], timeout_s: float, interval_s: float = 0.2) -> bool:
    """Returns whether `predicate` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def wait_until(predicate: Callable[[], Any], timeout_s: float, description: str) -> None:
    if not poll_until(predicate, timeout_s):
        raise TimeoutError(f"{description}: not true after timeout_s={timeout_s}")


def is_listening(port: int) -> bool:
    with socket.socket() as connection:
        connection.settimeout(0.5)
        return connection.connect_ex(("127.0.0.1", port)) == 0


def send_http_request(
    port: int, path: str, method: str = "GET", body: bytes | None = None
) -> tuple[int, str]:
    request = urllib.request.Request(f"http://127.0.0.1:{port}{path}", data=body, method=method)
    try:
        with HTTP_OPENER.open(request, timeout=10) as response:
            return response.status, response.read().decode(errors="replace")
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode(errors="replace")


@dataclass
class Server:
    name: str
    port: int
    data_directory: Path
    log_path: Path
    zone: str | None = None
    process: subprocess.Popen[bytes] | None = None
    extra_arguments: list[str] = field(default_factory=list)

    @property
    def endpoint(self) -> str:
        return f"127.0.0.1:{self.port}"

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def spawn_process(self, command: list[str]) -> None:
        with open(self.log_path, "ab") as log:
            self.process = subprocess.Popen(
                command, stdout=log, stderr=log, stdin=subprocess.DEVNULL
            )
        if not poll_until(lambda: is_listening(self.port) or not self.is_running(), 30, 0.02):
            raise TimeoutError(f"{self.name} does not listen on port {self.port}")

    def stop_process(self, signal_number: int = signal.SIGKILL) -> None:
        if self.is_running():
            self.process.send_signal(signal_number)
            self.process.wait(90)

    def move_to_port(self, port: int) -> None:
        """Changes the address of a stopped node, and confirms that move with `--moved-from`."""
        self.extra_arguments = ["--moved-from", self.endpoint]
        self.port = port

    def erase_directory(self) -> None:
        shutil.rmtree(self.data_directory, ignore_errors=True)

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace")


class Cluster:
    """Nodes are addressed by their number: `nodes[3]` is named `node-3`."""

    def __init__(
        self, directory: Path, config: str = "", base_port: int = 7400, binary: str = BINARY
    ) -> None:
        directory.mkdir(exist_ok=True)
        self.directory, self.base_port, self.binary = directory, base_port, binary
        self.config_path = directory / "tiermem.toml"
        self.config_path.write_text(config)
        self.nodes: dict[int, Server] = {}
        self.archives: list[Server] = []

    def add_archive(self) -> Server:
        name = f"archive-{len(self.archives) + 1}"
        port = self.base_port - 1 - len(self.archives)
        self.archives.append(
            Server(name, port, self.directory / name, self.directory / f"{name}.log")
        )
        self.start_archive(self.archives[-1])
        return self.archives[-1]

    def start_archive(self, archive: Server) -> None:
        archive.spawn_process(
            [
                self.binary,
                "archive",
                "run",
                "--data-dir",
                str(archive.data_directory),
                "--listen",
                archive.endpoint,
                "--config",
                str(self.config_path),
                "--worker-threads",
                "2",
            ]
        )

    def define_node(self, number: int, zone: str | None = None) -> Server:
        name = f"node-{number}"
        node = Server(
            name,
            self.base_port + 4 * number,
            self.directory / name,
            self.directory / f"{name}.log",
            zone,
        )
        return self.nodes.setdefault(number, node)

    def start_node(self, number: int, seed_numbers: Iterable[int] | None = None) -> None:
        """Starts a node with all archive services. By default `--join` lists all other nodes."""
        node = self.define_node(number)
        if seed_numbers is None:
            seed_numbers = [other for other in self.nodes if other != number]
        node.spawn_process(
            [
                self.binary,
                "node",
                "run",
                "--name",
                node.name,
                "--data-dir",
                str(node.data_directory),
            ]
            + [
                "--listen",
                node.endpoint,
                "--config",
                str(self.config_path),
                "--worker-threads",
                "2",
            ]
            + ["--archive", ",".join(archive.endpoint for archive in self.archives)]
            + ["--join", self.format_endpoints(seed_numbers)]
            + (["--zone", node.zone] if node.zone else [])
            + node.extra_arguments
        )

    def stop_nodes(
        self, numbers: Iterable[int] | None = None, signal_number: int = signal.SIGKILL
    ) -> None:
        nodes = [self.nodes[number] for number in (self.nodes if numbers is None else numbers)]
        running_nodes = [node for node in nodes if node.is_running()]
        for node in running_nodes:
            node.process.send_signal(signal_number)
        for node in running_nodes:
            node.process.wait(90)

    def format_endpoints(self, numbers: Iterable[int] | None = None) -> str:
        """Joins the endpoints of `numbers`, by default those of the running nodes."""
        if numbers is None:
            numbers = [number for number, node in self.nodes.items() if node.is_running()]
        return ",".join(self.nodes[number].endpoint for number in numbers)

    def run_command(
        self, *arguments: str, numbers: Iterable[int] | None = None, timeout_s: float = 120
    ) -> subprocess.CompletedProcess[str]:
        environment = {**os.environ, "TIERMEM_ENDPOINTS": self.format_endpoints(numbers)}
        command = [self.binary, *arguments]
        return subprocess.run(
            command, env=environment, capture_output=True, text=True, timeout=timeout_s
        )

    def check_command(self, *arguments: str, **options: Any) -> str:
        result = self.run_command(*arguments, **options)
        if result.returncode != 0:
            raise RuntimeError(
                f"tiermem {' '.join(arguments)} exited with {result.returncode}: {result.stderr}"
            )
        return result.stdout

    def get_status(self, numbers: Iterable[int] | None = None) -> dict[str, Any]:
        """Returns `status --json`, or an empty dict if the command fails."""
        return json.loads(self.run_command("status", "--json", numbers=numbers).stdout or "{}")

    def is_settled(self) -> bool:
        status = self.get_status()
        return bool(status.get("healthy")) and not (
            status["migrations"]["replica_moves"] or status["pending_split_count"]
        )

    def wait_until_healthy(self, timeout_s: float = 90) -> None:
        if not poll_until(lambda: self.get_status().get("healthy"), timeout_s):
            raise TimeoutError(
                f"not healthy after timeout_s={timeout_s}: {self.get_status().get('problems')}"
            )

    def wait_until_settled(self, timeout_s: float = 120, stable_s: float = 4) -> None:
        """Waits until the cluster has been healthy, without moves or splits, for `stable_s`."""
        deadline = time.monotonic() + timeout_s
        while poll_until(lambda: not self.is_settled(), stable_s):
            if time.monotonic() > deadline:
                raise TimeoutError(
                    f"not settled after timeout_s={timeout_s}:\n{self.run_command('status').stdout}"
                )
            time.sleep(0.3)

    def get_leader_replicas(self) -> dict[int, dict[str, Any]]:
        """Maps each shard ID to the status of its leader, with the added key `voter_numbers`."""
        nodes, leaders = self.get_status()["nodes"], {}
        numbers = {node["node_id"]: int(node["name"].split("-")[1]) for node in nodes}
        for node in nodes:
            for replica in node["replicas"]:
                if replica["leader_id"] == node["node_id"]:
                    voter_numbers = sorted(numbers[node_id] for node_id in replica["voter_ids"])
                    leaders[replica["shard_id"]] = {**replica, "voter_numbers": voter_numbers}
        return dict(sorted(leaders.items()))

    def create_client(
        self, numbers: Iterable[int] | None = None, timeout_s: float = 10
    ) -> tiermem.Client:
        return tiermem.Client(self.format_endpoints(numbers), timeout=timeout_s)

    def kill_servers(self) -> None:
        self.stop_nodes()
        for archive in self.archives:
            archive.stop_process()


@contextlib.contextmanager
def start_cluster(
    node_count: int = 5,
    config: str = "",
    zones: str = "",
    shard_count: int | None = None,
    binary: str = BINARY,
    archive_count: int = 1,
) -> Iterator[Cluster]:
    """Yields a healthy cluster in a temporary directory. `zones` has one character for each node."""
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory, "cluster"), config, binary=binary)
        try:
            for _ in range(archive_count):
                cluster.add_archive()
            for number in range(1, node_count + 1):
                cluster.define_node(number, zones[number - 1] if zones else None)
            for number in cluster.nodes:
                cluster.start_node(number)
            cluster.check_command("init", *(["--shards", str(shard_count)] if shard_count else []))
            cluster.wait_until_healthy()
            yield cluster
        finally:
            cluster.kill_servers()


def generate_value(key: str, size: int) -> bytes:
    return hashlib.shake_128(key.encode()).digest(size)


def write_groups(
    client: tiermem.Client, prefix: str, group_count: int, size: int
) -> dict[str, bytes]:
    """Commits the object `NAMESPACE/group/object` in `group_count` namespaces. Returns the values by namespace."""
    values = {
        f"{prefix}-{index}": generate_value(f"{prefix}-{index}", size)
        for index in range(group_count)
    }
    with ThreadPoolExecutor(8) as pool:
        list(
            pool.map(
                lambda name: client.group(name, "group").commit(puts={"object": values[name]}),
                values,
            )
        )
    return values


def find_bad_reads(
    client: tiermem.Client, values: dict[str, bytes], touch: bool = False
) -> dict[str, str]:
    """Reads the result of `write_groups`, and describes each failed or wrong read by namespace."""

    def check_read(namespace: str) -> str | None:
        try:
            objects = client.group(namespace, "group").read(["object"], touch=touch).objects
        except tiermem.TiermemError as error:
            return f"{type(error).__name__}: {error}"
        if "object" not in objects:
            return "absent"
        return None if objects["object"].data == values[namespace] else "wrong value"

    with ThreadPoolExecutor(32) as pool:
        return {
            namespace: failure
            for namespace, failure in zip(values, pool.map(check_read, values), strict=False)
            if failure
        }


def run_reproduction(reproduce_bug: Callable[[bool], bool], description: str | None) -> None:
    """Exits with 1 if `reproduce_bug(is_control)` is true, with 0 if it is false, and with 2 if it raises."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    is_control = parser.parse_args().control
    sys.stdout.reconfigure(line_buffering=True)
    try:
        has_bug = reproduce_bug(is_control)
    except Exception:
        traceback.print_exc()
        print("SET-UP FAILED")
        sys.exit(2)
    print("FAIL: the bug shows" if has_bug else "PASS")
    sys.exit(int(has_bug))
