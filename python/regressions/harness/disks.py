"""Gives nodes their own file systems, and fills, copies and rolls back their disks."""

import contextlib
import os
import shutil
import tempfile
from pathlib import Path

from harness.processes import run_checked
from harness.servers import Node
from harness.waiting import wait_until

# Enough for the index and the log of a small node, but not for payloads.
NEARLY_FULL_FREE_BYTES = 14 << 20


def create_tmpfs_directory() -> Path:
    """Returns a directory of 3 GiB for a cluster, which other users can read."""
    directory = Path(tempfile.mkdtemp(prefix="tiermem-"))
    run_checked("mount", "-t", "tmpfs", "-o", "size=3g,mode=755", "tmpfs", directory)
    return directory


def create_ext4(node: Node, size_mib: int, *options: str) -> None:
    """Puts the data directory on its own ext4 file system."""
    run_checked("truncate", "-s", f"{size_mib}M", node.image_path)
    run_checked("mkfs.ext4", "-q", "-F", "-m", "0", "-b", "4096", *options, node.image_path)
    mount_image(node)


def mount_image(node: Node) -> None:
    run_checked("mount", "-o", "loop,discard", node.image_path, node.mount_point)


def create_tmpfs(node: Node, size_mib: int) -> None:
    """Puts the data directory on its own tmpfs."""
    run_checked("mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", node.mount_point)


def get_free_bytes(node: Node) -> int:
    statistics = os.statvfs(node.mount_point)
    return statistics.f_bavail * statistics.f_frsize


def fill_disk(path: Path) -> None:
    """Shrinks the tmpfs at `path` until NEARLY_FULL_FREE_BYTES are free."""
    statistics = os.statvfs(path)
    used_bytes = (statistics.f_blocks - statistics.f_bfree) * statistics.f_frsize
    run_checked("mount", "-o", f"remount,size={used_bytes + NEARLY_FULL_FREE_BYTES}", path)


def deallocate_log_reserves(directory: Path) -> None:
    """Frees the space that the Raft logs below `directory` have reserved, so a full disk blocks them.

    The reserves are unnamed files. They become sparse, and a node checks only their length.
    """
    for link in Path("/proc").glob("[0-9]*/fd/*"):
        with contextlib.suppress(OSError):
            target = link.readlink()
            if target.is_relative_to(directory) and target.match("log/#* (deleted)"):
                length = link.stat().st_size
                os.truncate(link, 0)
                os.truncate(link, length)


def copy_disk(node: Node) -> None:
    """Stores a crash-consistent copy of the data directory of the running `node`."""

    def is_paused() -> bool:
        paths = Path(f"/proc/{node.process.pid}/task").glob("*/stat")
        return all(path.read_text().rpartition(")")[2].split()[0] in "TZ" for path in paths)

    node.pause()
    wait_until(is_paused, 10, f"{node.name} is paused", 0.02)
    shutil.copytree(node.data_directory, node.image_path)
    node.resume()


def roll_back_disk(node: Node) -> None:
    """Replaces the data directory of the stopped `node` with the result of `copy_disk`."""
    node.erase_directory()
    node.image_path.rename(node.data_directory)
