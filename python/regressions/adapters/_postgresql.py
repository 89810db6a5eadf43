"""Starts a temporary PostgreSQL server, and a PgBouncer for it. Both programs must be on PATH."""

import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness import wait_until

# Both programs refuse to run as root.
USER = "nobody" if os.geteuid() == 0 else None


def format_url(socket_directory: str, port: int = 5432) -> str:
    return f"postgresql://test@/postgres?host={socket_directory}&port={port}"


@contextmanager
def run_postgresql() -> Iterator[str]:
    """Yield the directory of the Unix socket."""
    server = Path(shutil.which("postgres")).resolve()
    with tempfile.TemporaryDirectory() as directory:

        def run_program(name: str, *arguments: str) -> None:
            command = [server.with_name(name), "--pgdata=data", *arguments]
            subprocess.run(command, check=True, user=USER, cwd=directory, capture_output=True)

        if USER:
            shutil.chown(directory, USER)
        run_program("initdb", "--username=test", "--encoding=UTF8", "--no-locale", "--no-sync")
        options = f"-c listen_addresses='' -c fsync=off -k {directory}"
        run_program("pg_ctl", "start", "--log=log", "--options", options)
        try:
            yield directory
        finally:
            run_program("pg_ctl", "stop", "--mode=immediate")


@contextmanager
def run_pgbouncer(socket_directory: str) -> Iterator[str]:
    """Yield the URL of a pool in transaction mode."""
    Path(socket_directory, "users.txt").write_text('"test" ""\n')
    Path(socket_directory, "pgbouncer.ini").write_text(
        f"[databases]\npostgres = host={socket_directory}\n"
        f"[pgbouncer]\nunix_socket_dir = {socket_directory}\nlisten_port = 6432\n"
        "auth_type = trust\nauth_file = users.txt\npool_mode = transaction\n"
    )
    process = subprocess.Popen(
        ["pgbouncer", "--quiet", "pgbouncer.ini"], user=USER, cwd=socket_directory
    )
    try:
        wait_until(
            Path(socket_directory, ".s.PGSQL.6432").exists, 20, "PgBouncer listens", interval_s=0.02
        )
        yield format_url(socket_directory, 6432)
    finally:
        process.kill()
        process.wait()
