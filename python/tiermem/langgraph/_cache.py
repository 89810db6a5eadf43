"""Remembers the last checkpoint that was read or written in each checkpoint namespace.

An entry only saves work. Reads always fetch the record, logs are immutable, and a commit that
relies on an entry is conditional on its version.
"""

from __future__ import annotations

import threading
from collections import OrderedDict
from typing import NamedTuple

from ._layout import Record
from ._log import Log

_OVERHEAD_BYTES_PER_CHANNEL = 1024
_OVERHEAD_BYTES_PER_ITEM = 500
_BYTES_PER_BORROWED_ITEM = 100


class Head(NamedTuple):
    """A record and, by ID, the logs to which it refers.

    Attributes:
        read_time: The time of the first `get_tuple` since the last `put`, like `Checkpoint.ts`.
        run_token: Identifies the run that read or wrote the record among those in progress.
    """

    record: Record
    logs: dict[str, Log]
    read_time: str | None = None
    run_token: int | None = None

    @classmethod
    def create_empty(cls, name: str, checkpoint_ns: str, object_version: int) -> Head:
        """Return an entry without content, which only serves as the condition of a commit."""
        no_data = ("", b"")
        record = Record(
            name, checkpoint_ns, None, no_data, no_data, {}, {}, "", object_version, is_tagged=False
        )
        return cls(record, {})

    def estimate_bytes(self) -> int:
        """Count each item twice, serialized and as its fingerprint."""
        # A subgraph that was just stored shares the memory of borrowed items with their lender.
        is_shared = bool(self.record.checkpoint_ns) and self.read_time is None
        own_log_ids = {channel.log_id for channel in self.record.channels.values()}
        return (len(self.record.channels) + 1) * _OVERHEAD_BYTES_PER_CHANNEL + sum(
            2 * log.byte_count + _OVERHEAD_BYTES_PER_ITEM * len(log.items)
            if log_id in own_log_ids or not is_shared
            else _BYTES_PER_BORROWED_ITEM * len(log.items)
            for log_id, log in self.logs.items()
        )


class HeadCache:
    """Evicts the least recently stored heads above `capacity_bytes`, but never the newest one."""

    def __init__(self, capacity_bytes: int) -> None:
        self._capacity_bytes = capacity_bytes
        self._byte_count = 0
        self._heads: OrderedDict[tuple[str, str], Head] = OrderedDict()
        self._lock = threading.Lock()

    def get_head(self, thread_id: str, checkpoint_ns: str) -> Head | None:
        return self._heads.get((thread_id, checkpoint_ns))

    def list_enclosing_heads(self, thread_id: str, checkpoint_ns: str) -> list[Head]:
        """Return the heads of the graphs that enclose `checkpoint_ns`, innermost first."""
        heads = []
        while checkpoint_ns:
            checkpoint_ns = checkpoint_ns.rpartition("|")[0]
            if head := self.get_head(thread_id, checkpoint_ns):
                heads.append(head)
        return heads

    def set_head(self, thread_id: str, head: Head) -> None:
        key = (thread_id, head.record.checkpoint_ns)
        with self._lock:
            self._remove_head(key)
            self._heads[key] = head
            self._byte_count += head.estimate_bytes()
            while self._byte_count > self._capacity_bytes and len(self._heads) > 1:
                self._remove_head(next(iter(self._heads)))

    def remove_thread(self, thread_id: str) -> None:
        """Drop the content. The version of the root record stays, to stop a run in progress."""
        with self._lock:
            root = self._heads.get((thread_id, ""))
            for key in [key for key in self._heads if key[0] == thread_id]:
                self._remove_head(key)
        if root:
            empty = Head.create_empty(root.record.name, "", root.record.object_version)
            self.set_head(thread_id, empty._replace(read_time=root.read_time))

    def _remove_head(self, key: tuple[str, str]) -> None:
        if head := self._heads.pop(key, None):
            self._byte_count -= head.estimate_bytes()
