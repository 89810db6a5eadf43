"""Changes the items of one group of `TiermemStore`, together with its tags."""

from __future__ import annotations

import math
import time
from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from contextlib import suppress
from typing import Any, TypeAlias

from .. import _group
from .._adapter import (
    Backoff,
    Namespace,
    has_overrides,
    preserve_age,
    read_ranges,
    select_prefix,
    split_list,
)
from .._errors import ConflictError, QuotaExceededError, TierFullError, TiermemError
from .._group import GroupBase
from .._operation import Operation, run_concurrently
from .._own_objects import commit_deletion, read_inventory
from .._types import Object, ObjectRead, Put, RangeRead
from . import _expiry as expiry
from . import _items as items
from . import _layout as layout
from . import _tags as tags
from . import _write_priority as priority
from ._item_upgrade import OLD_INDEX_SELECTION, delete_old_index, is_old_index_object
from .migration._ledger import remove_expired_entries

_REFRESH_TOLERANCE_SECONDS = 1.0
"""A concurrent write replaces a refresh if it has started the TTL at most this much earlier."""

Changes: TypeAlias = Mapping[str, Put | None]
"""The new value of each object, or `None` to delete it."""


def update_items(
    group: GroupBase,
    names: Sequence[str],
    plan_changes: Callable[[Mapping[str, Object]], Operation[Changes]],
    *,
    precedes_refreshes: bool = False,
) -> Operation[Changes]:
    """Commit and return what `plan_changes` derives from the descriptions of the items `names`.

    With `precedes_refreshes`, readers postpone their TTL refreshes once one has caused a conflict.
    """
    selections = [ObjectRead(name, metadata_only=True) for name in names]
    selections += [tags.MARKER_SELECTION, priority.SELECTION]
    ranges = [
        OLD_INDEX_SELECTION,
        RangeRead(items.NAME_PREFIX, limit=2, metadata_only=True),
        RangeRead(tags.EXPIRY_PREFIX, limit=1, metadata_only=True),
    ]
    backoff, attempt_seconds, has_priority = Backoff(group), 0.0, False
    old: dict[str, Object] = {}
    while True:
        start_time = time.monotonic()
        snapshot = yield from _group.read(group, selections, ranges=ranges, touch=False)
        old_index, first_items, first_tags = (page.objects for page in snapshot.ranges)
        previous, old = old, snapshot.objects
        marker, priority_marker = old.pop(tags.MARKER, None), old.pop(priority.NAME, None)
        items.check_items(old.values())
        first_tags = list(filter(tags.is_expiry_tag, first_tags))
        if priority_marker and not priority.is_marker(priority_marker):
            precedes_refreshes = has_priority = False
        if precedes_refreshes and priority.has_refresh(previous, old):
            conditions = {marker.name: marker.version} if marker else {}
            yield from priority.request_priority(group, attempt_seconds, conditions)
            old, has_priority = {}, True
            continue
        # The deletion of an absent item is also committed, which makes a delayed first put fail.
        changes = yield from plan_changes(old)
        if not changes:
            return changes
        versions = {name: old[name].version if name in old else 0 for name in changes}
        added = {name: put for name, put in changes.items() if put}
        new_tags = _select_expiry_tags(map(_estimate_put_times, added.values()))
        if new_tags and first_tags and first_tags[0].name <= new_tags[0]:
            # The earliest existing tag covers the puts.
            versions[first_tags[0].name], new_tags = first_tags[0].version, []
        if added and not first_items and not marker:
            new_tags.append(tags.MARKER)
        if old_index:
            # It would keep the vectors of deleted items.
            yield from delete_old_index(group)
        try:
            yield from _group.commit(
                group,
                added | tags.encode_tags(new_tags),
                deletes=[name for name in changes if name not in added]
                + ([priority.NAME] if has_priority and priority_marker else []),
                if_object_versions=versions,
            )
        except ConflictError:
            attempt_seconds = time.monotonic() - start_time
            yield from backoff.wait()
            continue
        # The items are stored, and all calls are correct without the following steps.
        with suppress(TiermemError):
            if added and first_items and not marker:
                yield from _reset_tags(group)
            if not added and all(stored.name in changes for stored in first_items):
                yield from _delete_if_empty(group)
        return {name: put for name, put in changes.items() if put or name in old}


def _copy_item(group: GroupBase, stored: Object) -> Operation[tuple[Put, int]]:
    """Return a put that changes nothing if the item is still `stored`, and its size in bytes."""
    if items.has_old_format(stored):
        kind: Any = stored.kind
        return Put(stored.data, kind, metadata=stored.metadata), stored.size
    fields = None
    if stored.kind == "vector":
        fields = yield from _group.get_search_fields(group, stored.name)
    embeddings = fields.embeddings if fields else []
    size = stored.size + 4 * sum(map(len, embeddings))
    return items.create_put(stored.data, embeddings, stored.metadata), size


def refresh_items(namespace: Namespace, group_name: str, objects: list[Object]) -> Operation[bool]:
    """Restart the TTLs of the items `objects`, and return `False` if one has expired instead."""
    group, are_live = namespace.get_group(group_name), True
    for batch in split_list([stored for stored in objects if stored.ttl], items.ITEMS_PER_COMMIT):
        are_live &= yield from _restart_server_ttls(group, batch)
    objects = [stored for stored in objects if not stored.ttl]
    return (yield from _rewrite_expiry_times(namespace, group_name, objects)) and are_live


def _restart_server_ttls(group: GroupBase, objects: Sequence[Object]) -> Operation[bool]:
    """An item that has been put since the read has a newer TTL, so each conflict drops an item."""
    are_live = True
    while objects:
        versions = {stored.name: stored.version for stored in objects}
        with suppress(ConflictError):
            ttls = {stored.name: stored.ttl for stored in objects}
            yield from _group.commit(group, ttls=ttls, if_object_versions=versions)
            break
        selections = [ObjectRead(name, metadata_only=True) for name in versions]
        current = (yield from _group.read(group, selections)).objects
        are_live &= len(current) == len(versions)
        objects = [stored for stored in current.values() if stored.version == versions[stored.name]]
    return are_live


def _rewrite_expiry_times(
    namespace: Namespace, group_name: str, objects: list[Object]
) -> Operation[bool]:
    """`refresh_items` for the items that have their expiry time in their metadata.

    A conflicting write may have sampled its time long before that read. Such an item is refreshed
    again. Each write with a later time ends the retries, so busy writers cannot prolong them.
    """
    group, start_time, are_live = namespace.get_group(group_name), math.inf, True
    awaited_marker: Object | None = None
    while objects:
        copies: dict[str, tuple[Put, int]] = {}
        for part in split_list(objects, tags.CONCURRENT_CALL_COUNT):
            results = yield from run_concurrently([_copy_item(group, stored) for stored in part])
            copies |= zip((stored.name for stored in part), results, strict=True)
        sized = items.split_batches(((s, copies[s.name][1]) for s in objects), lambda pair: pair[1])
        batches: list[Sequence[Object]] = [[stored for stored, _ in batch] for batch in sized]
        changed_names = []
        while batches:
            now = yield from namespace.sample_time_bounds(group_name)
            start_time = min(start_time, now.latest)
            candidates = batches.pop()
            batch = [s for s in candidates if expiry.get_expiry_time(s) > now.earliest]
            are_live &= len(batch) == len(candidates)
            if not batch:
                continue
            puts = expiry.restart_ttls({s.name: copies[s.name][0] for s in batch}, now)
            versions = {stored.name: stored.version for stored in batch}
            try:
                if awaited_marker:
                    deletes = [priority.NAME] if priority.is_marker(awaited_marker) else []
                    yield from _group.commit(
                        group, puts, None, deletes, if_object_versions=versions
                    )
                else:
                    versions[priority.NAME] = 0
                    yield from _group.commit(group, puts, if_object_versions=versions)
            except ConflictError:
                # No item may expire because of the wait.
                max_seconds = (min(map(expiry.get_expiry_time, objects)) - now.latest) / 2
                if not awaited_marker and (
                    awaited_marker := (yield from priority.wait_for_writer(group, max_seconds))
                ):
                    batches.append(batch)
                elif len(batch) > 1:
                    batches += split_list(batch, (len(batch) + 1) // 2)
                else:
                    changed_names.append(batch[0].name)
        objects, min_start_time = [], start_time - _REFRESH_TOLERANCE_SECONDS
        for names in split_list(changed_names, items.PAGE_LENGTH):
            current = (yield from _group.read(group, names)).objects.values()
            objects += [s for s in current if expiry.get_start_time(s) < min_start_time]
    return are_live


def sweep_group(
    namespace: Namespace, earliest_time: float, group: GroupBase, is_unmarked: bool
) -> Operation[int]:
    """Delete the items that have expired by `earliest_time`, and return their count."""

    def list_expired_names(objects: Iterable[Object]) -> list[str]:
        return [s.name for s in objects if expiry.get_expiry_time(s) <= earliest_time]

    def plan_deletions(current: Mapping[str, Object]) -> Operation[Changes]:
        yield from ()
        return dict.fromkeys(list_expired_names(current.values()))

    objects = yield from items.list_descriptions(group)
    deleted_count = 0
    for names in split_list(list_expired_names(objects), items.PAGE_LENGTH):
        yield from remove_expired_entries(group, names, earliest_time)
        deleted_count += len((yield from update_items(group, names, plan_deletions)))
    if not objects:
        yield from _delete_if_empty(group)
        if is_unmarked:
            return 0
    if is_unmarked and not deleted_count:
        yield from tags.backfill_tags(group, _reset_tags)
    else:
        idle_seconds = (yield from _group.stat(group)).idle_time.total_seconds()
        group = preserve_age(group, idle_time=idle_seconds)
        checked_versions = yield from _correct_provisional_items(namespace, group, objects)
        yield from _reset_tags(group, checked_versions)
        if objects and all(stored.ttl for stored in objects):
            # If they have expired since their listing, no tag leads a later sweep here.
            yield from _delete_if_empty(group)
    return deleted_count


def _correct_provisional_items(
    namespace: Namespace, group: GroupBase, descriptions: list[Object]
) -> Operation[set[tuple[str, int]]]:
    """Lower provisional expiry times, and return the names and versions of correct ones."""
    if not (descriptions := list(filter(expiry.is_provisional, descriptions))):
        return set()
    now = yield from namespace.sample_time_bounds(group.name)
    if not (now.is_precise and now.can_lower_times):
        return set()
    for description in descriptions:
        if expiry.exceeds_ttl(description.metadata, now):
            versions = {description.name: description.version}
            stored = (yield from _group.read(group, versions)).objects.get(description.name)
            if stored and stored.version == description.version:
                put, _ = yield from _copy_item(group, stored)
                puts = expiry.restart_ttls({stored.name: put}, now)
                with suppress(ConflictError, QuotaExceededError, TierFullError):
                    yield from _group.commit(group, puts, if_object_versions=versions)
    return {(s.name, s.version) for s in descriptions if not expiry.exceeds_ttl(s.metadata, now)}


def _estimate_put_times(put: Put) -> Mapping[str, str]:
    """The cluster deletes an item with a TTL, but only a sweep deletes its empty group."""
    times = put.metadata or {}
    if isinstance(put.ttl, (int, float)):
        return {"expires": repr(float(times["updated"]) + put.ttl)}
    return times


def _estimate_item_times(stored: Object) -> Mapping[str, str]:
    expiry_time = stored.expiry_time
    return {"expires": repr(expiry_time.timestamp())} if expiry_time else stored.metadata


def _select_expiry_tags(item_times: Iterable[Mapping[str, str]]) -> list[str]:
    """Return the tag of the first sweep that must visit the items, if any can expire."""
    names = [expiry.format_sweep_tag(metadata) for metadata in item_times if "expires" in metadata]
    return [min(names)] if names else []


def _reset_tags(
    group: GroupBase, checked_versions: Container[tuple[str, int]] = ()
) -> Operation[None]:
    """Derive the tags from all items. After a refusal, the next sweep visits the group again.

    The provisional items in `checked_versions` need no visit before their expiry time.
    """
    ranges = [select_prefix(p, metadata_only=True) for p in (items.NAME_PREFIX, tags.EXPIRY_PREFIX)]
    with suppress(ConflictError, QuotaExceededError, TierFullError):
        version, (objects, old_tags) = yield from read_ranges(group, ranges, touch=False)
        item_times = [
            {"expires": s.metadata["expires"]}
            if (s.name, s.version) in checked_versions
            else _estimate_item_times(s)
            for s in filter(items.is_item, objects)
        ]
        puts = tags.encode_tags(
            [tags.MARKER, *_select_expiry_tags(item_times)] if item_times else []
        )
        deletes = [s.name for s in filter(tags.is_expiry_tag, old_tags) if s.name not in puts]
        if puts or deletes:
            yield from _group.commit(
                group, puts, deletes=deletes[: items.ITEMS_PER_COMMIT], if_version=version
            )


def _is_auxiliary_object(stored: Object) -> bool:
    """Return whether `stored` is an object of the store that only its items need."""
    if stored.name == tags.MARKER:
        return layout.is_marker(stored)
    return tags.is_expiry_tag(stored) or priority.is_marker(stored) or is_old_index_object(stored)


def _delete_if_empty(group: GroupBase) -> Operation[None]:
    """Delete a group that has only auxiliary objects, and neither a TTL nor a target."""
    inventory = yield from read_inventory(group)
    is_empty = inventory.version and all(map(_is_auxiliary_object, inventory.objects))
    if is_empty and not (yield from has_overrides(group)):
        with suppress(ConflictError):
            yield from commit_deletion(group, inventory, _is_auxiliary_object)
