"""The processes of a cluster: nodes and bundled archive services."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

from harness.http_client import fetch_url, send_http_request
from harness.processes import get_selected_binary
from harness.waiting import wait_until

if TYPE_CHECKING:
    from harness.cluster import Cluster

BASE_GROUP_ID = 41000
LOCAL_HOST = "127.0.0.1"


class Server:
    """A process that listens on `port`. A change of an attribute applies to its next start."""

    def __init__(
        self, name: str, port: int, data_directory: Path, log_path: Path, host: str = LOCAL_HOST
    ) -> None:
        self.name, self.host, self.port = name, host, port
        self.data_directory, self.log_path = data_directory, log_path
        self.environment: dict[str, str] = {}
        # Lets iptables select the connections of the process.
        self.group_id: int | None = None
        # A `subprocess.Popen` or an `AdoptedProcess`, from the first start on.
        self.process: Any = None
        # Replaces the generated command line, for a server that `tiermem up` has defined.
        self.command: list[str] = []
        self.is_stopped = True

    @property
    def endpoint(self) -> str:
        return f"{self.host}:{self.port}"

    def spawn_process(
        self, role: str, config_path: Path, options: Sequence[str], wrapper: Sequence[str] = ()
    ) -> None:
        command = self.command or [
            *(get_selected_binary(), role, "run", "--data-dir", str(self.data_directory)),
            *("--listen", self.endpoint, "--config", str(config_path), "--worker-threads", "2"),
            *options,
        ]
        with open(self.log_path, "ab") as log:
            self.process = subprocess.Popen(
                [*wrapper, *command],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env={**os.environ, "NO_COLOR": "1", **self.environment},
                group=self.group_id,
            )
        self.is_stopped = False

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def is_listening(self) -> bool:
        with socket.socket() as connection:
            connection.settimeout(0.5)
            return connection.connect_ex((self.host, self.port)) == 0

    def wait_until_started(self) -> None:
        """Waits until the process listens or has exited."""
        description = f"{self.name} listens on {self.endpoint}"
        wait_until(lambda: self.is_listening() or not self.is_running(), 30, description, 0.02)

    def send_signal(self, signal_number: int) -> None:
        """Does nothing unless the process is running."""
        if self.is_running():
            with contextlib.suppress(ProcessLookupError):
                self.process.send_signal(signal_number)

    def pause(self) -> None:
        self.process.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.process.send_signal(signal.SIGCONT)

    def stop(self, signal_number: int = signal.SIGKILL) -> None:
        stop_servers([self], signal_number, 30)

    def erase_directory(self) -> None:
        shutil.rmtree(self.data_directory, ignore_errors=True)

    def destroy(self) -> None:
        """Kills the process and deletes its data directory."""
        self.stop()
        shutil.rmtree(self.data_directory)

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace")

    def list_log_lines(self, text: str) -> list[str]:
        return [line for line in self.read_log().splitlines() if text in line]


class Node(Server):
    """`cluster.nodes[0]` has the number 1 and the name `node-1`."""

    def __init__(self, cluster: "Cluster", number: int, port: int, host: str = LOCAL_HOST) -> None:
        self.cluster, self.number, self.index = cluster, number, number - 1
        name = f"node-{number}"
        # The parent of the data directory, and the file that `disks` mounts there.
        self.mount_point = cluster.directory / name
        self.image_path = cluster.directory / f"{name}.img"
        log_path = cluster.directory / f"{name}.log"
        super().__init__(name, port, self.mount_point / "data", log_path, host)
        self.group_id = BASE_GROUP_ID + self.index
        self.extra_arguments: list[str] = []
        self.mount_point.mkdir(exist_ok=True)

    @property
    def peer_port(self) -> int:
        return self.port + 1

    def start(self, seed_nodes: Iterable["Node"] = (), wrapper: Sequence[str] = ()) -> "Node":
        """Returns without waiting. By default, `--join` lists all other nodes."""
        seeds = join_endpoints(
            node for node in seed_nodes or self.cluster.nodes if node is not self
        )
        options = ["--name", self.name, "--join", seeds, *self.extra_arguments]
        if self.cluster.uses_bundled_archive:
            options += ["--archive", self.cluster.get_archive_addresses()]
        self.spawn_process("node", self.cluster.config_path, options, wrapper)
        return self

    def move_to_port(self, port: int) -> None:
        """Changes the address of a stopped node, and confirms that move with `--moved-from`."""
        self.extra_arguments = ["--moved-from", self.endpoint]
        self.port = port

    def fetch_http(self, path: str, timeout_s: float = 4) -> tuple[int, str]:
        """Returns the status and the body from the monitoring port."""
        return send_http_request(
            self.port + 2, path, "GET", None, timeout_s, self.cluster.credentials, self.host
        )

    def get_metrics(self) -> dict[str, float]:
        """Returns the value of each series, or an empty dictionary if the scrape fails."""
        try:
            status, body = self.fetch_http("/metrics")
        except OSError:
            return {}
        lines = [line.rpartition(" ") for line in body.splitlines() if not line.startswith("#")]
        return {series: float(value) for series, _, value in lines} if status == 200 else {}


class ArchiveService(Server):
    def __init__(self, directory: Path, name: str, port: int, host: str = LOCAL_HOST) -> None:
        super().__init__(name, port, directory / name, directory / f"{name}.log", host)
        self.config_path = directory / "config.toml"

    def start(self) -> None:
        self.spawn_process("archive", self.config_path, [])
        self.wait_until_started()

    def fetch_path(self, path: str, method: str = "GET", body: bytes | None = None) -> bytes:
        return fetch_url(f"http://{self.endpoint}{path}", method, body)

    def set_faults(self, **faults: object) -> None:
        self.fetch_path("/_tiermem/faults", "PUT", json.dumps(faults).encode())

    def get_statistics(self) -> Any:
        return json.loads(self.fetch_path("/_tiermem/stats"))


def join_endpoints(servers: Iterable[Server]) -> str:
    return ",".join(server.endpoint for server in servers)


def stop_servers(
    servers: Sequence[Server], signal_number: int = signal.SIGKILL, timeout_s: float = 90
) -> None:
    """Signals all of `servers` before it waits for the first."""
    for server in servers:
        server.send_signal(signal_number)
    for server in servers:
        if server.process:
            server.process.wait(timeout_s)
        server.is_stopped = True
