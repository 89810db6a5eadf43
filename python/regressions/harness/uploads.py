"""A source for uploads that injects a fault before its end."""

import io
import os
from collections.abc import Callable


class PausingFile(io.RawIOBase):
    """Yields `file_bytes` random bytes, and calls `before_end` before it reports the end."""

    def __init__(self, file_bytes: int, before_end: Callable[[], None]) -> None:
        self.remaining_bytes = file_bytes
        self.before_end: Callable[[], None] | None = before_end

    def read(self, size: int = -1) -> bytes:
        if self.remaining_bytes == 0 and self.before_end:
            self.before_end()
            self.before_end = None
        size = min(size, self.remaining_bytes)
        self.remaining_bytes -= size
        return os.urandom(size)
