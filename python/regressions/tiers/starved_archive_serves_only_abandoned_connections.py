"""A bundled archive service with TLS and little CPU time stays unavailable while its clients retry.

Promise (docs/reference/overload.md): an overload delays work, but the system keeps making progress.

Trigger: the service runs for 3% of the time, and 300 clients each need one response. As a node does,
a client opens a further connection each second, and closes each after 5 s. `--control` has 20 clients.

Expected: clients keep getting responses. With the bug, none gets one after the first seconds.
"""

import asyncio
import multiprocessing
import os
import signal
import ssl
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from harness import BINARY, ArchiveService, run_checked, run_main

PORT = 7399
RUN_DURATION_S, PAUSE_DURATION_S = 0.003, 0.099
ATTEMPT_INTERVAL_S, ATTEMPT_TIMEOUT_S = 1, 5
WARMUP_DURATION_S, MEASUREMENT_DURATION_S = 15, 30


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


async def is_service_stalled(
    archive: ArchiveService, context: ssl.SSLContext, client_count: int
) -> bool:
    clients = {asyncio.create_task(run_client(archive, context)) for _ in range(client_count)}
    _, waiting_clients = await asyncio.wait(clients, timeout=WARMUP_DURATION_S)
    if not waiting_clients:
        return False
    served_clients, _ = await asyncio.wait(waiting_clients, timeout=MEASUREMENT_DURATION_S)
    print(f"{len(served_clients)} of {len(waiting_clients)} waiting clients have got a response")
    return not served_clients


def check_progress(is_control: bool) -> bool:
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
            client_count = 20 if is_control else 300
            return asyncio.run(is_service_stalled(archive, context, client_count))
        finally:
            limiter.kill()
            limiter.join()
            archive.stop()


run_main(check_progress)
