"""Runs several clusters that share their archive services, for backups and restores."""

import contextlib
import re
import subprocess
import tempfile
from collections.abc import Iterator
from datetime import datetime, timezone
from pathlib import Path

from harness.cluster import PORTS_PER_NODE, Cluster
from harness.files import find_files
from harness.servers import LOCAL_HOST, ArchiveService, stop_servers

ARCHIVE_PORT = 7003


class Deployment:
    """Nodes start with the current `archive_addresses`, and new clusters get the current `config`."""

    def __init__(self, directory: Path, config: str, archive_count: int, archive_host: str) -> None:
        self.directory, self.config, self.archive_host = directory, config, archive_host
        self.archive_ports = [ARCHIVE_PORT + index for index in range(archive_count)]
        self.archive_addresses = ",".join(f"{archive_host}:{port}" for port in self.archive_ports)
        self.archives: dict[int, ArchiveService] = {}
        self.clusters: list[Cluster] = []
        # Further processes of the script, which end with the deployment.
        self.processes: list[subprocess.Popen] = []
        (directory / "config.toml").write_text(config)

    def start_archive(self, port: int) -> ArchiveService:
        archive = ArchiveService(self.directory, f"archive-{port}", port, self.archive_host)
        self.archives[port] = archive
        archive.start()
        assert archive.is_running(), f"{archive.name} has exited: {archive.read_log()}"
        return archive

    def set_archive_faults(self, **faults: object) -> None:
        for port in self.archive_ports:
            self.archives[port].set_faults(**faults)

    def request_object(self, method: str, key: str, body: bytes | None = None) -> bytes:
        """Sends an S3 request for `key` to the first archive service."""
        return self.archives[ARCHIVE_PORT].fetch_path(f"/tiermem/{key}", method, body)

    def list_object_keys(self) -> list[str]:
        return re.findall("<Key>(.*?)</Key>", self.request_object("GET", "?list-type=2").decode())

    def find_archive_files(self, marker: bytes) -> list[str]:
        """Lists the files of the archive services that contain `marker`, compressed or not."""
        return [
            str(path.relative_to(self.directory))
            for directory in self.directory.glob("archive-*")
            for path in find_files(directory, marker)
        ]

    def define_cluster(self, name: str, ports: list[int], config: str) -> Cluster:
        """Starts no process. Nodes that are added later do not become endpoints."""
        cluster = Cluster(0, config, directory=self.directory / name, command_timeout_s=150)
        cluster.add_nodes(ports)
        cluster.fixed_endpoints = cluster.endpoints
        cluster.get_archive_addresses = lambda: self.archive_addresses
        self.clusters.append(cluster)
        return cluster

    def start_empty_nodes(self, node_count: int = 5, ports: list[int] | None = None) -> Cluster:
        """The nodes wait for `init` or `restore`."""
        number = len(self.clusters) + 1
        ports = ports or [7000 + 100 * number + PORTS_PER_NODE * i for i in range(node_count)]
        cluster = self.define_cluster(f"cluster-{number}", ports, self.config)
        cluster.start_all_nodes()
        return cluster

    def create_cluster(self, *init_options: str, node_count: int = 5) -> Cluster:
        cluster = self.start_empty_nodes(node_count)
        cluster.run_checked_command("init", *init_options)
        cluster.wait_until_healthy()
        return cluster

    def restore_cluster(self, *restore_options: str, node_count: int = 5) -> Cluster:
        cluster = self.start_empty_nodes(node_count)
        cluster.run_checked_command("restore", *restore_options)
        cluster.wait_until_healthy()
        return cluster

    def kill_processes(self) -> None:
        nodes = [node for cluster in self.clusters for node in cluster.nodes]
        stop_servers([*self.archives.values(), *nodes])
        for process in self.processes:
            process.kill()
            process.wait()


@contextlib.contextmanager
def start_deployment(
    config: str = "", archive_count: int = 1, archive_host: str = LOCAL_HOST
) -> Iterator[Deployment]:
    with tempfile.TemporaryDirectory() as directory:
        deployment = Deployment(Path(directory), config, archive_count, archive_host)
        try:
            for port in deployment.archive_ports:
                deployment.start_archive(port)
            yield deployment
        finally:
            deployment.kill_processes()


def select_directory(cluster: Cluster, directory: Path) -> None:
    """Makes the stopped `cluster` use a copy of its directory."""
    cluster.directory, cluster.config_path = directory, directory / "config.toml"
    for node in cluster.nodes:
        node.data_directory = directory / node.name / "data"
        node.log_path = directory / node.log_path.name


def format_current_time() -> str:
    """Returns the current time in the format of `restore --at`."""
    return datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def get_backup_status_line(cluster: Cluster) -> str:
    lines = cluster.run_checked_command("status").splitlines()
    return " ".join(next(line for line in lines if line.startswith("backups")).split())
