"""Measures the memory of nodes, and kills those above a limit, as a container runtime would."""

import contextlib
import signal
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import Cluster
from harness.launcher import launch_cluster


def get_memory_mib(pid: int, field: str) -> int:
    """Returns `field` of /proc/PID/status in MiB, or 0 if the process has exited."""
    with contextlib.suppress(OSError):
        for line in Path(f"/proc/{pid}/status").read_text().splitlines():
            if line.startswith(field):
                return int(line.split()[1]) >> 10
    return 0


def list_memory_mib(cluster: Cluster, field: str = "VmRSS") -> list[int]:
    return [get_memory_mib(node.process.pid, field) for node in cluster.nodes]


def list_exited_names(cluster: Cluster) -> list[str]:
    return [node.name for node in cluster.list_exited_nodes()]


def enforce_memory_limit(cluster: Cluster, limit_mib: int, stop_event: threading.Event) -> None:
    while not stop_event.wait(0.02):
        for node, memory_mib in zip(cluster.nodes, list_memory_mib(cluster), strict=True):
            if memory_mib > limit_mib:
                cluster.memory_limit_kills.append((node.name, memory_mib))
                node.send_signal(signal.SIGKILL)
                node.process.wait(30)


@contextlib.contextmanager
def launch_limited_cluster(
    config: str = "", has_credentials: bool = False, node_limit_mib: int = 2048
) -> Iterator[Cluster]:
    """Yields a cluster whose nodes are killed above a resident memory of `node_limit_mib`."""
    with launch_cluster(config, has_credentials=has_credentials, command_timeout_s=120) as cluster:
        stop_event = threading.Event()
        arguments = (cluster, node_limit_mib, stop_event)
        threading.Thread(target=enforce_memory_limit, args=arguments, daemon=True).start()
        try:
            time.sleep(4)  # The balancer moves leaderships during the first seconds.
            yield cluster
        finally:
            stop_event.set()
