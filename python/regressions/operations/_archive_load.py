"""A load that keeps uploads in flight, and access to the bundled archive services."""

import contextlib
import itertools
import json
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import tiermem
from harness import ArchiveService, Cluster
from harness.http_client import send_http_request
from harness.values import generate_value

MAX_LOAD_DURATION_S = 120


@contextlib.contextmanager
def run_archive_load(
    client: tiermem.Client, thread_count: int, prefix: str = "user"
) -> Iterator[dict[str, bytes]]:
    """Commits groups and moves each to the archive. Yields the acknowledged values by namespace."""
    values: dict[str, bytes] = {}
    stop_event, deadline = threading.Event(), time.monotonic() + MAX_LOAD_DURATION_S

    def write_and_move_groups(thread_index: int) -> None:
        for index in itertools.count():
            if stop_event.is_set() or time.monotonic() > deadline:
                return
            namespace = f"{prefix}-{thread_index}-{index}"
            group, value = client.group(namespace, "group"), generate_value(namespace, 5_000)
            with contextlib.suppress(tiermem.TiermemError):
                group.commit(puts={"object": value})
                values[namespace] = value
                group.move("archive")

    threads = [
        threading.Thread(target=write_and_move_groups, args=[index])
        for index in range(thread_count)
    ]
    for thread in threads:
        thread.start()
    try:
        yield values
    finally:
        stop_event.set()
        for thread in threads:
            thread.join()


def set_archive_faults(cluster: Cluster, faults: dict[str, Any]) -> None:
    for archive in cluster.archives:
        status_code, body = send_http_request(
            archive.port, "/_tiermem/faults", "PUT", json.dumps(faults).encode()
        )
        if status_code >= 300:
            raise RuntimeError(f"{archive.name} refused faults={faults}: {status_code} {body}")


def list_object_files(archive: ArchiveService) -> list[Path]:
    return [path for path in (archive.data_directory / "buckets").rglob("*") if path.is_file()]
