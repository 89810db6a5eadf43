"""Changes the items of one group of `TiermemStore`, together with their indexes."""

from __future__ import annotations

import math
from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from contextlib import suppress
from typing import TypeAlias

from .. import _group
from .._adapter import (
    MAX_COUNT,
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
from .._operation import Operation
from .._types import NameRange, Object, ObjectRead, Put, RangeRead
from . import _expiry as expiry
from . import _items as items
from . import _tags as tags
from . import _vector_index as vector_index
from .migration._ledger import remove_expired_entries

ITEMS_PER_COMMIT = MAX_COUNT * 2 // 5
"""An item needs a put and a condition. A fifth of the operations is left for the index and tags."""

_REFRESH_TOLERANCE_SECONDS = 1.0
"""A concurrent write replaces a refresh if it has started the TTL at most this much earlier."""

Changes: TypeAlias = Mapping[str, Put | None]
"""The new value of each object, or `None` to delete it."""

_STATE_SELECTION = ObjectRead(vector_index.STATE_NAME, metadata_only=True)
_SLOTS_SELECTION = select_prefix(vector_index.SLOTS_PREFIX, metadata_only=True)


def update_items(
    group: GroupBase,
    names: Sequence[str],
    plan_changes: Callable[[Mapping[str, Object]], Operation[Changes]],
) -> Operation[Changes]:
    """Commit and return what `plan_changes` derives from the descriptions of the items `names`."""
    selections = [ObjectRead(name, metadata_only=True) for name in names]
    selections += [_STATE_SELECTION, tags.MARKER_SELECTION]
    ranges = [
        _SLOTS_SELECTION,
        RangeRead(items.NAME_PREFIX, limit=2, metadata_only=True),
        RangeRead(tags.EXPIRY_PREFIX, limit=1, metadata_only=True),
    ]
    backoff = Backoff(group)
    while True:
        snapshot = yield from _group.read(group, selections, ranges=ranges, touch=False)
        slots, first_items, first_tags = (page.objects for page in snapshot.ranges)
        old = snapshot.objects
        state, marker = old.pop(vector_index.STATE_NAME, None), old.pop(tags.MARKER, None)
        planned_changes = yield from plan_changes(old)
        changes = {name: put for name, put in planned_changes.items() if put or name in old}
        if not changes:
            return changes
        versions = {name: old[name].version if name in old else 0 for name in changes}
        commit = _Commit(group, snapshot.version, state, changes, versions)
        removed = [name for name in changes if name in old and old[name].kind == "vector"]
        added = {n: items.get_vectors(put) for n, put in changes.items() if put}
        if added and not state and not first_items:
            commit.index_changes |= vector_index.encode_state(None)
        if state or commit.index_changes:
            yield from commit.update_index(slots, removed, added)
        if added:
            commit.update_tags(marker, first_tags, is_empty=not first_items)
        try:
            has_kept_index = yield from commit.apply()
        except ConflictError:
            yield from backoff.wait()
            continue
        # The items are stored, and all calls are correct without the following steps.
        with suppress(TiermemError):
            if added and first_items and not marker:
                yield from _reset_tags(group)
            is_complete = not first_items or vector_index.get_build_cursor(state) is None
            if any(added.values()) and not (is_complete and has_kept_index):
                yield from build_vector_index(group)
            if not added and all(stored.name in changes for stored in first_items):
                yield from _delete_if_empty(group)
        return changes


def build_vector_index(group: GroupBase) -> Operation[None]:
    """Add the rows of items from before the index. Concurrent calls share the work."""
    backoff = Backoff(group)
    while True:
        snapshot = yield from _group.read(
            group, [_STATE_SELECTION], ranges=[_SLOTS_SELECTION], touch=False
        )
        state = snapshot.objects.get(vector_index.STATE_NAME)
        if (cursor := vector_index.get_build_cursor(state)) is None or not snapshot.version:
            return
        if not state:
            # From this commit on, every put adds its own rows, so the scan cannot miss an item.
            puts = vector_index.encode_state("")
            with suppress(ConflictError):
                yield from _group.commit(group, puts, if_object_versions=dict.fromkeys(puts, 0))
            yield from backoff.wait()
            continue
        selection = RangeRead(items.NAME_PREFIX, start=cursor, limit=items.PAGE_LENGTH)
        (page,) = (yield from _group.read(group, ranges=[selection], touch=False)).ranges
        objects = [stored for stored in page.objects if stored.kind == "vector"]
        commit = _Commit(group, snapshot.version, state, {}, {s.name: s.version for s in objects})
        commit.index_changes |= vector_index.encode_state(
            page.next_cursor and page.objects[-1].name
        )
        added = {s.name: items.StoredItem.decode(group.name, s).vectors for s in objects}
        # An item that was put since the start of the build has its rows already.
        yield from commit.update_index(snapshot.ranges[0].objects, list(added), added)
        try:
            yield from commit.apply()
        except ConflictError:
            yield from backoff.wait()


class _Commit:
    """One attempt to change items that had `versions` at `group_version`."""

    def __init__(
        self,
        group: GroupBase,
        group_version: int,
        index_state: Object | None,
        changes: Changes,
        versions: dict[str, int],
    ) -> None:
        self._group, self._group_version = group, group_version
        self.changes = dict(changes)
        self.index_changes: dict[str, Put | None] = {}
        self._index_versions: dict[str, int] = {}
        self.versions = versions
        self.versions[vector_index.STATE_NAME] = index_state.version if index_state else 0

    def update_index(
        self, slots: list[Object], removed_names: list[str], added: Mapping[str, Iterable[bytes]]
    ) -> Operation[None]:
        descriptions = slots
        if removed_names:
            # A merge moves rows from slots to pages, so both must be from one version.
            ranges = [select_prefix(vector_index.PREFIX, metadata_only=True)]
            _, (descriptions,) = yield from read_ranges(self._group, ranges, touch=False)
        update = vector_index.IndexUpdate(descriptions, removed_names, added)
        sources: Mapping[str, Object] = {}
        if update.source_names:
            sources = (yield from _group.read(self._group, update.source_names)).objects
        changes = update.plan_changes(sources.values())
        self.index_changes |= changes
        self._index_versions |= update.list_conditions([*update.source_names, *changes])

    def update_tags(self, marker: Object | None, first_tags: list[Object], is_empty: bool) -> None:
        """Add an expiry tag, unless the earliest existing one in `first_tags` covers the puts."""
        new_tags = _select_expiry_tags(put.metadata or {} for put in self.changes.values() if put)
        if new_tags and first_tags and first_tags[0].name <= new_tags[0]:
            self.versions[first_tags[0].name], new_tags = first_tags[0].version, []
        if is_empty and not marker:
            new_tags.append(tags.MARKER)
        self.changes |= tags.encode_tags(new_tags)

    def apply(self) -> Operation[bool]:
        """Commit, and return `False` if that has deleted the index instead of updating it.

        The index is deleted if its operations do not fit beside those of the items, or if a quota
        admits only a commit that puts nothing. A put of a vector then builds a new index.
        """
        changes, versions = self.changes | self.index_changes, self.versions | self._index_versions
        if not self.changes or len(changes) + len(versions) <= MAX_COUNT:
            try:
                yield from self._send(changes, versions, [])
                return True
            except (QuotaExceededError, TierFullError):
                if not self.changes or any(self.changes.values()):
                    raise
        yield from self._send(self.changes, self.versions, [NameRange(vector_index.PREFIX)])
        return False

    def _send(
        self, changes: Changes, versions: dict[str, int], delete_ranges: list[NameRange]
    ) -> Operation[None]:
        # Only a step of `build_vector_index` can have too many conditions.
        has_space = len(changes) + len(delete_ranges) + len(versions) <= MAX_COUNT
        yield from _group.commit(
            self._group,
            {name: put for name, put in changes.items() if put},
            deletes=[name for name, put in changes.items() if not put],
            delete_ranges=delete_ranges,
            if_object_versions=versions if has_space else None,
            if_version=None if has_space else self._group_version,
        )


def refresh_items(namespace: Namespace, group_name: str, objects: list[Object]) -> Operation[bool]:
    """Restart the TTLs of the items `objects`, and return `False` if one has expired instead.

    A conflicting write may have sampled its time long before that read. Such an item is refreshed
    again. Each write with a later time ends the retries, so busy writers cannot prolong them.
    """
    group, start_time, are_live = namespace.get_group(group_name), math.inf, True
    while objects:
        batches, changed_names = split_list(objects, ITEMS_PER_COMMIT), []
        while batches:
            now = yield from namespace.sample_time_bounds(group_name)
            start_time = min(start_time, now.latest)
            candidates = batches.pop()
            batch = [s for s in candidates if expiry.get_expiry_time(s) > now.earliest]
            are_live &= len(batch) == len(candidates)
            if not batch:
                continue
            puts, versions = expiry.restart_ttls(batch, now), {s.name: s.version for s in batch}
            try:
                yield from _group.commit(group, puts, if_object_versions=versions)
            except ConflictError:
                if len(batch) > 1:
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
    if is_unmarked and not deleted_count:
        yield from tags.backfill_tags(group, _reset_tags)
    else:
        idle_seconds = (yield from _group.stat(group)).idle_time.total_seconds()
        group = preserve_age(group, idle_time=idle_seconds)
        checked_versions = yield from _correct_provisional_items(namespace, group, objects)
        yield from _reset_tags(group, checked_versions)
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
        if expiry.exceeds_ttl(description, now):
            versions = {description.name: description.version}
            stored = (yield from _group.read(group, versions)).objects.get(description.name)
            if stored and stored.version == description.version:
                puts = expiry.restart_ttls([stored], now)
                with suppress(ConflictError, QuotaExceededError, TierFullError):
                    yield from _group.commit(group, puts, if_object_versions=versions)
    return {(s.name, s.version) for s in descriptions if not expiry.exceeds_ttl(s, now)}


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
            else s.metadata
            for s in objects
        ]
        puts = tags.encode_tags([tags.MARKER, *_select_expiry_tags(item_times)])
        deletes = [stored.name for stored in old_tags[:ITEMS_PER_COMMIT] if stored.name not in puts]
        if version:
            yield from _group.commit(group, puts, deletes=deletes, if_version=version)


def _delete_if_empty(group: GroupBase) -> Operation[None]:
    selection = RangeRead(items.NAME_PREFIX, limit=1, metadata_only=True)
    snapshot = yield from _group.read(group, ranges=[selection], touch=False)
    if (
        snapshot.version
        and not snapshot.ranges[0].objects
        and not (yield from has_overrides(group))
    ):
        with suppress(ConflictError):
            yield from _group.commit(group, delete_group=True, if_version=snapshot.version)
