"""Runs a scenario of an adapter, or a migration, on a new cluster."""

import subprocess
import sys
import warnings
from collections.abc import Callable

from harness import Cluster, launch_cluster, run_main

warnings.simplefilter("ignore")


def format_migration_command(cluster: Cluster, source: str, *options: str) -> list[str]:
    module = "tiermem.langgraph.migration"
    return [sys.executable, "-m", module, source, "--endpoints", cluster.endpoints, *options]


def run_migration(cluster: Cluster, source: str, *options: str) -> subprocess.CompletedProcess[str]:
    command = format_migration_command(cluster, source, *options)
    return subprocess.run(command, capture_output=True, text=True, timeout=170)


def compare_results(description: str, expected: object, actual: object) -> bool:
    """Print both values, and return whether they are equal."""
    print(f"{description}\n  expected: {expected}\n  actual:   {actual}")
    return expected == actual


def run_scenario(scenario: Callable[[Cluster], bool]) -> None:
    """Exits as `run_main` does. `scenario` returns whether the adapter behaved correctly."""

    def reproduce_bug(_: bool) -> bool:
        with launch_cluster(command_timeout_s=120) as cluster:
            return not scenario(cluster)

    run_main(reproduce_bug)
