"""Copies threads, and deletes checkpoints with the objects that only they refer to.

Work that exceeds one commit is ordered so that the invariants of `_layout` hold after each commit.
"""

from __future__ import annotations

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import replace
from typing import TypeAlias

from .. import _group
from .._adapter import MAX_COUNT, Backoff, read_ranges, select_prefix
from .._errors import ConflictError
from .._group import GroupBase
from .._operation import Operation
from .._types import Object, Put
from . import _layout as layout
from . import _order as order
from . import _transcripts as transcripts
from ._layout import Channel, Record
from ._lists import Log, merge_indexes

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
    for record_name, record_writes in layout.decode_writes(writes).items():
        changes += layout.encode_writes(record_name, record_writes).items()
    # Both threads may append to a log, so the copy needs its own.
    changes += _move_logs(records, _decode_logs(chunks)) + _encode_pointers(records)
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
    ranges = list(map(select_prefix, [layout.RECORDS, layout.LOGS, layout.TRANSCRIPTS]))
    for kind in (layout.WRITES, layout.VALUES, layout.POINTERS):
        ranges.append(select_prefix(kind, metadata_only=True))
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
        changes.insert(0, (layout.PRUNE_MARKER, layout.encode_marker({})))
        try:
            return (yield from _commit_changes(group, changes, version))
        except ConflictError:
            yield from backoff.wait()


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
    writes_by_record: dict[str, list[str]] = {}
    for stored in writes:
        writes_by_record.setdefault(layout.parse_record_name(stored.name), []).append(stored.name)
    # Descendants go first. Writes without a record stay, because their record may be in flight.
    changes: list[_Change] = [
        (name, None)
        for record in reversed(records)
        if record.name not in retained_names
        for name in [*writes_by_record.get(record.name, []), record.name]
    ]
    retained = [record for record in records if record.name in retained_names]
    used_indexes = _collect_used_indexes(retained)
    sparse_logs = {
        log_id: log
        for log_id, log in _decode_logs(chunks).items()
        if len(used_indexes.get(log_id, ())) < len(log.items)
    }
    affected = [r for r in retained if any(c.log_id in sparse_logs for c in r.channels.values())]
    changes += _move_logs(affected, sparse_logs)
    changes += [(c.name, None) for c in chunks if layout.parse_log_id(c.name) in sparse_logs]
    used_values = {c.value_name for record in retained for c in record.channels.values()}
    return changes + [(stored.name, None) for stored in values if stored.name not in used_values]


def _decode_logs(chunks: Iterable[Object]) -> dict[str, Log]:
    chunks_by_log: dict[str, list[Object]] = {}
    for chunk in chunks:
        chunks_by_log.setdefault(layout.parse_log_id(chunk.name), []).append(chunk)
    return {log_id: Log(log_id).add_chunks(parts) for log_id, parts in chunks_by_log.items()}


def _collect_used_indexes(records: Iterable[Record]) -> dict[str, set[int]]:
    used_indexes: dict[str, set[int]] = {}
    for record in records:
        for channel in record.channels.values():
            if channel.log_id:
                used_indexes.setdefault(channel.log_id, set()).update(channel.list_indexes())
    return used_indexes


def _move_logs(records: Sequence[Record], logs: Mapping[str, Log]) -> list[_Change]:
    """Write the items of `logs` that `records` use to new logs, and then the updated `records`."""
    changes: list[_Change] = []
    moves: dict[str | None, tuple[str, dict[int, int]]] = {}
    for log_id, indexes in _collect_used_indexes(records).items():
        if log_id in logs:
            new_id = layout.create_random_id()
            new_indexes = {old: new for new, old in enumerate(sorted(indexes))}
            moves[log_id] = new_id, new_indexes
            data = layout.encode_fields([logs[log_id].items[index] for index in new_indexes])
            changes.append((layout.format_chunk_name(new_id, 0), Put(data)))

    def move_channel(channel: Channel) -> Channel:
        if channel.log_id not in moves:
            return channel
        new_id, new_indexes = moves[channel.log_id]
        runs = merge_indexes([new_indexes[index] for index in channel.list_indexes()])
        return channel._replace(log_id=new_id, runs=runs)

    for record in records:
        channels = {name: move_channel(channel) for name, channel in record.channels.items()}
        changes.append((record.name, replace(record, channels=channels).encode()))
    return changes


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
