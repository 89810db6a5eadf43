"""A set of nodes and archive services, and the `tiermem` commands that operate on it."""

import contextlib
import functools
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

import tiermem
from harness.processes import get_selected_binary
from harness.script import SetupError
from harness.servers import ArchiveService, Node, join_endpoints, stop_servers
from harness.waiting import poll_until, wait_until

PORTS_PER_NODE = 4


class Cluster:
    """The constructor starts no process. As a context manager, it ends them and deletes `directory`.

    `omits_stopped_nodes` limits `endpoints`, and thus all commands, to the running nodes.
    """

    def __init__(
        self,
        node_count: int = 5,
        config: str = "",
        *,
        directory: Path | None = None,
        base_port: int = 7400,
        omits_stopped_nodes: bool = False,
        command_timeout_s: float = 120,
    ) -> None:
        self.directory = directory or Path(tempfile.mkdtemp(prefix="tiermem-"))
        self.directory.mkdir(exist_ok=True)
        self.config_path = self.directory / "config.toml"
        self.config_path.write_text(config)
        self.base_port, self.command_timeout_s = base_port, command_timeout_s
        self.credentials: Path | None = None
        self.uses_bundled_archive = "url =" not in config
        self.archives: list[ArchiveService] = []
        # Returns the value of `--archive` for a node that starts.
        self.get_archive_addresses: Callable[[], str] = lambda: join_endpoints(self.archives)
        self.nodes: list[Node] = []
        self.omits_stopped_nodes = omits_stopped_nodes
        # `endpoints` omits `excluded_nodes`, or is `fixed_endpoints` if that is set.
        self.excluded_nodes: list[Node] = []
        self.fixed_endpoints: str | None = None
        # The name and the memory in MiB of each node that `memory_limit` has killed.
        self.memory_limit_kills: list[tuple[str, int]] = []
        for _ in range(node_count):
            self.add_node()

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *_: object) -> None:
        self.kill_servers()
        if log_directory := os.environ.get("KEPT_LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for server in [*self.nodes, *self.archives]:
                with contextlib.suppress(FileNotFoundError):
                    shutil.copy(server.log_path, log_directory)
        for path in [*(node.mount_point for node in self.nodes), self.directory]:
            if os.path.ismount(path):
                subprocess.run(["umount", "--lazy", path])
        shutil.rmtree(self.directory, ignore_errors=True)

    @property
    def members(self) -> list[Node]:
        return [node for node in self.nodes if node not in self.excluded_nodes]

    @property
    def endpoints(self) -> str:
        return self.fixed_endpoints or join_endpoints(
            node for node in self.members if node.is_running() or not self.omits_stopped_nodes
        )

    @property
    def ports(self) -> list[int]:
        return [node.port for node in self.nodes]

    @property
    def nodes_by_number(self) -> dict[int, Node]:
        return {node.number: node for node in self.nodes}

    @functools.cached_property
    def client(self) -> tiermem.Client:
        return tiermem.Client(self.endpoints)

    def format_endpoints(self, numbers: Iterable[int]) -> str:
        return join_endpoints(self.nodes_by_number[number] for number in numbers)

    def create_client(
        self, numbers: Iterable[int] | None = None, timeout_s: float = 10
    ) -> tiermem.Client:
        endpoints = self.endpoints if numbers is None else self.format_endpoints(numbers)
        return tiermem.Client(endpoints, timeout=timeout_s)

    def add_node(self, port: int | None = None) -> Node:
        """Defines the node with the next number, without starting it."""
        index = self.nodes[-1].number if self.nodes else 0
        self.nodes.append(Node(self, index + 1, port or self.base_port + PORTS_PER_NODE * index))
        return self.nodes[-1]

    def add_nodes(self, ports: Iterable[int]) -> None:
        for port in ports:
            self.add_node(port)

    def define_node(self, number: int) -> Node:
        """Returns the node with `number`, and adds it if it is the next one."""
        if number not in self.nodes_by_number:
            self.add_node()
        return self.nodes_by_number[number]

    def add_archive(self) -> ArchiveService:
        """Starts a further archive service. A node uses it from its next start on."""
        number = len(self.archives) + 1
        archive = ArchiveService(self.directory, f"archive-{number}", self.base_port - number)
        self.archives.append(archive)
        archive.start()
        return archive

    def start(self, shard_count: int | None = None) -> None:
        """Starts all processes, runs `init`, and waits until the cluster is healthy."""
        if self.uses_bundled_archive and not self.archives:
            self.add_archive()
        self.start_all_nodes()
        options = ["--shards", str(shard_count)] if shard_count else []
        wait_until(lambda: self.run_command("init", *options).returncode == 0, 30, "init succeeds")
        self.wait_until_healthy(60)

    def start_all_nodes(self) -> None:
        for node in self.nodes:
            node.start()
        wait_until(lambda: all(node.is_listening() for node in self.nodes), 60, "all nodes listen")

    def start_node(self, number: int, seed_numbers: Iterable[int] = ()) -> None:
        """Starts a new or stopped node, and waits until it listens or has exited."""
        node = self.define_node(number)
        node.start([self.nodes_by_number[seed_number] for seed_number in seed_numbers])
        node.wait_until_started()

    def join_node(self) -> Node:
        """Starts a new node, and waits until `status` shows it as reachable."""
        running_nodes = [node for node in self.nodes if node.is_running()]
        node = self.add_node().start(running_nodes)

        def is_reachable() -> bool:
            statuses = self.list_node_statuses()
            return any(status["name"] == node.name and status["reachable"] for status in statuses)

        wait_until(is_reachable, 30, f"{node.name} has joined")
        return node

    def stop_nodes(
        self, numbers: Iterable[int] | None = None, signal_number: int = signal.SIGKILL
    ) -> None:
        """Stops the nodes with `numbers` at once, by default all."""
        numbers = self.nodes_by_number if numbers is None else numbers
        stop_servers([self.nodes_by_number[number] for number in numbers], signal_number)

    def restart_all_nodes(self, signal_number: int = signal.SIGKILL) -> None:
        """Stops all nodes before it starts the first, so two builds never run together."""
        self.stop_nodes(signal_number=signal_number)
        self.start_all_nodes()

    def kill_servers(self) -> None:
        stop_servers([*self.nodes, *self.archives])

    def list_exited_nodes(self) -> list[Node]:
        """Lists the nodes whose process has ended without a call of `stop`."""
        return [node for node in self.nodes if not (node.is_stopped or node.is_running())]

    def run_command(
        self,
        *arguments: object,
        timeout_s: float | None = None,
        endpoints: str | None = None,
        token: str | None = None,
    ) -> subprocess.CompletedProcess[str]:
        environment = {**os.environ, "TIERMEM_ENDPOINTS": endpoints or self.endpoints}
        if self.credentials:
            environment["TIERMEM_CREDENTIALS"] = str(self.credentials)
        if token is not None:
            environment["TIERMEM_TOKEN"] = token
        return subprocess.run(
            [get_selected_binary(), *map(str, arguments)],
            env=environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout_s or self.command_timeout_s,
        )

    def run_checked_command(self, *arguments: object, **options: Any) -> str:
        """Returns the standard output, and raises SetupError unless the exit code is 0."""
        result = self.run_command(*arguments, **options)
        if result.returncode != 0:
            raise SetupError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def list_shards(self) -> Any:
        return json.loads(self.run_checked_command("shard", "list", "--json"))

    def get_status(self, endpoints: str | None = None) -> Any:
        """Returns `status --json`, and raises SetupError if the command fails."""
        return json.loads(self.run_checked_command("status", "--json", endpoints=endpoints))

    def try_get_status(self, endpoints: str | None = None) -> Any:
        """Returns `status --json`, or an empty dictionary if the command fails."""
        return json.loads(self.run_command("status", "--json", endpoints=endpoints).stdout or "{}")

    def is_healthy(self) -> bool:
        return bool(self.try_get_status().get("healthy"))

    def list_problems(self) -> list[str]:
        return list(self.try_get_status().get("problems", ["no status"]))

    def print_problems(self) -> None:
        for problem in self.list_problems():
            print(f"status:   {problem}")

    def list_node_statuses(self) -> list[Any]:
        return list(self.try_get_status().get("nodes", []))

    def poll_until_healthy(self, timeout_s: float) -> bool:
        return poll_until(self.is_healthy, timeout_s)

    def wait_until_healthy(self, timeout_s: float = 120) -> None:
        if not self.poll_until_healthy(timeout_s):
            raise TimeoutError(f"not healthy after timeout_s={timeout_s}: {self.list_problems()}")

    def is_settled(self) -> bool:
        status = self.try_get_status()
        return bool(status.get("healthy")) and not (
            status["migrations"]["replica_moves"] or status["pending_split_count"]
        )

    def wait_until_settled(self, timeout_s: float = 120, stable_s: float = 4) -> None:
        """Waits until the cluster has been healthy, without moves or splits, for `stable_s`."""
        deadline = time.monotonic() + timeout_s
        while poll_until(lambda: not self.is_settled(), stable_s):
            if time.monotonic() > deadline:
                output = self.run_command("status").stdout
                raise TimeoutError(f"not settled after timeout_s={timeout_s}:\n{output}")
            time.sleep(0.3)


@contextlib.contextmanager
def start_cluster(
    node_count: int = 5, config: str = "", shard_count: int | None = None, archive_count: int = 1
) -> Iterator[Cluster]:
    """Yields a healthy cluster, whose commands and clients get only the running nodes."""
    with Cluster(node_count, config, omits_stopped_nodes=True) as cluster:
        for _ in range(archive_count):
            cluster.add_archive()
        cluster.start(shard_count)
        yield cluster
