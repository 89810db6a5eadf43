"""Fills the tmpfs of a node."""

import os
import subprocess

FREE_BYTES = 14 << 20


def fill_disk(path):
    """Leaves space for the index and the log, but none for payloads."""
    statistics = os.statvfs(path)
    size_bytes = (statistics.f_blocks - statistics.f_bfree) * statistics.f_frsize + FREE_BYTES
    subprocess.run(["mount", "-o", f"remount,size={size_bytes}", path], check=True)
