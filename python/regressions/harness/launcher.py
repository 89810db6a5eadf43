"""Starts a cluster with `tiermem up`, and adopts its processes."""

import contextlib
import json
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.processes import AdoptedProcess, get_selected_binary, run_checked
from harness.script import SetupError
from harness.servers import ArchiveService, Server
from harness.waiting import poll_until


@contextlib.contextmanager
def run_launcher(
    data_directory: Path, *options: object, timeout_s: float = 45
) -> Iterator[str | None]:
    """Yields None if the cluster has become healthy, and otherwise the last output line of `up`."""
    manifest_path, log_path = data_directory / "cluster.json", data_directory.with_suffix(".log")
    manifest_path.unlink(missing_ok=True)
    command = [get_selected_binary(), "up", "--data-dir", data_directory, *options]
    with open(log_path, "wb") as log:
        launcher = subprocess.Popen([str(part) for part in command], stdout=log, stderr=log)
    try:
        poll_until(lambda: manifest_path.exists() or launcher.poll() is not None, timeout_s, 0.05)
        lines = log_path.read_text().splitlines() or ["no output"]
        yield None if manifest_path.exists() else lines[-1]
    finally:
        launcher.terminate()
        launcher.wait(60)


def adopt_process(server: Server, entry: dict[str, Any]) -> None:
    """Makes `server` stand for an `entry` of cluster.json."""
    server.name, server.command, server.group_id = entry["name"], entry["command"], None
    server.port = int(entry["endpoint"].rpartition(":")[2])
    server.data_directory, server.log_path = Path(entry["data_dir"]), Path(entry["log"])
    server.process, server.is_stopped = AdoptedProcess(entry["pid"]), False


@contextlib.contextmanager
def launch_cluster(
    config: str = "",
    node_count: int = 5,
    has_credentials: bool = False,
    command_timeout_s: float = 300,
    base_port: int = 7400,
) -> Iterator[Cluster]:
    """Yields a healthy cluster. The files of its servers are below `cluster.directory / "data"`."""
    with Cluster(node_count, config, command_timeout_s=command_timeout_s) as cluster:
        data_directory = cluster.directory / "data"
        options = ["--nodes", node_count, "--config", cluster.config_path, "--base-port", base_port]
        if has_credentials:
            cluster.credentials = cluster.directory / "credentials"
            run_checked(get_selected_binary(), "init", "--credentials", cluster.credentials)
            options += ["--credentials", cluster.credentials]
        with run_launcher(data_directory, *options, timeout_s=90) as error:
            if error is not None:
                raise SetupError(f"tiermem up failed: {error}")
            manifest = json.loads((data_directory / "cluster.json").read_text())
            for node, entry in zip(cluster.nodes, manifest["nodes"], strict=True):
                adopt_process(node, entry)
            if entry := manifest.get("archive"):
                cluster.archives.append(ArchiveService(cluster.directory, entry["name"], 0))
                adopt_process(cluster.archives[0], entry)
            try:
                yield cluster
            finally:
                cluster.kill_servers()
