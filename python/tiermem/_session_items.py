"""The stored form of the items of `TiermemSession`, and the operations on it.

A session is one group, and an item is one object named by its index. A trace would not do, because
the SDK pops items. An append is conditional on the group version that it read, so the order of
items is the order of commits and depends on no clock.

Another program may have written to the group. A trace, or an object whose name is no index, is
foreign. A value whose data is no item is skipped by reads, and deleted by the pop that reaches it.
"""

from __future__ import annotations

import json
import re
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
    read_ranges,
    strip_format_version,
)
from ._errors import ConflictError
from ._group import GroupBase
from ._operation import Operation
from ._own_objects import EMPTY_RANGE, delete_objects, read_inventory, select_own_ranges
from ._types import NameRange, Object, ObjectRead, RangeRead

_FORMAT_VERSION = 1
_INDEX_PATTERN = re.compile("[0-9]{12}")
_ITEM_RANGE = RangeRead(start=f"{0:012}", end=f"{10**10:012}")
_SCAN_PAGE_LENGTH = 100


class StoredItem(NamedTuple):
    """The object of an item."""

    version: int
    name: str

    def compute_id(self) -> int:
        """Return a positive number that no other item of the session has, before or later."""
        return self.version * 10**12 + int(self.name)


class Pop(NamedTuple):
    """The removal of the object `name` with `value` by the commit with `version`."""

    item: Any
    name: str
    value: Any
    version: int


class Tail(NamedTuple):
    """The newest items of a session at the group version `version`, oldest first.

    Attributes:
        is_complete: No item precedes `items`.
        scanned: All objects from the first of `objects` on, foreign ones included.
    """

    version: int
    objects: list[StoredItem]
    items: list[Any]
    is_complete: bool
    scanned: list[Object]

    def compute_id(self) -> int:
        """Identify the history by its newest item. Items are replaced only from the end."""
        return self.objects[-1].compute_id() if self.objects else 0


def encode_items(items: Iterable[object]) -> list[bytes]:
    return [add_format_version(json.dumps(item).encode(), _FORMAT_VERSION) for item in items]


def _is_own_object(stored: Object) -> bool:
    return stored.kind != "trace" and _INDEX_PATTERN.fullmatch(stored.name) is not None


def _decode_item(stored: Object) -> Any:
    """Return `None` for an object that is no item. An item of a later format raises an error."""
    if _is_own_object(stored) and has_format_version(stored):
        data = strip_format_version(stored, _FORMAT_VERSION)
        with suppress(ValueError, RecursionError):
            return json.loads(data)
    return None


def _assign_names(values: list[bytes], first_index: int) -> dict[str, bytes]:
    return {f"{index:012}": value for index, value in enumerate(values, first_index)}


def compute_item_ids(version: int, first_index: int, item_count: int) -> tuple[int, ...]:
    """Return the IDs of consecutive items that the commit with `version` has stored."""
    indexes = range(first_index, first_index + item_count)
    return tuple(StoredItem(version, str(index)).compute_id() for index in indexes)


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
    items: list[tuple[StoredItem, Any]] = []
    scanned: list[Object] = []
    while True:
        (page,) = snapshot.ranges
        scanned += page.objects
        for stored in page.objects:
            if (item := _decode_item(stored)) is not None:
                items.append((StoredItem(stored.version, stored.name), item))
        if not page.next_cursor or (item_count and len(items) >= item_count):
            pairs = items[:item_count][::-1]
            is_complete = not page.next_cursor and len(pairs) == len(items)
            objects, values = [s for s, _ in pairs], [item for _, item in pairs]
            return Tail(version, objects, values, is_complete, scanned[::-1])
        oldest = page.objects[-1]
        limit = min(2 * selection.limit, MAX_COUNT)
        selection = replace(selection, cursor=page.next_cursor, limit=limit)
        snapshot = yield from _group.read(
            group, [ObjectRead(oldest.name, metadata_only=True)], ranges=[selection]
        )
        current = snapshot.objects.get(oldest.name)
        if current is None or current.version != oldest.version:
            return None


def append_values(
    group: GroupBase,
    values: list[bytes],
    summary_indexes: Collection[int] = (),
    covered_tail_id: int | None = None,
    report_omission: Callable[[], None] = lambda: None,
) -> Operation[tuple[int, int]]:
    """Return the results of `Tail.compute_id` directly before and after the commit.

    The values at `summary_indexes` are omitted unless the history ends at `covered_tail_id`. The
    call of `report_omission` precedes such a commit.
    """
    backoff = Backoff(group)
    omitted_indexes: Collection[int] = ()
    while True:
        version, newest = yield from _read_newest_object(group)
        tail_id = newest.compute_id() if newest else 0
        if tail_id != covered_tail_id:
            omitted_indexes = summary_indexes
            report_omission()
        if not (kept := [v for index, v in enumerate(values) if index not in omitted_indexes]):
            return tail_id, tail_id
        with suppress(ConflictError):
            puts = _assign_names(kept, int(newest.name) + 1 if newest else 0)
            result = yield from _group.commit(group, puts, if_version=version)
            return tail_id, StoredItem(result.version, max(puts)).compute_id()
        yield from backoff.wait()


def _read_newest_object(group: GroupBase) -> Operation[tuple[int, StoredItem | None]]:
    """Return the group version of the first read, and the object with the highest index."""
    selection, version = replace(_ITEM_RANGE, reverse=True, limit=1, metadata_only=True), 0
    while True:
        snapshot = yield from _group.read(group, ranges=[selection])
        version, (page,) = version or snapshot.version, snapshot.ranges
        for stored in page.objects:
            if _INDEX_PATTERN.fullmatch(stored.name):
                return version, StoredItem(stored.version, stored.name)
        if not page.next_cursor:
            return version, None
        selection = replace(selection, cursor=page.next_cursor, limit=_SCAN_PAGE_LENGTH)


def pop_item(group: GroupBase, decode: Callable[[Any], Any]) -> Operation[Pop | None]:
    """Remove the newest item. `decode` converts its value before the commit."""
    backoff = Backoff(group)
    while True:
        tail = yield from read_tail(group, 1)
        if not tail.items:
            return None
        item = decode(tail.items[0])
        if version := (yield from replace_suffix(group, tail, 0, [], None)):
            return Pop(item, tail.objects[0].name, tail.items[0], version)
        yield from backoff.wait()


def undo_pop(group: GroupBase, pop: Pop) -> Operation[None]:
    """Store the item of `pop` again, or raise `ConflictError` if the group has changed since."""
    puts = _assign_names(encode_items([pop.value]), int(pop.name))
    yield from _group.commit(group, puts, if_version=pop.version)


def replace_suffix(
    group: GroupBase,
    tail: Tail,
    start: int,
    values: list[bytes],
    is_expired: Callable[[Any], bool] | None,
) -> Operation[int]:
    """Replace `tail.items[start:]`, and delete the oldest items as long as `is_expired` holds.

    Return the new version. It is 0, and nothing changes, if the session has changed since `tail`.
    """
    if start >= len(tail.objects):
        return 0
    first_name = tail.objects[start].name
    replaced = [stored for stored in tail.scanned if stored.name >= first_name]
    ranges = select_own_ranges(replaced, _is_own_object, _ITEM_RANGE.end)
    if is_expired and (name := (yield from _find_last_expired(group, first_name, is_expired))):
        # `_find_last_expired` ends at the first foreign object.
        ranges.append(NameRange(start=_ITEM_RANGE.start, end=f"{name}\0"))
    puts = _assign_names(values, int(first_name))
    try:
        result = yield from _group.commit(
            group, puts, delete_ranges=ranges, if_version=tail.version
        )
    except ConflictError:
        return 0
    return result.version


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


def replace_all(group: GroupBase, values: list[bytes], if_version: int | None) -> Operation[int]:
    """Replace all items, keep the other objects, and return the new version.

    The commit is conditional also without `if_version`, so that it cannot delete later items if it
    is delayed.
    """
    backoff = Backoff(group)
    while if_version is None:
        version = (yield from _group.stat(group)).version
        with suppress(ConflictError):
            return (yield from replace_all(group, values, version))
        yield from backoff.wait()
    _, objects = yield from read_inventory(group, replace(_ITEM_RANGE, limit=MAX_COUNT))
    ranges = select_own_ranges(objects, _is_own_object, _ITEM_RANGE.end) or [EMPTY_RANGE]
    puts = _assign_names(values, 0)
    result = yield from _group.commit(group, puts, delete_ranges=ranges, if_version=if_version)
    return result.version


def replace_prefix(group: GroupBase, tail: list[StoredItem], values: list[bytes]) -> Operation[int]:
    """Replace the items up to the end of `tail`, keep later ones, and return the new version.

    Raises:
        ConflictError: The last item of `tail` was removed or replaced, so `values` are outdated.
    """
    backoff = Backoff(group)
    while True:
        version, added_values = yield from _read_added_values(group, tail)
        with suppress(ConflictError):
            return (yield from replace_all(group, values + added_values, version))
        yield from backoff.wait()


def _read_added_values(
    group: GroupBase, tail: list[StoredItem]
) -> Operation[tuple[int, list[bytes]]]:
    selection = replace(
        _ITEM_RANGE, start=tail[-1].name if tail else _ITEM_RANGE.start, limit=MAX_COUNT
    )
    version, (objects,) = yield from read_ranges(group, [selection])
    if tail and (not objects or objects.pop(0).version != tail[-1].version):
        raise ConflictError(
            f"another writer removed items of {group!r} during the compaction, so it is not stored"
        )
    return version, [stored.data for stored in objects if _decode_item(stored) is not None]


def clear_items(group: GroupBase) -> Operation[None]:
    """Delete the items conditionally, so that a delayed commit cannot delete later ones."""

    def is_item(stored: Object) -> bool:
        return _is_own_object(stored) and stored.name < _ITEM_RANGE.end

    return delete_objects(group, is_item, keeps_overrides=True)
