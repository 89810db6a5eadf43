"""Runs commands without TIERMEM_ENDPOINTS, so they use the default endpoint."""

import subprocess

from harness import BINARY


def run_command(*arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([BINARY, *arguments], capture_output=True, text=True, timeout=90)


def check_command(*arguments: str) -> None:
    result = run_command(*arguments)
    if result.returncode != 0:
        raise RuntimeError(
            f"tiermem {' '.join(arguments)} exited with {result.returncode}: {result.stderr}"
        )
