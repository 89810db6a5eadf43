"""Removes the space that a Raft log has reserved, so that a full disk blocks the log at once."""

import contextlib
import os
from pathlib import Path


def deallocate_log_reserves(directory):
    """Makes the unnamed files below `directory` sparse. A node checks only their length."""
    for link in Path("/proc").glob("[0-9]*/fd/*"):
        with contextlib.suppress(OSError):
            target = link.readlink()
            if target.is_relative_to(directory) and target.match("log/#* (deleted)"):
                length = link.stat().st_size
                os.truncate(link, 0)
                os.truncate(link, length)
