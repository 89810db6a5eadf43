"""Removes the items of a `TiermemSession` without deleting them, and restores or purges them.

The commit of a removal appends a marker, and sets a TTL on the items. The marker alone removes any
number of items atomically, also before cluster version 8. The TTLs alone need no space. A marker
gets its own TTL only when all its items have theirs, so no item returns when it expires.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import replace
from datetime import timedelta
from typing import Any

from . import _group
from ._adapter import MAX_COUNT, Backoff, has_overrides, split_list
from ._errors import (
    ConflictError,
    InvalidArgumentError,
    OutcomeUnknownError,
    QuotaExceededError,
    TierFullError,
    TiermemError,
)
from ._group import GroupBase
from ._operation import Operation
from ._own_objects import EMPTY_RANGE, commit_deletion, read_inventory, select_own_ranges
from ._session_items import (
    ITEM_RANGE,
    Tail,
    assign_names,
    compute_item_id,
    create_marker,
    format_name,
    get_marker_start,
    is_own_object,
    read_tail,
)
from ._types import Object, Put


def replace_suffix(
    group: GroupBase,
    tail: Tail,
    start: int,
    values: Sequence[Put],
    ttl: timedelta,
    *,
    moved_count: int = 0,
    expired_count: int = 0,
) -> Operation[int]:
    """Replace `tail.objects[start:]` by `values` atomically, and return the new version.

    Args:
        moved_count: So many of the newest items are not removed, but follow `values`.
        expired_count: So many of the oldest items are removed too, if the cluster has TTLs.

    Raises:
        ConflictError: The group has changed since `tail`.
    """
    end = len(tail.objects) - moved_count
    removed, moved = tail.objects[start:end], tail.objects[end:]
    values = [*values, *(Put(stored.data) for stored in moved)]
    deletes = [stored.name for stored in moved]
    if not removed:
        # Also a commit that changes nothing makes a delayed one fail.
        result = yield from _group.commit(
            group,
            assign_names(values, tail.next_index),
            deletes=deletes,
            delete_ranges=[EMPTY_RANGE] if tail.version else [],
            delete_group=not (tail.version or values),
            if_version=tail.version,
        )
        return result.version

    # A read ends at a marker that covers the whole log.
    start_name = ITEM_RANGE.start if start == 0 and tail.is_complete else removed[0].name
    names = [stored.name for stored in removed + tail.skipped if stored.name >= start_name]
    puts = assign_names([create_marker(start_name), *values], tail.next_index)
    marker_name = format_name(tail.next_index)
    expired_names = [stored.name for stored in tail.objects[:expired_count]]
    ttl_names = [*expired_names, *names, marker_name]
    ttl_count = max(MAX_COUNT - len(puts) - len(deletes), 0)

    def commit_removal(puts: dict[str, Put], ttl_names: list[str]) -> Operation[int]:
        ttls = dict.fromkeys(ttl_names, ttl)
        result = yield from _group.commit(
            group, puts, None, deletes, ttls=ttls, if_version=tail.version
        )
        return result.version

    try:
        version = yield from commit_removal(puts, ttl_names[:ttl_count])
    except InvalidArgumentError:  # Cluster version 8 is not active.
        return (yield from commit_removal(puts, []))
    except (QuotaExceededError, TierFullError):
        if values or len(names) > MAX_COUNT:
            raise
        return (yield from commit_removal({}, names))
    return (yield from _set_remaining_ttls(group, version, ttl_names[ttl_count:], ttl))


def _set_remaining_ttls(
    group: GroupBase, version: int, names: list[str], ttl: timedelta
) -> Operation[int]:
    """Finish the removal with `version`, whose marker is the last of `names`.

    Return a version that has the items of that commit, and is the latest without other writers.
    """
    condition = dict.fromkeys(names[-1:], version)
    try:
        for batch in split_list(names, MAX_COUNT - 1):
            ttls = dict.fromkeys(batch, ttl)
            try:
                version = (yield from _group.commit(group, ttls=ttls, if_version=version)).version
            except ConflictError:
                yield from _group.commit(group, ttls=ttls, if_object_versions=condition)
    except (ConflictError, InvalidArgumentError):
        pass  # The items have been restored or purged, or cluster version 8 is not active.
    except TiermemError as error:
        raise OutcomeUnknownError(
            f"the items of {group!r} are removed, but some may stay until purge_items: {error}"
        ) from error
    return version


def pop_item(group: GroupBase, decode: Callable[[Any], Any], ttl: timedelta) -> Operation[Any]:
    """Remove and return the newest item. `decode` converts its value before the commit."""
    backoff = Backoff(group)
    while (tail := (yield from read_tail(group, 1))).items:
        item = decode(tail.items[0])
        with suppress(ConflictError):
            yield from replace_suffix(group, tail, 0, [], ttl)
            return item
        yield from backoff.wait()
    return None


def replace_all(
    group: GroupBase, values: Sequence[Put], ttl: timedelta, if_version: int | None = None
) -> Operation[int]:
    """Replace all items, and return the new version."""
    backoff = Backoff(group)
    while True:
        tail = yield from read_tail(group, None, metadata_only=True, touch=False)
        tail.check_version(group, if_version)
        with suppress(ConflictError):
            return (yield from replace_suffix(group, tail, 0, values, ttl))
        yield from backoff.wait()


def replace_snapshot(
    group: GroupBase,
    snapshot: Tail,
    replaced: slice,
    values: Sequence[Put],
    ttl: timedelta,
    *,
    keeps_appended_items: bool,
    is_expired: Callable[[Any], bool] | None,
) -> Operation[int | None]:
    """Replace a slice of `snapshot`, and remove the oldest items as long as `is_expired` holds.

    Return the ID of the last of `values`; after a removal in several commits, no item has it.
    Return `None`, and change nothing, if another writer has changed the items since `snapshot`.
    """
    backoff = Backoff(group)
    expected = [(stored.name, stored.version) for stored in snapshot.objects]
    while True:
        reads_all = snapshot.is_complete or keeps_appended_items or is_expired
        tail = yield from read_tail(group, None if reads_all else len(expected) or 1)
        actual = [(stored.name, stored.version) for stored in tail.objects]
        offset = 0 if snapshot.is_complete else len(actual) - len(expected)
        if actual[offset : offset + len(expected) if keeps_appended_items else None] != expected:
            return None
        start, end, expired_count = offset + replaced.start, offset + replaced.stop, 0
        while is_expired and expired_count < start and is_expired(tail.items[expired_count]):
            expired_count += 1
        with suppress(ConflictError):
            counts = {"moved_count": len(actual) - end, "expired_count": expired_count}
            version = yield from replace_suffix(group, tail, start, values, ttl, **counts)
            first_index = tail.next_index + (start < end)  # The marker precedes `values`.
            return compute_item_id(version, format_name(first_index + len(values) - 1))
        yield from backoff.wait()


def _list_uncovered_values(objects: list[Object], markers: list[Object]) -> list[Object]:
    """Return the `objects` that are no markers, and that none of `markers` covers."""
    start_names = {marker.name: get_marker_start(marker) or "" for marker in markers}
    values, end_name = [], ITEM_RANGE.end
    for stored in reversed(objects):
        if stored.name < end_name and not get_marker_start(stored):
            values.append(stored)
        end_name = min(end_name, start_names.get(stored.name, end_name))
    return values


def _select_markers(objects: list[Object]) -> list[Object]:
    return [stored for stored in objects if get_marker_start(stored)]


def _list_live_names(objects: list[Object]) -> set[str]:
    values = _list_uncovered_values(objects, _select_markers(objects))
    return {stored.name for stored in values if not stored.ttl}


def restore_items(group: GroupBase, removal_count: int | None) -> Operation[int]:
    """Undo the newest `removal_count` removals, or all, and return the count of restored items."""
    backoff = Backoff(group)
    while True:
        with suppress(ConflictError):
            return (yield from _try_restore_items(group, removal_count))
        yield from backoff.wait()


def _try_restore_items(group: GroupBase, removal_count: int | None) -> Operation[int]:
    version, inventory = yield from read_inventory(group, replace(ITEM_RANGE, limit=MAX_COUNT))
    objects = list(filter(is_own_object, inventory))
    markers, live_names = _select_markers(objects), _list_live_names(objects)
    kept = markers[:-removal_count] if removal_count else []
    undone = markers[len(kept) :]
    start_name = min(get_marker_start(marker) or "" for marker in undone) if kept else ""
    restored = [
        stored
        for stored in _list_uncovered_values(objects, kept)
        if stored.name >= start_name and stored.name not in live_names
    ]
    if not restored and not undone:
        return 0
    undone_names = {marker.name for marker in undone}
    ranges = select_own_ranges(inventory, lambda s: s.name in undone_names, ITEM_RANGE.end)
    ttl_names = [stored.name for stored in undone + restored if stored.ttl]
    # The items appear together, when the last commit deletes their markers.
    while ttl_names and len(ttl_names) + len(ranges) > MAX_COUNT:
        ttls, ttl_names = dict.fromkeys(ttl_names[:MAX_COUNT]), ttl_names[MAX_COUNT:]
        version = (yield from _group.commit(group, ttls=ttls, if_version=version)).version
    ttls = dict.fromkeys(ttl_names)
    yield from _group.commit(group, delete_ranges=ranges, ttls=ttls, if_version=version)
    return len(restored)


def purge_items(group: GroupBase) -> Operation[int]:
    """Delete the removed items, and return their count. An empty group without overrides goes."""
    keeps_group, backoff = (yield from has_overrides(group)), Backoff(group)
    while True:
        with suppress(ConflictError):
            return (yield from _try_purge_items(group, keeps_group))
        yield from backoff.wait()


def _try_purge_items(group: GroupBase, keeps_group: bool) -> Operation[int]:
    inventory = yield from read_inventory(group)
    objects = list(filter(is_own_object, inventory.objects))
    names = {stored.name for stored in objects} - _list_live_names(objects)
    yield from commit_deletion(group, inventory, lambda s: s.name in names, keeps_group=keeps_group)
    return len(names) - len(_select_markers(objects))
