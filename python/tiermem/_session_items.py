"""The stored form of the items of `TiermemSession`, and how they are read and appended.

A session is one group with a log of objects, each named by its index. Each change is conditional on
the group version that it has read, so the order of the log depends on no clock.

A removed item stays in the log. It is removed if it has a TTL, or if a later *marker* covers it.
A marker covers all objects from the index in its metadata up to itself.

Another program may have written to the group. A trace, or an object whose name is no index, is
foreign. A value whose data is no item is skipped by reads, and removed with the items around it.
"""

from __future__ import annotations

import json
import re
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from typing import Any, cast

from . import _group
from ._adapter import (
    MAX_COUNT,
    Backoff,
    add_format_version,
    has_format_version,
    strip_format_version,
)
from ._errors import ConflictError
from ._group import GroupBase
from ._operation import Operation
from ._types import Object, Put, RangeRead

ITEM_RANGE = RangeRead(start=f"{0:012}", end=f"{10**10:012}")

_FORMAT_VERSION = 1
_MARKER_FORMAT_VERSION = 2
"""A release that would return the removed items refuses a marker."""
_MARKER_KEY = "removed-from"
_INDEX_PATTERN = re.compile("[0-9]{12}")
# Pages start small and grow, so that a read transfers few of the items that a marker covers.
_FIRST_PAGE_LENGTH = 64
_PAGE_GROWTH_FACTOR = 16


@dataclass
class Tail:
    """The newest items of a session at the group version `version`, oldest first.

    Attributes:
        items: The decoded values of `objects`. It is empty after a read without data.
        skipped: The values that are neither items nor removed, down to the first of `objects`.
        is_complete: No item precedes `objects`.
        has_removed_items: The read has passed a removed item or a marker.
    """

    version: int = 0
    next_index: int = 0
    objects: list[Object] = field(default_factory=list)
    items: list[Any] = field(default_factory=list)
    skipped: list[Object] = field(default_factory=list)
    is_complete: bool = False
    has_removed_items: bool = False

    def compute_id(self) -> int:
        """Identify the history by its newest item, because items are removed from the end."""
        newest = self.objects[-1] if self.objects else None
        return compute_item_id(newest.version, newest.name) if newest else 0

    def check_version(self, group: GroupBase, if_version: int | None) -> None:
        if if_version not in (None, self.version):
            raise ConflictError(f"{group!r} has version {self.version}, expected {if_version}")


def compute_item_id(version: int, name: str) -> int:
    """Return a positive number that no other item of the session has, before or later."""
    return version * 10**12 + int(name)


def format_name(index: int) -> str:
    return f"{index:012}"


def assign_names(values: Sequence[Put], first_index: int) -> dict[str, Put]:
    return {format_name(index): value for index, value in enumerate(values, first_index)}


def encode_items(items: Iterable[object]) -> list[Put]:
    return [Put(add_format_version(json.dumps(item).encode(), _FORMAT_VERSION)) for item in items]


def decode_value(value: Put) -> Any:
    """Return what a read would return for a result of `encode_items`."""
    return json.loads(cast(bytes, value.data)[1:])


def _decode_item(stored: Object) -> Any:
    """Return `None` for a value that is no item. An item of a later format raises an error."""
    if has_format_version(stored):
        data = strip_format_version(stored, _FORMAT_VERSION)
        with suppress(ValueError, RecursionError):
            return json.loads(data)
    return None


def create_marker(start_name: str) -> Put:
    return Put(add_format_version(b"", _MARKER_FORMAT_VERSION), metadata={_MARKER_KEY: start_name})


def get_marker_start(stored: Object) -> str | None:
    """Return the first name that `stored` covers, or `None` if it is no marker."""
    return stored.metadata.get(_MARKER_KEY)


def is_own_object(stored: Object) -> bool:
    is_index = _INDEX_PATTERN.fullmatch(stored.name) and stored.name < ITEM_RANGE.end
    return stored.kind != "trace" and bool(is_index)


def read_tail(
    group: GroupBase, item_count: int | None, *, metadata_only: bool = False, touch: bool = True
) -> Operation[Tail]:
    """Read the newest `item_count` items, or all. Without data, each own value counts as one."""
    backoff, page_length = Backoff(group), _FIRST_PAGE_LENGTH
    while True:
        selection = replace(
            ITEM_RANGE,
            reverse=True,
            limit=min(item_count or page_length, page_length),
            metadata_only=metadata_only,
        )
        if tail := (yield from _try_read_tail(group, selection, item_count, touch)):
            return tail
        page_length = MAX_COUNT  # No commit can split a read of one page.
        yield from backoff.wait()


def _try_read_tail(
    group: GroupBase, selection: RangeRead, item_count: int | None, touch: bool
) -> Operation[Tail | None]:
    """Return `None` if the pages are of different versions."""
    tail, end_name, scanned_count = Tail(), ITEM_RANGE.end, 0
    while not tail.is_complete and len(tail.objects) != item_count:
        snapshot = yield from _group.read(group, ranges=[selection], touch=touch)
        if scanned_count and snapshot.version != tail.version:
            return None
        tail.version, (page,) = snapshot.version, snapshot.ranges
        for stored in page.objects:
            if stored.name >= end_name:
                continue
            if len(tail.objects) == item_count:
                break
            end_name = _add_object(tail, stored, selection.metadata_only)
        else:
            tail.is_complete = not page.next_cursor or end_name <= ITEM_RANGE.start
        scanned_count += len(page.objects)
        limit = min(_PAGE_GROWTH_FACTOR * selection.limit, MAX_COUNT)
        if item_count:
            limit = min(limit, item_count + scanned_count - 2 * len(tail.objects))
        selection = replace(selection, end=end_name, limit=limit)
    tail.objects.reverse()
    tail.items.reverse()
    return tail


def _add_object(tail: Tail, stored: Object, metadata_only: bool) -> str:
    """Add the next older object to `tail`, and return the name below which the scan continues."""
    if not tail.next_index and _INDEX_PATTERN.fullmatch(stored.name):
        tail.next_index = int(stored.name) + 1
    if not is_own_object(stored):
        return stored.name
    if (start_name := get_marker_start(stored)) or stored.ttl:
        tail.has_removed_items = True
        return min(start_name or stored.name, stored.name)
    if metadata_only:
        tail.objects.append(stored)
    elif (item := _decode_item(stored)) is None:
        tail.skipped.append(stored)
    else:
        tail.objects.append(stored)
        tail.items.append(item)
    return stored.name


def commit_append(group: GroupBase, tail: Tail, values: Sequence[Put]) -> Operation[int]:
    """Return the new result of `Tail.compute_id`. Any commit since `tail` is a conflict."""
    if not values:
        return tail.compute_id()
    puts = assign_names(values, tail.next_index)
    result = yield from _group.commit(group, puts, if_version=tail.version)
    return compute_item_id(result.version, max(puts))


def append_values(group: GroupBase, values: Sequence[Put]) -> Operation[None]:
    backoff = Backoff(group)
    while True:
        tail = yield from read_tail(group, 1, metadata_only=True)
        with suppress(ConflictError):
            yield from commit_append(group, tail, values)
            return
        yield from backoff.wait()
