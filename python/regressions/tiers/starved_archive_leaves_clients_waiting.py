"""ARCHIVE-39: a starved archive service spends most of its time on the handshakes of repeated attempts.

Promise (docs/reference/overload.md): an overload delays work, but the system keeps making progress.

Trigger: the service runs for 3% of the time, and 600 clients each need one response. `--control` has 20.

Expected: all get it within a minute, in which the service has 3 ms of CPU time for each.
"""

import asyncio
import ssl

from _starved_archive import run_client, run_on_starved_archive

from harness import ArchiveService, run_main

TIMEOUT_S = 60


async def has_waiting_clients(
    archive: ArchiveService, context: ssl.SSLContext, client_count: int
) -> bool:
    clients = {asyncio.create_task(run_client(archive, context)) for _ in range(client_count)}
    _, waiting_clients = await asyncio.wait(clients, timeout=TIMEOUT_S)
    print(f"clients without a response: expected 0, actual {len(waiting_clients)}")
    return bool(waiting_clients)


run_main(lambda is_control: run_on_starved_archive(has_waiting_clients, 20 if is_control else 600))
