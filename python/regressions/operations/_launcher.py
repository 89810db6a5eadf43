"""Runs `tiermem up` on its default ports."""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path

from _cluster import BINARY, poll_until


def run_command(*arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([BINARY, *arguments], capture_output=True, text=True, timeout=90)


def check_command(*arguments: str) -> None:
    result = run_command(*arguments)
    if result.returncode != 0:
        raise RuntimeError(
            f"tiermem {' '.join(arguments)} exited with {result.returncode}: {result.stderr}"
        )


@contextlib.contextmanager
def run_launcher(data_directory: Path, *options: str) -> Iterator[str | None]:
    """Yields None if the cluster has become healthy, and otherwise the last line of the output of `up`."""
    manifest_path, log_path = data_directory / "cluster.json", data_directory.with_suffix(".log")
    manifest_path.unlink(missing_ok=True)
    with open(log_path, "wb") as log:
        launcher = subprocess.Popen(
            [BINARY, "up", "--data-dir", str(data_directory), *options], stdout=log, stderr=log
        )
    try:
        poll_until(lambda: manifest_path.exists() or launcher.poll() is not None, 45)
        yield (
            None
            if manifest_path.exists()
            else (log_path.read_text().splitlines() or ["no output"])[-1]
        )
    finally:
        launcher.terminate()
        launcher.wait(60)
