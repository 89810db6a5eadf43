"""Copies threads, and deletes checkpoints with the objects that only they refer to.

Work that exceeds one commit is ordered so that the invariants of `_layout` hold after each commit.
"""

from __future__ import annotations

import bisect
import itertools
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import replace
from typing import TypeAlias

from .. import _group
from .._adapter import MAX_COUNT, Backoff, read_ranges, select_prefix
from .._errors import ConflictError, QuotaExceededError, TierFullError
from .._group import GroupBase
from .._operation import Operation
from .._types import Object, Put
from . import _layout as layout
from . import _order as order
from . import _tags as tags
from . import _transcripts as transcripts
from ._layout import Channel, Record, Slice, Write
from ._lists import append_slice
from ._log import Log

_Change: TypeAlias = tuple[str, Put | None]
"""An object name and its new value, or `None` to delete it."""
_Selector: TypeAlias = Callable[[Sequence[Record]], Iterable[Record]]


def copy_thread(source: GroupBase, target: GroupBase) -> Operation[None]:
    """Add one version of `source` to `target`."""
    kinds = [layout.RECORDS, layout.WRITES, layout.VALUES, layout.LOGS]
    ranges = list(map(select_prefix, [*kinds, layout.POINTERS, layout.TRANSCRIPTS]))
    _, (objects, writes, values, chunks, markers, entries) = yield from read_ranges(source, ranges)
    if entries:
        _, (existing,) = yield from read_ranges(target, ranges[-1:])
        existing_data = {stored.name: stored.data for stored in existing}
        if any(existing_data.get(stored.name, stored.data) != stored.data for stored in entries):
            raise ConflictError(
                f"{source!r} and {target!r} have different entries in the same transcript"
            )
    records = order.sort_records(list(map(Record.decode, objects)), markers)
    changes: list[_Change] = [(stored.name, Put(stored.data)) for stored in values + entries]
    # Both threads may append to a log, so the copy needs its own.
    writes_by_record = layout.decode_writes(writes)
    mover = _LogMover(chunks, records, writes_by_record.values(), moves_all=True)
    changes += mover.puts.items()
    changes += tags.encode_tags(tags.format_run_tags(r.run_digest for r in records)).items()
    if records:
        changes += (yield from tags.plan_thread_marker(target)).items()
    for name, rows in writes_by_record.items():
        changes += layout.encode_writes(name, list(map(mover.move_write, rows))).items()
    changes += [(record.name, mover.move_record(record).encode()) for record in records]
    changes += _encode_pointers(records)
    if any(stored.name == layout.SKEW_MARKER for stored in markers):
        changes.append((layout.SKEW_MARKER, layout.encode_marker({})))
    yield from _commit_changes(target, changes, None)


def delete_runs(group: GroupBase, run_digests: Collection[str]) -> Operation[None]:
    """Delete the checkpoints of the runs. A thread without one is not touched."""
    selection = select_prefix(layout.RECORDS, metadata_only=True)
    _, (objects,) = yield from read_ranges(group, [selection], touch=False)
    if any(stored.metadata.get(layout.RUN_KEY) in run_digests for stored in objects):
        yield from retain_records(
            group, lambda records: [r for r in records if r.run_digest not in run_digests]
        )


def retain_records(group: GroupBase, select_records: _Selector) -> Operation[None]:
    """Delete all but the selected checkpoints and the ancestors that their delta channels need.

    Raises:
        ConflictError: Other commits to the thread preceded every attempt.
    """
    kinds = [layout.RECORDS, layout.LOGS, layout.TRANSCRIPTS, layout.WRITES]
    ranges = list(map(select_prefix, kinds))
    ranges += [select_prefix(k, metadata_only=True) for k in (layout.VALUES, layout.POINTERS)]
    backoff = Backoff(group)
    while True:
        version, (stored, chunks, entries, writes, values, markers) = yield from read_ranges(
            group, ranges, touch=False
        )
        records = order.sort_records(list(map(Record.decode, stored)), markers)
        retained_names = _add_delta_ancestors(records, select_records(records))
        retained = [record for record in records if record.name in retained_names]
        changes = _plan_deletion(records, retained_names, chunks, writes, values)
        changes += transcripts.plan_deletion(retained, entries)
        if not changes:
            return
        # A rewritten record has a new version, with which `_order` compares that of its pointer.
        pointers = dict.fromkeys(s.name for s in markers if s.name != layout.SKEW_MARKER)
        changes += (pointers | dict(_encode_pointers(retained))).items()
        obsolete_runs = {r.run_digest for r in records} - {r.run_digest for r in retained}
        changes += dict.fromkeys(tags.format_run_tags(obsolete_runs)).items()
        changes.insert(0, (layout.PRUNE_MARKER, layout.encode_marker({})))
        try:
            return (yield from _commit_deletion(group, changes, version))
        except ConflictError:
            yield from backoff.wait()


def _commit_deletion(group: GroupBase, changes: Sequence[_Change], version: int) -> Operation[None]:
    """Leave out the markers if they are refused, since only a commit without puts frees a quota."""
    try:
        yield from _commit_changes(group, changes, version)
    except (QuotaExceededError, TierFullError):
        if any(put and put.data for _, put in changes):
            raise
        yield from _commit_changes(group, [change for change in changes if not change[1]], version)


def _encode_pointers(records: Sequence[Record]) -> list[_Change]:
    latest = order.select_latest(records)
    return [change for record in latest for change in order.encode_pointer(record).items()]


def _add_delta_ancestors(records: Sequence[Record], selected: Iterable[Record]) -> set[str]:
    """Return the names of `selected` and of their ancestors back to each last snapshot."""
    records_by_name = {record.name: record for record in records}
    delta_channels = {(r.checkpoint_ns, channel) for r in records for channel in r.delta_steps}
    names, visited = set(), set()
    for start in selected:
        names.add(start.name)
        for channel in start.channels:
            record = start
            while (start.checkpoint_ns, channel) in delta_channels and not record.has_value(
                channel
            ):
                parent = records_by_name.get(record.get_parent_name() or "")
                if parent is None or (record.name, channel) in visited:
                    break
                visited.add((record.name, channel))
                names.add(parent.name)
                record = parent
    return names


def _plan_deletion(
    records: Sequence[Record],
    retained_names: Collection[str],
    chunks: Sequence[Object],
    writes: Sequence[Object],
    values: Sequence[Object],
) -> list[_Change]:
    objects_by_record: dict[str, list[Object]] = {}
    for stored in writes:
        objects_by_record.setdefault(layout.parse_record_name(stored.name), []).append(stored)
    # Descendants go first. Writes without a record stay, because their record may be in flight.
    changes: list[_Change] = []
    for record in reversed(records):
        if record.name not in retained_names:
            changes += [(stored.name, None) for stored in objects_by_record.pop(record.name, [])]
            changes.append((record.name, None))
    retained = [record for record in records if record.name in retained_names]
    writes_by_record = layout.decode_writes(itertools.chain(*objects_by_record.values()))
    mover = _LogMover(chunks, retained, writes_by_record.values(), moves_all=False)
    changes += mover.puts.items()
    for name, rows in writes_by_record.items():
        if (moved_rows := list(map(mover.move_write, rows))) != rows:
            changes += _rewrite_writes(objects_by_record[name], moved_rows)
    for record in retained:
        if (moved := mover.move_record(record)) != record:
            changes.append((record.name, moved.encode()))
    changes += [(name, None) for name in mover.obsolete_names]
    used_values = {c.value_name for record in retained for c in record.channels.values()}
    return changes + [(stored.name, None) for stored in values if stored.name not in used_values]


def _rewrite_writes(objects: Iterable[Object], writes: Iterable[Write]) -> Iterable[_Change]:
    """Put `writes` into each object that has their index, since the new versions are all equal."""
    writes_by_key = {(write.task_id, write.write_index): write for write in writes}
    for stored in objects:
        old_writes = map(Write.decode, layout.decode_fields(stored))
        rows = [writes_by_key[old.task_id, old.write_index].encode() for old in old_writes]
        yield stored.name, Put(layout.encode_fields(rows))


class _LogMover:
    """Moves the items that `records` and `writes` use to new logs, if their log has others.

    Attributes:
        puts: The objects of the new logs.
        obsolete_names: The objects that nothing refers to after the move.
    """

    def __init__(
        self,
        objects: Iterable[Object],
        records: Iterable[Record],
        writes: Iterable[list[Write]],
        *,
        moves_all: bool,
    ) -> None:
        channels = [channel for record in records for channel in record.channels.values()]
        channels += [write.value for rows in writes for write in rows]
        used_indexes = _collect_used_indexes(channels)
        objects_by_log: dict[str, list[Object]] = {log_id: [] for log_id in used_indexes}
        for stored in objects:
            objects_by_log.setdefault(layout.parse_log_id(stored.name), []).append(stored)
        self.puts: dict[str, Put] = {}
        self.obsolete_names: list[str] = []
        self._new_ids: dict[str, str] = {}
        self._used_indexes = used_indexes
        for log_id, log_objects in objects_by_log.items():
            items = Log(log_id).add_objects(log_objects).items
            indexes = used_indexes.get(log_id, [])
            if moves_all or len(indexes) < len(items) or (log_objects and not indexes):
                new_log = Log().append_chunk([items[index] for index in indexes], self.puts)
                self._new_ids[log_id] = new_log.log_id
                self.obsolete_names += [stored.name for stored in log_objects]

    def move_record(self, record: Record) -> Record:
        channels = {name: self._move_channel(channel) for name, channel in record.channels.items()}
        return replace(record, channels=channels)

    def move_write(self, write: Write) -> Write:
        return write._replace(value=self._move_channel(write.value))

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


def _collect_used_indexes(channels: Sequence[Channel]) -> dict[str, list[int]]:
    """Return the sorted indexes of the used items for each log of `channels`."""
    used: dict[str, list[int]] = {key: [] for channel in channels for key in channel.list_log_ids()}
    for log_id, start, end in sorted({part for c in channels for part in c.list_slices()}):
        indexes = used[log_id]
        indexes += range(max(start, indexes[-1] + 1 if indexes else 0), end)
    return used


def _commit_changes(
    group: GroupBase, changes: Sequence[_Change], version: int | None
) -> Operation[None]:
    """Apply `changes` in order. With `version`, any other commit in between is a conflict."""
    batch_length = MAX_COUNT - 1
    for start in range(0, len(changes), batch_length):
        batch = changes[start : start + batch_length]
        puts = {name: put for name, put in batch if put}
        deletes = [name for name, put in batch if not put]
        result = yield from _group.commit(group, puts, deletes=deletes, if_version=version)
        version = None if version is None else result.version
