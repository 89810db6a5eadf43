"""Starts a temporary PostgreSQL server that listens only on a Unix socket."""

import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest


@contextmanager
def run_postgresql() -> Iterator[str]:
    """Yield the URL of an empty database."""
    server = shutil.which("postgres")
    if not server:
        pytest.skip("postgres is not on PATH")
    # PostgreSQL refuses to run as root.
    user = "nobody" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory(prefix="tiermem-") as directory:

        def run_program(name: str, *arguments: str) -> None:
            command = [Path(server).resolve().with_name(name), "--pgdata=data", *arguments]
            subprocess.run(command, check=True, user=user, cwd=directory, capture_output=True)

        if user:
            shutil.chown(directory, user)
        run_program("initdb", "--username=test", "--encoding=UTF8", "--no-locale", "--no-sync")
        options = f"-c listen_addresses='' -c fsync=off -k {directory}"
        run_program("pg_ctl", "start", "--log=log", "--options", options)
        try:
            yield f"postgresql://test@/postgres?host={directory}"
        finally:
            run_program("pg_ctl", "stop", "--mode=immediate")
