"""Rewrites whole threads, mainly to delete checkpoints with the objects that only they refer to.

Work that exceeds one commit is ordered so that the invariants of `_layout` hold after each commit.
"""

from __future__ import annotations

import bisect
from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import Literal, TypeAlias

from langgraph.checkpoint.serde.base import SerializerProtocol

from .. import _group
from .._adapter import MAX_COUNT, Backoff, read_ranges, select_prefix
from .._errors import (
    ConflictError,
    InvalidArgumentError,
    QuotaExceededError,
    TierFullError,
    TiermemError,
)
from .._group import GroupBase
from .._operation import Operation
from .._own_objects import EMPTY_RANGE, commit_deletion, read_inventory
from .._types import TAG_PREFIX, NameRange, Object, Put
from . import _layout as layout
from . import _order as order
from . import _pending_writes as pending_writes
from . import _retention as retention
from . import _tags as tags
from . import _transcripts as transcripts
from ._fence import Fence
from ._layout import Channel, Record, Slice
from ._lists import append_slice
from ._log import Log
from ._pending_writes import WriteBatch

Change: TypeAlias = tuple[str, Put | None]
"""An object name and its new value, or `None` to delete it."""

UnattributedWrites: TypeAlias = Literal["raise", "keep", "delete"]
"""What a deletion of runs does with the writes without a run ID that those runs may have stored."""


@dataclass
class StoredThread:
    """One version of a thread. Its records and the batches of each task are oldest first."""

    fence: Fence
    records: list[Record]
    batches: list[WriteBatch]
    hidden_names: set[str]
    values: list[Object]
    chunks: list[Object]
    entries: list[Object]
    markers: list[Object]
    run_tags: set[str]

    def list_visible_records(self) -> list[Record]:
        return [record for record in self.records if record.name not in self.hidden_names]


def read_thread(group: GroupBase, *, is_source: bool) -> Operation[StoredThread]:
    """Read a thread. Only for the source of a copy, read the data of its values and touch it."""
    kinds = [layout.RECORDS, layout.WRITES, layout.LOGS, layout.TRANSCRIPTS]
    ranges = list(map(select_prefix, [*kinds, layout.POINTERS, layout.HIDDEN, tags.RUN_PREFIX]))
    ranges.append(select_prefix(layout.VALUES, metadata_only=not is_source))
    version, pages = yield from read_ranges(group, ranges, touch=is_source)
    records, writes, chunks, entries, markers, hidden, run_tags, values = layout.select_own_objects(
        pages
    )
    return StoredThread(
        Fence.decode(version, markers, has_records=bool(records)),
        order.sort_records(list(map(Record.decode, records)), markers),
        pending_writes.decode_batches(writes),
        {stored.name.removeprefix(layout.HIDDEN) for stored in hidden},
        values,
        chunks,
        entries,
        markers,
        {stored.name for stored in run_tags},
    )


def collect_run_tags(records: Iterable[Record], batches: Iterable[WriteBatch]) -> set[str]:
    return tags.format_run_tags({r.run_digest for r in records} | {b.run_digest for b in batches})


def collect_channels(records: Iterable[Record], batches: Iterable[WriteBatch]) -> list[Channel]:
    channels = [channel for record in records for channel in record.channels.values()]
    return channels + [write.value for batch in batches for write in batch.writes]


def collect_value_names(records: Iterable[Record]) -> set[str | None]:
    return {channel.value_name for record in records for channel in record.channels.values()}


def encode_hidden_markers(names: Iterable[str]) -> list[Change]:
    marker = layout.encode_marker({}, layout.FORMAT_VERSION)
    return [(layout.HIDDEN + name, marker) for name in names]


def set_latest_record(group: GroupBase, checkpoint_ns: str, checkpoint_id: str) -> Operation[None]:
    """Store the pointer that a thread of format 1 or 2 lacks."""
    name, backoff = layout.format_record_name(checkpoint_ns, checkpoint_id), Backoff(group)
    while True:
        thread = yield from read_thread(group, is_source=False)
        records = [r for r in thread.list_visible_records() if r.checkpoint_ns == checkpoint_ns]
        ids = order.list_latest_candidates(records, thread.markers).get(checkpoint_ns, [])
        if checkpoint_id not in ids:
            raise InvalidArgumentError(
                f"checkpoint_id is {checkpoint_id!r}, but the latest checkpoint of thread "
                f"{group.name!r} is one of {ids}"
            )
        puts = order.encode_pointers(sorted(records, key=lambda record: record.name == name))
        with suppress(ConflictError):
            if len(ids) > 1:
                yield from _group.commit(group, puts, if_version=thread.fence.group_version)
            return
        yield from backoff.wait()


def delete_thread(group: GroupBase) -> Operation[None]:
    """Delete all objects of the thread in one commit."""
    backoff, has_conflicted = Backoff(group), False
    while True:
        with suppress(ConflictError):
            fence_version = (yield from _stop_writers(group)) if has_conflicted else None
            inventory = yield from read_inventory(group)
            # This refuses a thread of another program or of a later format.
            Fence.decode(inventory.version, inventory.objects, has_records=False)
            ranges = _select_thread_ranges(inventory.objects) if has_conflicted else []
            if fence_version is None or not 0 < len(ranges) < MAX_COUNT:
                return (yield from commit_deletion(group, inventory, layout.is_own_object))
            # Unlike the group version, this condition holds while other programs write.
            conditions = {layout.FENCE: fence_version}
            yield from _group.commit(group, delete_ranges=ranges, if_object_versions=conditions)
            return (yield from _delete_remaining_markers(group))
        has_conflicted = True
        yield from backoff.wait()


def _stop_writers(group: GroupBase) -> Operation[int | None]:
    """Return a version of the fence that each later write to the thread changes.

    The result is `None` if the cluster has no space for a new fence.
    """
    snapshot = yield from _group.read(group, [layout.FENCE], touch=False)
    fence = Fence.decode(snapshot.version, snapshot.objects.values(), has_records=False)
    if not fence.object_version:
        return 0
    puts, conditions = fence.create_deletion_fence().encode(), {layout.FENCE: fence.object_version}
    with suppress(QuotaExceededError, TierFullError):
        return (yield from _group.commit(group, puts, if_object_versions=conditions)).version
    return None


def _select_thread_ranges(objects: Sequence[Object]) -> list[NameRange]:
    """Cover the own `objects` with ranges of reserved names, unless one covers a foreign object."""
    own_names = [stored.name for stored in objects if layout.is_own_object(stored)]
    prefixes = set(map(layout.find_reserved_prefix, own_names)) - {None}
    foreign_names = [stored.name for stored in objects if not layout.is_own_object(stored)]
    if not prefixes.isdisjoint(map(layout.find_reserved_prefix, foreign_names)):
        return []
    names = [name for name in own_names if not layout.find_reserved_prefix(name)]
    ranges = [NameRange(start=name, end=f"{name}\0") for name in names]
    return [*ranges, *map(NameRange, filter(None, prefixes))] or [EMPTY_RANGE]


def _delete_remaining_markers(group: GroupBase) -> Operation[None]:
    """Delete late tags and an empty group, unless a new thread has started."""
    with suppress(TiermemError):
        inventory = yield from read_inventory(group)
        if all(stored.name != layout.FENCE for stored in inventory.objects):
            yield from commit_deletion(group, inventory, layout.is_own_object)


def delete_runs(
    group: GroupBase,
    serde: SerializerProtocol,
    run_digests: Collection[str],
    unattributed_writes: UnattributedWrites,
) -> Operation[bool]:
    """Delete the checkpoints and the writes of the runs. A thread without any is not touched.

    Returns:
        Whether `group` has a thread of this saver.
    """
    prefixes = layout.RECORDS, layout.WRITES, TAG_PREFIX, layout.FENCE
    ranges = [select_prefix(prefix, metadata_only=True) for prefix in prefixes]
    _, pages = yield from read_ranges(group, ranges, touch=False)
    records, writes, stored_tags, fences = layout.select_own_objects(pages)
    if not all(map(layout.is_marker, fences)):
        return False
    tag_names = {stored.name for stored in stored_tags}
    # An interrupted deletion may have left only values. It deletes the tags last, and it has added
    # a fence to a thread without tags.
    if (
        any(stored.metadata.get(layout.RUN_KEY) in run_digests for stored in records + writes)
        or tag_names & tags.format_run_tags(run_digests)
        or (fences and tags.MARKER not in tag_names)
    ):
        yield from _delete_checkpoints(group, serde, run_digests, unattributed_writes)
    return bool(records or writes or fences)


def prune_thread(group: GroupBase, serde: SerializerProtocol) -> Operation[None]:
    """Delete all but the latest checkpoints and the ancestors that their delta channels need."""
    return _delete_checkpoints(group, serde, None, "keep")


def _delete_checkpoints(
    group: GroupBase,
    serde: SerializerProtocol,
    run_digests: Collection[str] | None,
    unattributed_writes: UnattributedWrites,
) -> Operation[None]:
    """Delete the runs `run_digests`, or prune the thread if that is `None`.

    Raises:
        ConflictError: Other commits to the thread preceded every attempt, or the result depends
            on a run ID or an order that was never recorded.
    """
    backoff = Backoff(group)
    while True:
        thread = yield from read_thread(group, is_source=False)
        dependencies = retention.collect_dependencies(serde, thread.records, thread.batches)
        retained = retention.select_retained(
            thread.records, thread.batches, thread.hidden_names, run_digests, dependencies
        )
        visible = [r for r in retained.records if r.name not in retained.hidden_names]
        candidates = thread.list_visible_records() if run_digests is None else visible
        order.check_latest(group.name, candidates, thread.markers)
        batch_names = retention.find_unattributed_batches(
            serde, thread.records, thread.batches, retained, run_digests or ()
        )
        if batch_names and unattributed_writes == "raise":
            raise _create_attribution_error(group, batch_names)
        if batch_names and unattributed_writes == "delete":
            # The markers outlast an interruption that follows the deletion of the runs' records.
            with suppress(ConflictError):
                markers = encode_hidden_markers(batch_names)
                yield from commit_changes(group, markers, thread.fence.group_version)
            yield from backoff.wait()
            continue
        changes = encode_hidden_markers(retained.hidden_names - thread.hidden_names)
        changes += _plan_deletion(thread, retained)
        changes += transcripts.plan_deletion(retained.records, thread.entries)
        changes += [(layout.HIDDEN + n, None) for n in thread.hidden_names - retained.hidden_names]
        obsolete_tags = thread.run_tags - collect_run_tags(*retained[:2])
        if not changes and not obsolete_tags:
            return
        pointers = dict.fromkeys(s.name for s in thread.markers if s.name.endswith("/"))
        changes += (pointers | order.encode_pointers(visible)).items()
        changes += dict.fromkeys(obsolete_tags).items()
        fence = thread.fence.create_successor(copy_source=thread.fence.copy_source)
        changes[:0] = fence.encode().items()
        # Without a tag or a fence, `delete_runs` would not resume after an interruption.
        is_resumable = run_digests is None or thread.run_tags or thread.fence.object_version
        commit = _commit_deletion if is_resumable or len(changes) < MAX_COUNT else commit_changes
        try:
            yield from commit(group, changes, thread.fence.group_version)
            return
        except ConflictError:
            yield from backoff.wait()


def _create_attribution_error(group: GroupBase, batch_names: Iterable[str]) -> ConflictError:
    ids = {layout.parse_checkpoint_id(layout.parse_record_name(name)) for name in batch_names}
    return ConflictError(
        f"the runs continued the checkpoints {sorted(ids)} of thread {group.name!r}, whose pending "
        "writes have no run ID; pass unattributed_writes='delete' or 'keep'"
    )


def _commit_deletion(group: GroupBase, changes: Sequence[Change], version: int) -> Operation[None]:
    """Store the markers last if they are refused, since only a commit without puts frees a quota.

    Reads are correct without the fence and the pointers, but not without a hidden marker.
    """
    try:
        yield from commit_changes(group, changes, version)
    except (QuotaExceededError, TierFullError):
        if any(put and put.data for _, put in changes):
            raise
        markers = [change for change in changes if change[1]]
        deletions = [change for change in changes if not change[1]]
        version = yield from commit_changes(group, deletions, version)
        if any(name.startswith(layout.HIDDEN) for name, _ in markers):
            yield from commit_changes(group, markers, version)


def _plan_deletion(thread: StoredThread, retained: retention.Retained) -> list[Change]:
    retained_names = {r.name for r in retained.records} | {b.name for b in retained.batches}
    deleted_batches = pending_writes.group_by_record(
        batch for batch in reversed(thread.batches) if batch.name not in retained_names
    )
    # Descendants go first, and so do the later batches of a task.
    changes: list[Change] = []
    for record in reversed(thread.records):
        changes += [(batch.name, None) for batch in deleted_batches.pop(record.name, [])]
        if record.name not in retained_names:
            changes.append((record.name, None))
    changes += [(batch.name, None) for batches in deleted_batches.values() for batch in batches]
    mover = LogMover(thread.chunks, retained.records, retained.batches, moves_all=False)
    changes += mover.puts.items()
    for batches in pending_writes.group_by_record(retained.batches).values():
        resolved = pending_writes.resolve_unnumbered(batches)
        if (moved_batches := list(map(mover.move_batch, resolved))) != resolved:
            changes += [(batch.name, batch.encode()) for batch in moved_batches]
    for record in retained.records:
        if (moved := mover.move_record(record)) != record:
            changes.append((record.name, moved.encode()))
    changes += [(name, None) for name in mover.obsolete_names]
    used_values = collect_value_names(retained.records)
    return changes + [(s.name, None) for s in thread.values if s.name not in used_values]


class LogMover:
    """Moves the items that `records` and `batches` use to new logs, if their log has others.

    Attributes:
        puts: The objects of the new logs.
        obsolete_names: The objects that nothing refers to after the move.
    """

    def __init__(
        self,
        objects: Iterable[Object],
        records: Iterable[Record],
        batches: Iterable[WriteBatch],
        *,
        moves_all: bool,
    ) -> None:
        used_indexes = _collect_used_indexes(collect_channels(records, batches))
        objects_by_log: dict[str, list[Object]] = {log_id: [] for log_id in used_indexes}
        objects_by_log |= _group_by_log(objects)
        self.puts: dict[str, Put] = {}
        self.obsolete_names: list[str] = []
        self._new_ids: dict[str, str] = {}
        self._used_indexes = used_indexes
        for log_id, log_objects in objects_by_log.items():
            items = Log(log_id).add_objects(log_objects).items
            indexes = used_indexes.get(log_id, [])
            if indexes and indexes[-1] >= len(items):
                raise TiermemError(f"the log {log_id!r} lacks the item {len(items)}")
            if moves_all or len(indexes) < len(items) or (log_objects and not indexes):
                new_log = Log().append_chunk([items[index] for index in indexes], self.puts)
                self._new_ids[log_id] = new_log.log_id
                self.obsolete_names += [stored.name for stored in log_objects]

    def move_record(self, record: Record) -> Record:
        channels = {name: self._move_channel(channel) for name, channel in record.channels.items()}
        return replace(record, channels=channels)

    def move_batch(self, batch: WriteBatch) -> WriteBatch:
        writes = [write._replace(value=self._move_channel(write.value)) for write in batch.writes]
        return batch._replace(writes=writes)

    def _move_channel(self, channel: Channel) -> Channel:
        log_ids = channel.list_log_ids()
        if self._new_ids.keys().isdisjoint(log_ids):
            return channel
        slices: list[Slice] = []
        for part in channel.list_slices():
            if new_id := self._new_ids.get(part.log_id):
                start = bisect.bisect_left(self._used_indexes[part.log_id], part.start)
                part = Slice(new_id, start, start + part.end - part.start)
            append_slice(slices, part)
        old_counts = dict(zip(log_ids, channel.paged_counts, strict=False))
        new_ids = [self._new_ids.get(log_id, log_id) for log_id in log_ids]
        return channel.replace_slices({key: old_counts.get(key, 0) for key in new_ids}, slices)


def _group_by_log(objects: Iterable[Object]) -> dict[str, list[Object]]:
    objects_by_log: dict[str, list[Object]] = {}
    for stored in objects:
        objects_by_log.setdefault(layout.parse_log_id(stored.name), []).append(stored)
    return objects_by_log


def _collect_used_indexes(channels: Sequence[Channel]) -> dict[str, list[int]]:
    """Return the sorted indexes of the used items for each log of `channels`."""
    used: dict[str, list[int]] = {key: [] for channel in channels for key in channel.list_log_ids()}
    for log_id, start, end in sorted({part for c in channels for part in c.list_slices()}):
        indexes = used[log_id]
        indexes += range(max(start, indexes[-1] + 1 if indexes else 0), end)
    return used


def get_batch_length() -> int:
    """Return the number of changes in one commit. It may also have a range deletion."""
    return MAX_COUNT - 1


def commit_changes(
    group: GroupBase,
    changes: Sequence[Change],
    version: int,
    deleted_ranges: Sequence[NameRange] = (),
) -> Operation[int]:
    """Apply `changes` in order, and return the new version. Any other commit is a conflict.

    The first commit also deletes `deleted_ranges`, for which `changes` must leave room.
    """
    batch_length = get_batch_length()
    for start in range(0, len(changes), batch_length):
        batch = changes[start : start + batch_length]
        result = yield from _group.commit(
            group,
            {name: put for name, put in batch if put},
            deletes=[name for name, put in batch if not put],
            delete_ranges=() if start else deleted_ranges,
            if_version=version,
        )
        version = result.version
    return version
