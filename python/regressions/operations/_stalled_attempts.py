"""Stalls a migration attempt between the PUT of a pack and its marker."""

import contextlib
import time

from _archive_load import list_object_files

from harness import ArchiveService, wait_until

# A PUT of 10 MB takes 10 s.
SLOW_ARCHIVE_CONFIG = """
[backup]
enabled = false
[archive.emulator]
bandwidth = "1 MB"
latency_min = "300ms"
latency_p99 = "400ms"
"""


def list_pack_sizes(archive: ArchiveService) -> list[int]:
    """Lists the file sizes of the packs, without tombstones."""
    sizes = []
    for path in list_object_files(archive):
        with contextlib.suppress(FileNotFoundError):
            if b"TMEMPACK" in (content := path.read_bytes())[-1000:]:
                sizes.append(len(content))
    return sizes


def stall_attempt(archive: ArchiveService, pack_count: int) -> None:
    """Answers all requests with 503 once the archive has `pack_count` packs of over 1 MB."""

    def has_packs() -> bool:
        with contextlib.suppress(FileNotFoundError):
            sizes = [path.stat().st_size for path in list_object_files(archive)]
            return sum(size > 10**6 for size in sizes) >= pack_count
        return False

    wait_until(has_packs, 90, "the packs are stored", 0.02)
    archive.set_faults(unavailable_probability=1)
    time.sleep(8)
