"""Starts and stops a local cluster with `tiermem up`."""

import json
import os
import random
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
PORT_COUNT = 24
PORTS_PER_NODE = 4
START_TIMEOUT_SECONDS = 120
PORT_RESERVATIONS = ExitStack()


@dataclass
class Cluster:
    endpoints: str
    node_pids: list[int]
    node_commands: list[list[str]]
    dashboard_urls: list[str]
    archive_endpoint: str
    directory: Path
    http_endpoints: list[str]


def wait_until(condition: Callable[[], object], timeout_seconds: float = 120) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        assert time.monotonic() < deadline, f"condition is false after {timeout_seconds} s"
        time.sleep(0.1)


def run_command(*arguments: object) -> str:
    """Run `tiermem`, which must succeed, and return its standard output."""
    command = [os.environ["TIERMEM_BINARY"], *map(str, arguments)]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()


def find_base_port() -> int:
    """Find `PORT_COUNT` consecutive free ports below the ephemeral range.

    As in the launcher, a UDP socket on the first port of each node keeps concurrent tests away from
    that node's ports. The sockets stay open until this process exits.
    """
    while True:
        base_port = random.SystemRandom().randrange(10_000, 30_000 - PORT_COUNT, PORTS_PER_NODE)
        ports = range(base_port, base_port + PORT_COUNT)
        with suppress(OSError), ExitStack() as reservations:
            for port in ports[::PORTS_PER_NODE]:
                reservation = reservations.enter_context(socket.socket(type=socket.SOCK_DGRAM))
                reservation.bind(("127.0.0.1", port))
            for port in ports:
                with socket.socket() as listener:
                    listener.bind(("127.0.0.1", port))
            PORT_RESERVATIONS.push(reservations.pop_all())
            return base_port


@contextmanager
def run_cluster(configuration: str = "", arguments: Sequence[str] = ()) -> Iterator[Cluster]:
    binary = os.environ.get("TIERMEM_BINARY")
    assert binary, "set TIERMEM_BINARY to the path of the tiermem binary, or run `cargo xtask test`"
    with tempfile.TemporaryDirectory(prefix="tiermem-") as directory:
        data_directory, log_path = Path(directory, "data"), Path(directory, "up.log")
        configuration_path = Path(directory, "tiermem.toml")
        configuration_path.write_text(configuration)
        command = [binary, "up", "--data-dir", str(data_directory), *arguments]
        command += ["--base-port", str(find_base_port()), "--config", str(configuration_path)]
        with log_path.open("wb") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log)
        try:
            manifest_path = data_directory / "cluster.json"
            deadline = time.monotonic() + START_TIMEOUT_SECONDS
            while not manifest_path.exists():
                is_starting = process.poll() is None and time.monotonic() < deadline
                assert is_starting, f"the cluster did not start:\n{log_path.read_text()}"
                time.sleep(0.05)
            manifest = json.loads(manifest_path.read_text())
            pids, commands, urls = (
                [node[key] for node in manifest["nodes"]]
                for key in ("pid", "command", "dashboard_url")
            )
            endpoints, archive = ",".join(manifest["endpoints"]), manifest["archive"]["endpoint"]
            yield Cluster(
                endpoints,
                pids,
                commands,
                urls,
                archive,
                Path(directory),
                manifest["http_endpoints"],
            )
        finally:
            process.send_signal(signal.SIGTERM)
            process.wait(timeout=60)
