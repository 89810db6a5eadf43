"""Delays or blocks the fsyncs of nodes through LD_PRELOAD. It needs `cc`."""

import contextlib
import os
from collections.abc import Callable, Iterator
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest import mock

from harness.cluster import Cluster
from harness.processes import run_checked
from harness.servers import Node


def build_library(name: str, output_directory: Path) -> str:
    path = output_directory / f"{name}.so"
    if not path.exists():
        sources = [Path(__file__).with_name(f"{stem}.c") for stem in {name, "disable_aio"}]
        run_checked("cc", "-shared", "-fPIC", "-o", path, *sources)
    return str(path)


@contextlib.contextmanager
def inject_fsync_delay() -> Iterator[Callable[[int], object]]:
    """Yields a function that sets the delay, in milliseconds, of the processes started in the context."""
    with TemporaryDirectory() as directory:
        library, delay_path = build_library("slow_fsync", Path(directory)), Path(directory, "delay")
        with mock.patch.dict(os.environ, LD_PRELOAD=library, FSYNC_DELAY_PATH=str(delay_path)):
            yield lambda delay_ms: delay_path.write_text(str(delay_ms))


def prepare_fsync_fault(node: Node) -> Path:
    """Returns a path. From the next start of `node`, its fsyncs block while that file exists."""
    flag_path = node.cluster.directory / f"{node.name}.blocked"
    library = build_library("blocked_fsync", node.cluster.directory)
    node.environment = {"LD_PRELOAD": library, "FSYNC_BLOCK_PATH": str(flag_path)}
    return flag_path


def install_fsync_faults(cluster: Cluster) -> list[Path]:
    """Restarts all nodes after `prepare_fsync_fault`, and returns its result for each."""
    flag_paths = [prepare_fsync_fault(node) for node in cluster.nodes]
    for node in cluster.nodes:
        node.stop()
        node.start()
    cluster.wait_until_healthy()
    return flag_paths
