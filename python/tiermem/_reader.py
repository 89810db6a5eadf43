"""File-like access to one object, in bounded memory."""

from __future__ import annotations

import io
from typing import Any

from . import _native
from ._operation import Operation, run_async, run_blocking, run_call
from ._types import Object


class ChunkBuffer:
    """Cuts the chunks of a download into reads of any size."""

    def __init__(self, download: _native.Download) -> None:
        self._download: _native.Download | None = download
        self._chunk = b""
        self._position = 0

    def close(self) -> None:
        self._download, self._chunk, self._position = None, b"", 0

    def read_chunk(self, max_size: int) -> Operation[bytes]:
        """Read up to one chunk. A negative `max_size` is no limit; an empty result is the end."""
        download = self._download
        if download is None:
            raise ValueError("the reader is closed, has failed or is already in use")
        while max_size != 0 and self._position == len(self._chunk):
            # An interrupted call may lose a chunk, so the reader is unusable unless it returns.
            self._download = None
            chunk = yield from run_call(download.read_chunk())
            self._download = download
            if chunk is None:
                return b""
            self._chunk, self._position = chunk, 0
        data = self._chunk[self._position : None if max_size < 0 else self._position + max_size]
        self._position += len(data)
        return data

    def read(self, size: int) -> Operation[bytes]:
        """Read `size` bytes, or fewer at the end. A negative `size` reads to the end."""
        pieces = []
        while piece := (yield from self.read_chunk(size)):
            pieces.append(piece)
            size -= len(piece)
        return b"".join(pieces)


class _RawReader(io.RawIOBase):
    def __init__(self, chunks: ChunkBuffer) -> None:
        self._chunks = chunks

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any, /) -> int:
        data = run_blocking(self._chunks.read_chunk(len(buffer)))
        buffer[: len(data)] = data
        return len(data)

    def readall(self) -> bytes:
        return run_blocking(self._chunks.read(-1))

    def close(self) -> None:
        self._chunks.close()
        super().close()


class ObjectReader(io.BufferedReader):
    """A binary file, not seekable, with one version of an object.

    Attributes:
        object: The description of the object; its `data` is empty.
    """

    def __init__(self, description: Object, chunks: ChunkBuffer) -> None:
        super().__init__(_RawReader(chunks), buffer_size=1 << 16)
        self.object = description


class AsyncObjectReader:
    """One version of an object. `async for` yields its remaining chunks.

    Attributes:
        object: The description of the object; its `data` is empty.
    """

    def __init__(self, description: Object, chunks: ChunkBuffer) -> None:
        self.object = description
        self._chunks = chunks

    async def read(self, size: int = -1, /) -> bytes:
        """Read `size` bytes, or fewer at the end. By default, read to the end."""
        return await run_async(self._chunks.read(size))

    async def close(self) -> None:
        """Stop the download."""
        self._chunks.close()

    def __aiter__(self) -> AsyncObjectReader:
        return self

    async def __anext__(self) -> bytes:
        if chunk := await run_async(self._chunks.read_chunk(-1)):
            return chunk
        raise StopAsyncIteration

    async def __aenter__(self) -> AsyncObjectReader:
        return self

    async def __aexit__(self, *exception: Any) -> None:
        await self.close()
