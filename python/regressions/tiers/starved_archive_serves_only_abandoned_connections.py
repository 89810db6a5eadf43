"""A bundled archive service with TLS and little CPU time stays unavailable while its clients retry.

Promise (docs/reference/overload.md): an overload delays work, but the system keeps making progress.

Trigger: the service runs for 3% of the time, and 300 clients each need one response. As a node does,
a client opens a further connection each second, and closes each after 5 s. `--control` has 20 clients.

Expected: clients keep getting responses. With the bug, none gets one after the first seconds.
"""

import asyncio
import ssl

from _starved_archive import run_client, run_on_starved_archive

from harness import ArchiveService, run_main

WARMUP_DURATION_S, MEASUREMENT_DURATION_S = 15, 30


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


run_main(lambda is_control: run_on_starved_archive(is_service_stalled, 20 if is_control else 300))
