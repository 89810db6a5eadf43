"""Stores the append-only transcripts of LangGraph's `TranscriptChannel`.

The object with the sequence number 0 holds the parent transcript and the fork point, if any. Each
other object is a chunk: the entries that one checkpoint added, named by the first sequence number.
"""

from __future__ import annotations

import uuid
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace
from typing import Any, NamedTuple

from langgraph.checkpoint.base import ChannelVersions, TranscriptConflictError
from langgraph.checkpoint.serde.base import SerializerProtocol
from langgraph.checkpoint.serde.types import (
    _Transcript,
    _TranscriptEntry,
    _TranscriptRef,
    _TranscriptWrite,
)

from .. import _group
from .._adapter import read_ranges, select_prefix
from .._errors import InvalidArgumentError
from .._group import GroupBase
from .._operation import Operation
from .._types import Object, Put, RangeRead
from . import _layout as layout
from ._layout import Record, TranscriptPosition
from ._lineage import Lineage, TranscriptRow
from ._values import serialize_value


class _StoredTranscript(NamedTuple):
    """The fork point and the last sequence number of a transcript."""

    parent_id: str | None
    fork_seq: int
    last_seq: int


class TranscriptChanges(NamedTuple):
    """The part of the commit of a checkpoint that concerns its transcript channels."""

    positions: dict[str, TranscriptPosition]
    puts: dict[str, Put]
    conditions: dict[str, int]


def _format_prefix(checkpoint_ns: str, transcript_id: str) -> str:
    scope = layout.format_prefix(layout.TRANSCRIPTS, checkpoint_ns)
    return f"{scope}{layout.compute_digest(transcript_id)}/"


def _format_name(checkpoint_ns: str, transcript_id: str, seq: int) -> str:
    return f"{_format_prefix(checkpoint_ns, transcript_id)}{seq:010}"


def _parse_name(name: str) -> tuple[str, int]:
    prefix, _, seq = name.rpartition("/")
    return f"{prefix}/", int(seq)


def _require(write: _TranscriptWrite, is_valid: bool, rule: str) -> None:
    if not is_valid:
        raise InvalidArgumentError(
            f"transcript {write.transcript_id!r} with base {write.base} and head {write.head} "
            f"violates the rule that {rule}"
        )


def read_transcript(
    group: GroupBase,
    serde: SerializerProtocol,
    checkpoint_ns: str,
    ref: _TranscriptRef,
    lineage: Lineage | None,
) -> Operation[_Transcript]:
    """Read the entries up to `ref.head`, with one call for each transcript that has some."""
    rows: list[TranscriptRow] = []
    transcript_id, head, has_later_entries = ref.transcript_id, ref.head, False
    while True:
        prefix = _format_prefix(checkpoint_ns, transcript_id)
        _, (objects,) = yield from read_ranges(group, [select_prefix(prefix)])
        own_rows = []
        for seq, message_id, value in _decode_chunks(objects[1:]):
            if seq <= head:
                own_rows.append((message_id, value))
            elif transcript_id == ref.transcript_id:
                has_later_entries = True
        rows[:0] = own_rows
        transcript_id, fork_seq = layout.decode_fields(objects[0]) if objects else ("", 0)
        if not (head := min(head, fork_seq)):
            break
    if len(rows) != ref.head:
        raise InvalidArgumentError(
            f"transcript {ref.transcript_id!r} has {len(rows)} entries, but head is {ref.head}"
        )
    if lineage:
        lineage.transcripts.setdefault(ref.transcript_id, rows)
    entries = [
        _TranscriptEntry(seq, message_id, serde.loads_typed(value))
        for seq, (message_id, value) in enumerate(rows, 1)
    ]
    return _Transcript(ref.transcript_id, entries, has_later_entries)


def _decode_chunks(chunks: Iterable[Object]) -> Iterable[tuple[int, str, layout.Serialized]]:
    for chunk in chunks:
        _, first_seq = _parse_name(chunk.name)
        for seq, (message_id, value) in enumerate(layout.decode_fields(chunk), first_seq):
            yield seq, message_id, tuple(value)


class TranscriptWriter:
    """Validates and encodes the transcript channels of the checkpoint `record_name`."""

    def __init__(
        self,
        group: GroupBase,
        serde: SerializerProtocol,
        checkpoint_ns: str,
        record_name: str,
        values: Mapping[str, Any],
        new_versions: ChannelVersions,
        lineage: Lineage | None,
    ) -> None:
        self._lineage = lineage or Lineage()
        self._group, self._serde, self._new_versions = group, serde, new_versions
        self._checkpoint_ns, self._record_name = checkpoint_ns, record_name
        self._writes: dict[str, _TranscriptWrite] = {}
        # By channel: the transcript ID that LangGraph uses, and the serialized entries.
        self._requested_ids: dict[str, str] = {}
        self._new_rows: dict[str, list[TranscriptRow]] = {}
        self._all_rows: dict[str, list[TranscriptRow]] = {}
        self._positions: dict[str, TranscriptPosition] = {}
        for channel, value in values.items():
            if isinstance(value, _TranscriptRef):
                value = _TranscriptWrite(value.transcript_id, value.head, value.head)
            if isinstance(value, _TranscriptWrite):
                self._check_form(channel, value)
                self._add_channel(channel, value)

    def _add_channel(self, channel: str, write: _TranscriptWrite) -> None:
        aliases, parent_id = self._lineage.transcript_aliases, write.parent_transcript_id
        self._requested_ids[channel] = write.transcript_id
        write = self._writes[channel] = write._replace(
            transcript_id=aliases.get(write.transcript_id, write.transcript_id),
            parent_transcript_id=parent_id and aliases.get(parent_id, parent_id),
        )
        rows = [(e.message_id, serialize_value(self._serde, e.value)) for e in write.entries]
        self._new_rows[channel] = rows
        known = self._lineage.transcripts
        base_rows = known.get(write.transcript_id) or known.get(
            write.parent_transcript_id or "", []
        )
        if len(base_rows) >= write.base:
            self._all_rows[channel] = base_rows[: write.base] + rows

    def update_lineage(self) -> None:
        """Record the last result of `plan_changes` after its commit."""
        for channel, rows in self._all_rows.items():
            stored_id, write = self._positions[channel].transcript_id, self._writes[channel]
            for replaced_id in (write.transcript_id, write.parent_transcript_id or ""):
                self._lineage.transcripts.pop(replaced_id, None)
            self._lineage.transcripts[stored_id] = rows
            self._lineage.transcript_aliases[self._requested_ids[channel]] = stored_id

    def _check_form(self, channel: str, write: _TranscriptWrite) -> None:
        other_ids = self._requested_ids.values()
        _require(write, write.transcript_id not in other_ids, "one put writes it at most once")
        has_ids = all(isinstance(e.message_id, str) and e.message_id for e in write.entries)
        _require(write, has_ids, "each entry has a non-empty message_id")
        is_dense = [entry.seq for entry in write.entries] == [
            *range(write.base + 1, write.head + 1)
        ]
        _require(write, is_dense and 0 <= write.base <= write.head, "entries fill base to head")
        is_versioned = not write.entries or channel in self._new_versions
        _require(write, is_versioned, "only a channel in new_versions has entries")
        is_paired = (write.parent_transcript_id is None) == (write.fork_seq is None)
        _require(write, is_paired, "parent_transcript_id and fork_seq are set together")

    def plan_changes(
        self, parent: Record | None, *, is_parent_pruned: bool, has_conflicted: bool
    ) -> Operation[TranscriptChanges | None]:
        """Return the changes, or `None` if the checkpoint is already stored.

        A write that continues the position of `parent` needs no read until its commit conflicts.
        """
        changes = TranscriptChanges({}, {}, {})
        self._positions = changes.positions
        if not self._writes:
            return changes
        changes.conditions[self._record_name] = 0
        channels = parent.channels.values() if parent else ()
        positions = {c.transcript.transcript_id: c.transcript for c in channels if c.transcript}
        if not has_conflicted and all(
            _continues_position(write, positions) for write in self._writes.values()
        ):
            for channel, write in self._writes.items():
                self._add_write(changes, channel, positions[write.transcript_id].is_chunk_end)
            return changes
        replayed, stored = yield from self._read_state(changes.conditions)
        if replayed:
            yield from self._check_replay(replayed)
            return None
        # The checkpoints that a prune retained decide what a run without its parent may continue.
        heads = {key: position.head for key, position in positions.items()}
        if is_parent_pruned:
            heads = {key: transcript.last_seq for key, transcript in stored.items()}
            heads |= {w.transcript_id: w.base for w in self._writes.values()}
        for channel, write in self._writes.items():
            if is_parent_pruned and write.base and channel in self._all_rows:
                self._restore_transcript(changes, channel)
                continue
            if transcript := stored.get(write.transcript_id):
                self._check_append(channel, write, transcript, heads)
            else:
                self._check_creation(channel, write, stored, heads)
                name = _format_name(self._checkpoint_ns, write.transcript_id, 0)
                fork = [write.parent_transcript_id, write.fork_seq or 0]
                changes.puts[name], changes.conditions[name] = Put(layout.encode_fields(fork)), 0
            self._add_write(changes, channel, not transcript or write.head >= transcript.last_seq)
        return changes

    def _restore_transcript(self, changes: TranscriptChanges, channel: str) -> None:
        """Store all entries under a new ID, since others may have replaced the pruned ones."""
        transcript_id, rows = str(uuid.uuid4()), self._all_rows[channel]
        changes.positions[channel] = TranscriptPosition(transcript_id, len(rows), True)
        for seq, fields in enumerate([[None, 0], rows]):
            name = _format_name(self._checkpoint_ns, transcript_id, seq)
            changes.puts[name] = Put(layout.encode_fields(fields))

    def _add_write(self, changes: TranscriptChanges, channel: str, is_chunk_end: bool) -> None:
        write = self._writes[channel]
        position = TranscriptPosition(write.transcript_id, write.head, is_chunk_end)
        changes.positions[channel] = position
        if write.entries:
            name = _format_name(self._checkpoint_ns, write.transcript_id, write.base + 1)
            rows = self._new_rows[channel]
            changes.puts[name], changes.conditions[name] = Put(layout.encode_fields(rows)), 0

    def _read_state(
        self, conditions: dict[str, int]
    ) -> Operation[tuple[Record | None, dict[str, _StoredTranscript]]]:
        """Read the record and the named transcripts, and add their last objects to `conditions`."""
        ids = [write.transcript_id for write in self._writes.values()]
        ids += filter(None, (write.parent_transcript_id for write in self._writes.values()))
        names = [_format_name(self._checkpoint_ns, key, 0) for key in ids]
        ranges = [
            RangeRead(_format_prefix(self._checkpoint_ns, key), reverse=True, limit=1)
            for key in ids
        ]
        snapshot = yield from _group.read(self._group, {self._record_name, *names}, ranges=ranges)
        transcripts = {}
        for transcript_id, name, page in zip(ids, names, snapshot.ranges, strict=True):
            if header := snapshot.objects.get(name):
                (last,) = page.objects
                conditions[last.name] = last.version
                parent_id, fork_seq = layout.decode_fields(header)
                entries = _decode_chunks([] if last.name == name else [last])
                last_seq = max((seq for seq, _, _ in entries), default=fork_seq)
                transcripts[transcript_id] = _StoredTranscript(parent_id, fork_seq, last_seq)
        record = snapshot.objects.get(self._record_name)
        return Record.decode(record) if record else None, transcripts

    def _check_replay(self, record: Record) -> Operation[None]:
        for name, write in self._writes.items():
            position = record.channels[name].transcript if name in record.channels else None
            is_equal = position is not None and position[:2] == (write.transcript_id, write.head)
            _require(write, is_equal, "a repeated put has the same pointers")
            selection = replace(
                select_prefix(_format_prefix(self._checkpoint_ns, write.transcript_id)),
                start=_format_name(self._checkpoint_ns, write.transcript_id, 1),
            )
            _, (chunks,) = yield from read_ranges(self._group, [selection])
            message_ids = {seq: message_id for seq, message_id, _ in _decode_chunks(chunks)}
            if any(message_ids.get(entry.seq) != entry.message_id for entry in write.entries):
                raise TranscriptConflictError(
                    f"a repeated put changes the entries of transcript {write.transcript_id!r}"
                )

    def _check_append(
        self,
        channel: str,
        write: _TranscriptWrite,
        stored: _StoredTranscript,
        parent_heads: Mapping[str, int],
    ) -> None:
        fork = write.parent_transcript_id, write.fork_seq
        _require(write, fork in ((None, None), stored[:2]), "its fork point never changes")
        if channel in self._new_versions:
            has_parent_head = parent_heads.get(write.transcript_id) == write.base
            _require(write, has_parent_head, "base is the head in the parent checkpoint")
        _require(write, write.base <= stored.last_seq, "the entries up to base are stored")
        if write.entries and write.base < stored.last_seq:
            raise TranscriptConflictError(
                f"transcript {write.transcript_id!r} already has the entry {write.base + 1}"
            )

    def _check_creation(
        self,
        channel: str,
        write: _TranscriptWrite,
        stored: Mapping[str, _StoredTranscript],
        parent_heads: Mapping[str, int],
    ) -> None:
        _require(write, channel in self._new_versions, "only a channel in new_versions creates it")
        _require(write, write.base == (write.fork_seq or 0), "its first base is fork_seq or 0")
        if (parent_id := write.parent_transcript_id) is not None:
            last_seq = stored[parent_id].last_seq if parent_id in stored else -1
            is_shared = write.base <= min(last_seq, parent_heads.get(parent_id, -1))
            _require(write, is_shared, "the parent checkpoint has the entries up to fork_seq")


def _continues_position(
    write: _TranscriptWrite, positions: Mapping[str, TranscriptPosition]
) -> bool:
    position = positions.get(write.transcript_id)
    if position is None or position.head != write.base or write.fork_seq is not None:
        return False
    return position.is_chunk_end or not write.entries


def plan_deletion(
    retained: Iterable[Record], objects: Sequence[Object]
) -> list[tuple[str, Put | None]]:
    """Delete or truncate the `objects` with entries that no record of `retained` can read."""
    objects_by_name = {stored.name: stored for stored in objects}
    used_heads: dict[str, int] = {}
    for record in retained:
        for position in filter(None, (channel.transcript for channel in record.channels.values())):
            transcript_id, head = position[:2]
            while transcript_id is not None:
                prefix = _format_prefix(record.checkpoint_ns, transcript_id)
                if used_heads.get(prefix, -1) >= head:
                    break
                used_heads[prefix] = head
                header = objects_by_name[_format_name(record.checkpoint_ns, transcript_id, 0)]
                transcript_id, fork_seq = layout.decode_fields(header)
                head = min(head, fork_seq)
    changes: list[tuple[str, Put | None]] = []
    for stored in reversed(objects):
        prefix, first_seq = _parse_name(stored.name)
        used_count = used_heads.get(prefix, -1) - first_seq + 1
        if used_count <= 0:
            changes.append((stored.name, None))
        elif first_seq and used_count < len(rows := layout.decode_fields(stored)):
            changes.append((stored.name, Put(layout.encode_fields(rows[:used_count]))))
    return changes
