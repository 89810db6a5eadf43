"""A bundled archive service with TLS and 3% of a CPU, and clients that retry as a node does."""

import asyncio
import multiprocessing
import os
import signal
import ssl
import tempfile
import time
from collections.abc import Callable, Coroutine
from contextlib import suppress
from pathlib import Path

from harness import BINARY, ArchiveService, run_checked

PORT = 7399
RUN_DURATION_S, PAUSE_DURATION_S = 0.003, 0.099
ATTEMPT_INTERVAL_S, ATTEMPT_TIMEOUT_S = 1, 5


def limit_cpu_time(process_id: int) -> None:
    while True:
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(PAUSE_DURATION_S)
        os.kill(process_id, signal.SIGCONT)
        time.sleep(RUN_DURATION_S)


async def send_request(
    archive: ArchiveService, context: ssl.SSLContext, response_event: asyncio.Event
) -> None:
    with suppress(OSError, asyncio.IncompleteReadError):
        reader, writer = await asyncio.open_connection(
            archive.host, archive.port, ssl=context, server_hostname="tiermem"
        )
        try:
            writer.write(b"GET / HTTP/1.1\r\nhost: tiermem\r\n\r\n")
            await reader.readuntil(b"\r\n\r\n")
            response_event.set()
        finally:
            writer.transport.abort()


async def run_client(archive: ArchiveService, context: ssl.SSLContext) -> None:
    loop, response_event = asyncio.get_running_loop(), asyncio.Event()
    while not response_event.is_set():
        attempt = asyncio.create_task(send_request(archive, context, response_event))
        loop.call_later(ATTEMPT_TIMEOUT_S, attempt.cancel)
        await asyncio.sleep(ATTEMPT_INTERVAL_S)


def run_on_starved_archive(
    check: Callable[[ArchiveService, ssl.SSLContext, int], Coroutine[None, None, bool]],
    client_count: int,
) -> bool:
    with tempfile.TemporaryDirectory() as directory:
        credentials_directory = Path(directory, "credentials")
        run_checked(BINARY, "init", "--credentials", credentials_directory)
        context = ssl.create_default_context(cafile=credentials_directory / "ca.pem")
        archive = ArchiveService(Path(directory), "archive", PORT)
        archive.environment["TIERMEM_CREDENTIALS"] = str(credentials_directory)
        archive.config_path.touch()
        archive.start()
        fork_context = multiprocessing.get_context("fork")
        limiter = fork_context.Process(target=limit_cpu_time, args=(archive.process.pid,))
        limiter.start()
        try:
            return asyncio.run(check(archive, context, client_count))
        finally:
            limiter.kill()
            limiter.join()
            archive.stop()
