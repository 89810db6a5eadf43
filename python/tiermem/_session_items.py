"""The stored form of the items of `TiermemSession`, and the operations on it.

A session is one group, and an item is one object named by its index. A trace would not do, because
the SDK pops items. An append is conditional on the group version that it read, so the order of
items is the order of commits and depends on no clock.

Another program may have written to the group. An object whose name is no index is ignored. One
whose data is no item is skipped by reads, and deleted by the pop that reaches it.
"""

from __future__ import annotations

import json
import re
from collections import Counter
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from dataclasses import replace
from typing import Any, NamedTuple

from . import _group
from ._adapter import (
    MAX_COUNT,
    Backoff,
    add_format_version,
    has_format_version,
    has_overrides,
    read_ranges,
    strip_format_version,
)
from ._errors import ConflictError, LimitExceededError
from ._group import GroupBase
from ._operation import Operation
from ._types import NameRange, Object, ObjectRead, RangeRead

_FORMAT_VERSION = 1
_INDEX_PATTERN = re.compile("[0-9]{12}")
_ITEM_RANGE = RangeRead(start=f"{0:012}", end=f"{10**10:012}")
_SCAN_PAGE_LENGTH = 100


class Tail(NamedTuple):
    """The newest items of a session at the group version `version`, oldest first.

    Attributes:
        is_complete: No item precedes `items`.
        newest_version: The object version of the last of `items`.
    """

    version: int
    names: list[str]
    items: list[Any]
    is_complete: bool
    newest_version: int


def encode_items(items: Iterable[object]) -> list[bytes]:
    return [add_format_version(json.dumps(item).encode(), _FORMAT_VERSION) for item in items]


def _decode_item(stored: Object) -> Any:
    """Return `None` for an object that is no item. An item of a later format raises an error."""
    if _INDEX_PATTERN.fullmatch(stored.name) and has_format_version(stored):
        data = strip_format_version(stored, _FORMAT_VERSION)
        with suppress(ValueError, RecursionError):
            return json.loads(data)
    return None


def _assign_names(values: list[bytes], first_index: int) -> dict[str, bytes]:
    return {f"{index:012}": value for index, value in enumerate(values, first_index)}


def read_tail(group: GroupBase, item_count: int | None) -> Operation[Tail]:
    """Read the newest `item_count` items, or all."""
    backoff = Backoff(group)
    while (tail := (yield from _try_read_tail(group, item_count))) is None:
        yield from backoff.wait()
    return tail


def _try_read_tail(group: GroupBase, item_count: int | None) -> Operation[Tail | None]:
    """Return `None` if the pages are from different histories.

    Items are replaced only from the end, so a page continues the previous one if the oldest object
    of that is unchanged. Concurrent appends therefore never restart the read.
    """
    selection = replace(_ITEM_RANGE, reverse=True, limit=min(item_count or MAX_COUNT, MAX_COUNT))
    snapshot = yield from _group.read(group, ranges=[selection])
    version = snapshot.version
    items: dict[str, Any] = {}
    newest_version = 0
    while True:
        (page,) = snapshot.ranges
        items |= {s.name: item for s in page.objects if (item := _decode_item(s)) is not None}
        newest_version = newest_version or next(
            (s.version for s in page.objects if s.name in items), 0
        )
        if not page.next_cursor or (item_count and len(items) >= item_count):
            names = list(items)[:item_count][::-1]
            is_complete = not page.next_cursor and len(names) == len(items)
            return Tail(
                version, names, [items[name] for name in names], is_complete, newest_version
            )
        oldest = page.objects[-1]
        limit = min(2 * selection.limit, MAX_COUNT)
        selection = replace(selection, cursor=page.next_cursor, limit=limit)
        snapshot = yield from _group.read(
            group, [ObjectRead(oldest.name, metadata_only=True)], ranges=[selection]
        )
        current = snapshot.objects.get(oldest.name)
        if current is None or current.version != oldest.version:
            return None


def append_values(group: GroupBase, values: list[bytes]) -> Operation[None]:
    backoff = Backoff(group)
    while True:
        version, next_index = yield from _read_next_index(group)
        with suppress(ConflictError):
            yield from _group.commit(group, _assign_names(values, next_index), if_version=version)
            return
        yield from backoff.wait()


def append_batches(group: GroupBase, values: list[bytes]) -> Operation[None]:
    """Append `values` in as many commits as the limits of a commit require."""
    try:
        yield from append_values(group, values)
    except LimitExceededError:
        if not (middle := len(values) // 2):
            raise
        yield from append_batches(group, values[:middle])
        yield from append_batches(group, values[middle:])


def _read_next_index(group: GroupBase) -> Operation[tuple[int, int]]:
    """Return the group version of the first read, and the index after the newest item."""
    selection, version = replace(_ITEM_RANGE, reverse=True, limit=1, metadata_only=True), 0
    while True:
        snapshot = yield from _group.read(group, ranges=[selection])
        version, (page,) = version or snapshot.version, snapshot.ranges
        for stored in page.objects:
            if _INDEX_PATTERN.fullmatch(stored.name):
                return version, int(stored.name) + 1
        if not page.next_cursor:
            return version, 0
        selection = replace(selection, cursor=page.next_cursor, limit=_SCAN_PAGE_LENGTH)


def pop_item(
    group: GroupBase,
    validate: Callable[[Any], None] | None,
    check_tail: Callable[[Tail], None] | None = None,
) -> Operation[Any | None]:
    backoff = Backoff(group)
    while True:
        tail = yield from read_tail(group, 1)
        if check_tail:
            check_tail(tail)
        if not tail.items:
            return None
        if validate:
            validate(tail.items[0])
        if (yield from replace_suffix(group, tail, 0, [], None)):
            return tail.items[0]
        yield from backoff.wait()


def replace_suffix(
    group: GroupBase,
    tail: Tail,
    start: int,
    values: list[bytes],
    is_expired: Callable[[Any], bool] | None,
) -> Operation[bool]:
    """Replace `tail.items[start:]`, and delete the oldest items as long as `is_expired` holds.

    The result is false, and nothing changes, if the session has changed since `tail` was read.
    """
    if start >= len(tail.names):
        return False
    first_name = tail.names[start]
    ranges = [NameRange(start=first_name, end=_ITEM_RANGE.end)]
    if is_expired and (name := (yield from _find_last_expired(group, first_name, is_expired))):
        ranges.append(NameRange(start=_ITEM_RANGE.start, end=f"{name}\0"))
    puts = _assign_names(values, int(first_name))
    try:
        yield from _group.commit(group, puts, delete_ranges=ranges, if_version=tail.version)
    except ConflictError:
        return False
    return True


def _find_last_expired(
    group: GroupBase, end_name: str, is_expired: Callable[[Any], bool]
) -> Operation[str | None]:
    """Return the name at which the expired items at the start of the session end."""
    selection, last_name = replace(_ITEM_RANGE, end=end_name, limit=_SCAN_PAGE_LENGTH), None
    while True:
        (page,) = (yield from _group.read(group, ranges=[selection])).ranges
        for stored in page.objects:
            if (item := _decode_item(stored)) is None or not is_expired(item):
                return last_name
            last_name = stored.name
        if not page.next_cursor:
            return last_name
        selection = replace(selection, cursor=page.next_cursor)


def replace_values(group: GroupBase, values: list[bytes], tail: Tail | None) -> Operation[None]:
    """Replace the items up to the end of `tail`, or all, and keep those that were added since.

    Raises:
        ConflictError: The last item of `tail` was removed or replaced, so `values` are outdated.
    """
    ranges = [NameRange(start=_ITEM_RANGE.start, end=_ITEM_RANGE.end)]
    backoff = Backoff(group)
    while True:
        version, added = (yield from _read_added_values(group, tail)) if tail else (None, [])
        with suppress(ConflictError):
            puts = _assign_names(values + added, 0)
            yield from _group.commit(group, puts, delete_ranges=ranges, if_version=version)
            return
        yield from backoff.wait()


def _read_added_values(group: GroupBase, tail: Tail) -> Operation[tuple[int, list[bytes]]]:
    selection = replace(
        _ITEM_RANGE, start=max(tail.names, default=_ITEM_RANGE.start), limit=MAX_COUNT
    )
    version, (objects,) = yield from read_ranges(group, [selection])
    if tail.names and (not objects or objects.pop(0).version != tail.newest_version):
        raise ConflictError(
            f"another writer removed items of {group!r} during the compaction, so it is not stored"
        )
    return version, [stored.data for stored in objects if _decode_item(stored) is not None]


def remove_values(group: GroupBase, values: list[bytes]) -> Operation[None]:
    """Delete the oldest occurrence of each of `values`, and keep all other items."""
    backoff = Backoff(group)
    while True:
        tail = yield from read_tail(group, None)
        counts, kept_values, start = Counter(values), [], len(tail.items)
        for index, value in enumerate(encode_items(tail.items)):
            counts[value] -= 1
            if counts[value] >= 0:
                start = min(start, index)
            elif index > start:
                kept_values.append(value)
        is_unchanged = start == len(tail.items)
        if is_unchanged or (yield from replace_suffix(group, tail, start, kept_values, None)):
            return
        yield from backoff.wait()


def clear_items(group: GroupBase, expected_versions: Collection[int]) -> Operation[None]:
    """Delete the items conditionally, so that a delayed commit cannot delete later ones.

    Raises:
        ConflictError: One of `expected_versions`, which a compaction has read, is outdated.
    """
    keeps_group, backoff = (yield from has_overrides(group)), Backoff(group)
    while (version := (yield from _group.stat(group)).version) or expected_versions:
        if any(expected != version for expected in expected_versions):
            raise ConflictError(
                f"another writer changed {group!r} during the compaction, so it is not stored"
            )
        with suppress(ConflictError):
            ranges = [NameRange()] * keeps_group
            yield from _group.commit(
                group, delete_ranges=ranges, delete_group=not keeps_group, if_version=version
            )
            return
        yield from backoff.wait()
