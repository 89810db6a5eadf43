"""Delays the fsyncs of child processes through LD_PRELOAD. It needs `cc`."""

import contextlib
import os
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest import mock


@contextlib.contextmanager
def inject_fsync_delay() -> Iterator[Callable[[int], object]]:
    """Yields a function that sets the delay, in milliseconds, for all processes started within the context."""
    with TemporaryDirectory() as directory:
        library_path, delay_path = Path(directory, "slow_fsync.so"), Path(directory, "delay")
        sources = [
            Path(__file__).with_suffix(".c"),
            Path(__file__).resolve().parents[1] / "_disable_aio.c",
        ]
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", library_path, *sources],
            check=True,
        )
        with mock.patch.dict(
            os.environ, LD_PRELOAD=str(library_path), FSYNC_DELAY_PATH=str(delay_path)
        ):
            yield lambda delay_ms: delay_path.write_text(str(delay_ms))
