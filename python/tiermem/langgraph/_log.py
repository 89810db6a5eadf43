"""An append-only log of serialized items, and its objects.

Each append is one chunk. Since the cost of a read grows with its count of objects, an append also
moves the items of every 64 chunks into one page. Those chunks become empty instead of being
deleted: an append is conditional on the absence of its chunk, and a deletion starts an erasure.
"""

from __future__ import annotations

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import TypeAlias

from .._types import Object, Put
from . import _layout as layout
from ._layout import Serialized

Fingerprint: TypeAlias = bytes | Serialized

_CHUNKS_PER_PAGE = 64
_MAX_PAGE_BYTES = 4 << 20


@dataclass(frozen=True, slots=True)
class Log:
    """A prefix of a stored log. Only its dicts change: they gain entries by item index.

    Attributes:
        paged_count: The count of items in pages.
        chunk_indexes: The first index of each chunk after the pages.
        message_fields: `model_fields_set` of each message that can be restored from its
            fingerprint, because that is the fingerprint of a result of the serializer.
        last_object: The version and the name of an object that is no older than any stored item.
    """

    log_id: str = field(default_factory=layout.create_random_id)
    items: Sequence[Serialized] = ()
    byte_count: int = 0
    paged_count: int = 0
    chunk_indexes: Sequence[int] = ()
    fingerprints: dict[int, Fingerprint] = field(default_factory=dict)
    message_fields: dict[int, tuple[str, ...]] = field(default_factory=dict)
    last_object: tuple[int, str] = (0, "")

    def _add_items(
        self, items: Sequence[Serialized], paged_count: int, new_chunk_indexes: Sequence[int]
    ) -> Log:
        # Another thread may be decoding, which sets a fingerprint before its `message_fields`.
        message_fields = self.message_fields.copy()
        return Log(
            self.log_id,
            [*self.items, *items],
            self.byte_count + count_bytes(items),
            paged_count,
            [index for index in (*self.chunk_indexes, *new_chunk_indexes) if index >= paged_count],
            self.fingerprints.copy(),
            message_fields,
            self.last_object,
        )

    def add_objects(self, objects: Iterable[Object]) -> Log:
        """Add stored pages and then chunks, in name order, up to a gap. Pages may repeat items."""
        items: list[Serialized] = []
        paged_count, chunk_indexes, last_object = self.paged_count, [], self.last_object
        for stored in objects:
            if stored.data:
                is_page, first_index = layout.parse_log_position(stored.name)
                if first_index > len(self.items) + len(items):
                    break
                stored_items = layout.decode_fields(stored)
                items += map(tuple, stored_items[len(self.items) + len(items) - first_index :])
                last_object = max(last_object, (stored.version, stored.name))
                if is_page:
                    paged_count = first_index + len(stored_items)
                else:
                    chunk_indexes.append(first_index)
        return replace(self._add_items(items, paged_count, chunk_indexes), last_object=last_object)

    def append_chunk(self, items: Sequence[Serialized], puts: dict[str, Put]) -> Log:
        """Add the object for `items`, if there are any, to `puts`."""
        if not items:
            return self
        name = layout.format_chunk_name(self.log_id, len(self.items))
        puts[name] = Put(layout.encode_fields(items))
        return self._add_items(items, self.paged_count, [len(self.items)])

    def merge_chunks(self, puts: dict[str, Put]) -> Log:
        """If a page is due, add it and its emptied chunks to `puts`. The last chunk stays."""
        if len(self.chunk_indexes) <= _CHUNKS_PER_PAGE:
            return self
        chunk_count, byte_count = 0, 0
        while chunk_count < _CHUNKS_PER_PAGE and byte_count < _MAX_PAGE_BYTES:
            start, end = self.chunk_indexes[chunk_count : chunk_count + 2]
            puts[layout.format_chunk_name(self.log_id, start)] = layout.encode_marker({})
            chunk_count += 1
            byte_count += count_bytes(self.items[start:end])
        data = layout.encode_fields(self.items[self.paged_count : end])
        puts[layout.format_page_name(self.log_id, self.paged_count)] = Put(data)
        return replace(self, paged_count=end, chunk_indexes=self.chunk_indexes[chunk_count:])


def count_bytes(items: Iterable[Serialized]) -> int:
    return sum(len(data) for _, data in items)


def merge_logs(target: dict[str, Log], logs: Mapping[str, Log]) -> None:
    """Add `logs` to `target`, and keep the longer one of two prefixes of the same log."""
    for log_id, log in logs.items():
        if log_id not in target or len(log.items) > len(target[log_id].items):
            target[log_id] = log
