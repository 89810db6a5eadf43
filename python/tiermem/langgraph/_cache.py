"""Remembers the last checkpoint that was read or written in each checkpoint namespace.

An entry only saves work. A read or a commit uses it only if its objects are stored unchanged.
"""

from __future__ import annotations

import threading
from collections import OrderedDict
from typing import NamedTuple

from ._layout import Record
from ._log import Log
from ._writers import Address

_OVERHEAD_BYTES_PER_CHANNEL = 1024
_OVERHEAD_BYTES_PER_ITEM = 500
_BYTES_PER_BORROWED_ITEM = 100


class Head(NamedTuple):
    """A record and, by ID, the logs to which it refers.

    Attributes:
        is_written: The entry comes from a commit, and not from a read.
    """

    record: Record
    logs: dict[str, Log]
    is_written: bool = False

    def collect_conditions(self) -> dict[str, int]:
        """Return the object versions under which the entry is valid.

        The logs may have items of later checkpoints, which a restore can discard without changing
        the record. It then also discards the newest `last_object`.
        """
        version, name = max((log.last_object for log in self.logs.values()), default=(0, ""))
        conditions = {self.record.name: self.record.object_version}
        return conditions | {name: version} if version > self.record.object_version else conditions

    def estimate_bytes(self) -> int:
        """Count each item twice, serialized and as its fingerprint."""
        # A subgraph that was just stored shares the memory of borrowed items with their lender.
        is_shared = bool(self.record.checkpoint_ns) and self.is_written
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
        self._heads: OrderedDict[Address, Head] = OrderedDict()
        self._lock = threading.Lock()

    def get_head(self, thread: tuple[str, str], checkpoint_ns: str) -> Head | None:
        return self._heads.get((thread, checkpoint_ns))

    def list_enclosing_heads(self, thread: tuple[str, str], checkpoint_ns: str) -> list[Head]:
        """Return the heads of the graphs that enclose `checkpoint_ns`, innermost first."""
        heads = []
        while checkpoint_ns:
            checkpoint_ns = checkpoint_ns.rpartition("|")[0]
            if head := self.get_head(thread, checkpoint_ns):
                heads.append(head)
        return heads

    def set_head(self, thread: tuple[str, str], head: Head) -> None:
        key = (thread, head.record.checkpoint_ns)
        with self._lock:
            self._remove_head(key)
            self._heads[key] = head
            self._byte_count += head.estimate_bytes()
            while self._byte_count > self._capacity_bytes and len(self._heads) > 1:
                self._remove_head(next(iter(self._heads)))

    def remove_thread(self, thread: tuple[str, str]) -> None:
        with self._lock:
            for key in [key for key in self._heads if key[0] == thread]:
                self._remove_head(key)

    def _remove_head(self, key: Address) -> None:
        if head := self._heads.pop(key, None):
            self._byte_count -= head.estimate_bytes()
