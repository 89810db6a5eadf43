"""A `tiermem up` cluster whose processes are restarted through the commands of cluster.json."""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

RECOVERY_TIMEOUT = 120.0
# At this time_scale, a group leaves DRAM after 0.9 s and NVMe after 5.4 s.
CONFIG = """
dram.capacity = "16 MiB"
nvme = {{ capacity = "{nvme_capacity}", scrub_interval = "20s" }}
archive.emulator = {{ latency_min = "40ms", latency_p99 = "80ms" }}
policy = {{ hot_window = "10d", upload_delay = "20d", time_scale = 1000000 }}
cluster = {{ failure_timeout = "3s", log_retention = "256 KiB" }}
"""


class LivenessError(Exception):
    """The cluster did not make the progress that docs/reference/guarantees.md states."""


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + RECOVERY_TIMEOUT
    while not condition():
        if time.monotonic() > deadline:
            raise LivenessError(f"timeout of {RECOVERY_TIMEOUT} s while waiting for {description}")
        time.sleep(0.1)


def find_free_ports(port_count: int) -> int:
    """Return the first of `port_count` consecutive free ports."""
    while True:
        base_port = random.SystemRandom().randrange(10_000, 29_900)
        with contextlib.suppress(OSError):
            for port in range(base_port, base_port + port_count):
                socket.create_server(("127.0.0.1", port)).close()
            return base_port


@dataclass
class Server:
    name: str
    pid: int
    endpoint: str
    data_directory: Path
    log: Path
    command: list[str]
    child: subprocess.Popen[bytes] | None = None

    def is_running(self) -> bool:
        if self.child:
            return self.child.poll() is None
        try:
            return (
                os.fsencode(self.data_directory) in Path(f"/proc/{self.pid}/cmdline").read_bytes()
            )
        except OSError:
            return False

    def send_signal(self, number: signal.Signals) -> None:
        if self.is_running():
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, number)

    def wait_for_exit(self) -> None:
        if self.child:
            self.child.wait()
        else:
            wait_until(f"the exit of {self.name}", lambda: not Path(f"/proc/{self.pid}").exists())

    def start_process(self) -> None:
        with self.log.open("ab") as log:
            self.child = subprocess.Popen(self.command, stdout=log, stderr=log)
        self.pid = self.child.pid

    def release_log_reserve(self) -> None:
        """Truncate the unnamed file that the Raft log keeps for a full disk. It regrows later."""
        for link in Path(f"/proc/{self.pid}/fd").glob("*"):
            with contextlib.suppress(FileNotFoundError):
                if link.readlink().match(f"{self.data_directory}/log/#* (deleted)"):
                    os.truncate(link, 0)

    def empty_directory(self) -> None:
        for path in self.data_directory.iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()


def kill_servers(servers: list[Server]) -> None:
    for server in servers:
        server.send_signal(signal.SIGKILL)
    for server in servers:
        server.wait_for_exit()


def start_servers(servers: list[Server]) -> None:
    for server in servers:
        server.start_process()


class Cluster:
    """With `filesystem_size`, each node gets a tmpfs of its own, which needs root."""

    def __init__(
        self,
        cleanup: contextlib.ExitStack,
        binary: Path,
        output_directory: Path,
        node_count: int,
        nvme_capacity: str,
        filesystem_size: str | None,
    ) -> None:
        self.binary, self.directory = binary, output_directory / "cluster"
        self.status: dict[str, Any] = {}
        config = output_directory / "config.toml"
        config.write_text(CONFIG.format(nvme_capacity=nvme_capacity))
        base_port = find_free_ports(4 * node_count)
        command = [str(binary), "up", "--data-dir", str(self.directory), "--config", str(config)]
        command += ["--base-port", str(base_port), "--nodes", str(node_count)]
        with (output_directory / "up.log").open("wb") as log:
            launcher = subprocess.Popen(command, stdout=log, stderr=log)
        cleanup.callback(launcher.wait)
        cleanup.callback(launcher.terminate)
        manifest_path = self.directory / "cluster.json"
        wait_until("cluster.json", lambda: manifest_path.exists() or launcher.poll() is not None)
        if not manifest_path.exists():
            raise RuntimeError(f"`up` failed: {(output_directory / 'up.log').read_text()}")
        manifest = json.loads(manifest_path.read_text())
        *self.nodes, self.archive = self.servers = [
            Server(
                item["name"],
                item["pid"],
                item["endpoint"],
                Path(item["data_dir"]),
                Path(item["log"]),
                item["command"],
            )
            for item in [*manifest["nodes"], manifest["archive"]]
        ]
        self.endpoints = [node.endpoint for node in self.nodes]
        try:
            if filesystem_size:
                self._mount_filesystems(cleanup, filesystem_size)
        finally:
            cleanup.callback(kill_servers, self.servers)

    def _mount_filesystems(self, cleanup: contextlib.ExitStack, size: str) -> None:
        kill_servers(self.nodes)
        for node in self.nodes:
            original = node.data_directory.rename(self.directory / "original")
            node.data_directory.mkdir()
            mount = ["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs"]
            subprocess.run([*mount, node.data_directory], check=True)
            cleanup.callback(subprocess.run, ["umount", str(node.data_directory)])
            shutil.copytree(original, node.data_directory, dirs_exist_ok=True)
            shutil.rmtree(original)
        start_servers(self.nodes)

    def add_node(self) -> None:
        """Start a node with the options of the first one, a new name and an empty directory."""
        name, endpoint = f"node-{len(self.servers)}", f"127.0.0.1:{find_free_ports(4)}"
        directory, log = self.directory / name, self.nodes[0].log.with_stem(name)
        command = list(self.nodes[0].command)
        seeds = ",".join(node.endpoint for node in self.nodes)
        options = {"--name": name, "--data-dir": directory, "--listen": endpoint, "--join": seeds}
        for option, value in options.items():
            command[command.index(option) + 1] = str(value)
        node = Server(name, 0, endpoint, directory, log, command)
        node.start_process()
        self.servers.append(node)
        self.nodes.append(node)
        self.endpoints.append(endpoint)

        def has_joined() -> bool:
            self.is_healthy()
            return any(item["name"] == name for item in self.status.get("nodes", []))

        wait_until(f"the join of {name}", has_joined)

    def create_tenant(self, name: str) -> str:
        """Return the token of a new tenant."""
        path = self.directory / f"{name}.token"
        self.run_operator_command("tenant", "create", name)
        self.run_operator_command("token", "create", name, "--output", str(path))
        return path.read_text().strip()

    def run_operator_command(self, *arguments: str) -> None:
        options = ["--endpoints", ",".join(self.endpoints), "--timeout", "60s"]
        command = [str(self.binary), *arguments, *options]
        process = subprocess.run(command, capture_output=True, text=True, timeout=300)
        if process.returncode != 0:
            raise LivenessError(f"{arguments} failed: {process.stderr}")

    def is_healthy(self) -> bool:
        command = [str(self.binary), "status", "--json", "--endpoints", ",".join(self.endpoints)]
        process = subprocess.run(command, capture_output=True, timeout=60)
        self.status = json.loads(process.stdout) if process.returncode == 0 else {}
        return bool(self.status.get("healthy"))

    def wait_until_healthy(self) -> None:
        try:
            wait_until("a healthy status", self.is_healthy)
        except LivenessError as error:
            (self.directory.parent / "status.json").write_text(json.dumps(self.status, indent=1))
            raise LivenessError(f"{error}: {self.status.get('problems')}") from None
