"""The follower and the appender of a trace, blocking and for asyncio."""

from __future__ import annotations

import warnings
from collections import deque
from dataclasses import dataclass

from . import _native
from ._arguments import convert_bytes
from ._operation import Operation, run_async, run_blocking, run_call


@dataclass(slots=True)
class Record:
    """One record of a followed trace.

    Attributes:
        offset: Its position in the trace.
        cursor: `Group.follow` continues after this record with it, also in another process.
    """

    data: bytes
    offset: int
    cursor: str


class _FollowerBase:
    def __init__(self, follower: _native.Follower) -> None:
        self._follower: _native.Follower | None = follower
        self._records: deque[Record] = deque()

    def _receive_record(self) -> Operation[Record | None]:
        """Return `None` once the follower is closed."""
        while not self._records and (follower := self._follower):
            yield follower.wait_for_page()
            records, first_offset, prefix = follower.take_page()
            if self._follower:
                self._records.extend(
                    Record(data, offset, f"{prefix}{offset + 1}")
                    for offset, data in enumerate(records, first_offset)
                )
        return self._records.popleft() if self._records else None

    def _close(self) -> None:
        follower, self._follower = self._follower, None
        self._records.clear()
        if follower:
            follower.close()


class Follower(_FollowerBase):
    """An endless iterator over the records of a trace. See `Group.follow`.

    After an `UnavailableError` or an interruption, the iteration can continue without a gap.
    """

    def __iter__(self) -> Follower:
        return self

    def __next__(self) -> Record:
        record = self._records.popleft() if self._records else run_blocking(self._receive_record())
        if record is None:
            raise StopIteration
        return record

    def close(self) -> None:
        """End the iteration, also in another thread that waits for a record."""
        self._close()

    def __enter__(self) -> Follower:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


class AsyncFollower(_FollowerBase):
    """`Follower` for asyncio. A cancelled wait, as in `asyncio.wait_for`, loses no record."""

    def __aiter__(self) -> AsyncFollower:
        return self

    async def __anext__(self) -> Record:
        if self._records:
            return self._records.popleft()
        if record := await run_async(self._receive_record()):
            return record
        raise StopAsyncIteration

    async def aclose(self) -> None:
        """End the iteration, also in another task that waits for a record."""
        self._close()

    async def __aenter__(self) -> AsyncFollower:
        return self

    async def __aexit__(self, *exception: object) -> None:
        self._close()


class _AppenderBase:
    def __init__(self, appender: _native.Appender) -> None:
        self._appender = appender

    @property
    def acknowledged_count(self) -> int:
        """The number of records that are known to be in the trace. They are the first ones."""
        return self._appender.get_acknowledged_count()

    def _close(self, exception: BaseException | None = None) -> Operation[None]:
        try:
            # A cancellation or a `KeyboardInterrupt` must not wait for the cluster.
            if exception is None or isinstance(exception, (Exception, GeneratorExit)):
                yield from run_call(self._appender.close())
        finally:
            self._appender.abort()

    def __del__(self) -> None:
        if self._appender.abort():
            message = "an appender was not closed, so its last records may be lost"
            warnings.warn(message, RuntimeWarning, stacklevel=1)


class Appender(_AppenderBase):
    """One ordered stream of records into a trace. See `Group.open_appender`."""

    def append(self, record: bytes | bytearray | memoryview) -> None:
        """Queue `record`. It blocks only while 64 MiB are unacknowledged.

        If an earlier commit has failed, it raises that error, and queues nothing.
        """
        record = convert_bytes("record", record)
        if self._appender.is_full():
            self.flush()
        self._appender.append(record)

    def flush(self) -> None:
        """Send the queued records now, and wait until they are acknowledged."""
        self._appender.flush().wait()

    def close(self) -> None:
        """Flush, and refuse further records."""
        run_blocking(self._close())

    def __enter__(self) -> Appender:
        return self

    def __exit__(self, _type: object, exception: BaseException | None, _traceback: object) -> None:
        run_blocking(self._close(exception))


class AsyncAppender(_AppenderBase):
    """`Appender` for asyncio."""

    def append(self, record: bytes | bytearray | memoryview) -> None:
        """Queue `record`, and return at once. It is not a coroutine.

        If an earlier commit has failed, it raises that error, and queues nothing.

        Raises:
            LimitExceededError: 64 MiB are unacknowledged. Await `flush`, and repeat the call.
        """
        self._appender.append(convert_bytes("record", record))

    async def flush(self) -> None:
        """Send the queued records now, and wait until they are acknowledged."""
        await run_async(run_call(self._appender.flush()))

    async def close(self) -> None:
        """Flush, and refuse further records."""
        await run_async(self._close())

    async def __aenter__(self) -> AsyncAppender:
        return self

    async def __aexit__(
        self, _type: object, exception: BaseException | None, _traceback: object
    ) -> None:
        await run_async(self._close(exception))
