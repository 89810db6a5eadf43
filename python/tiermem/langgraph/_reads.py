"""Reads checkpoints and delta-channel histories.

A read that takes several calls checks in each that its record is unchanged, and otherwise restarts.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import Checkpoint, CheckpointTuple, DeltaChannelHistory, PendingWrite
from langgraph.checkpoint.serde.base import SerializerProtocol
from langgraph.checkpoint.serde.types import _TranscriptRef

from .. import _group
from .._adapter import MAX_COUNT, Backoff, read_ranges, select_prefix, split_list
from .._errors import ConflictError, TiermemError
from .._group import GroupBase
from .._operation import Operation
from .._types import Object, ObjectRead, RangePage, RangeRead, Snapshot
from . import _layout as layout
from . import _order as order
from ._cache import Head
from ._fence import Fence
from ._fingerprints import decode_items
from ._layout import Channel, Record, Serialized, Write
from ._lineage import History, Lineage, resolve_value
from ._log import Log
from ._order import ThreadState
from ._pending_writes import decode_writes
from ._trees import restore_value
from ._values import deserialize_value
from ._versions import unify_version_types

_DEFAULT_HISTORY_STEPS = 1000
_WRITE_OBJECTS_PER_STEP = 4


class RecordChangedError(Exception):
    """The record was deleted or rewritten between two calls of one read."""


def create_config(thread_id: str, checkpoint_ns: str, checkpoint_id: str) -> RunnableConfig:
    fields = {"thread_id": thread_id, "checkpoint_ns": checkpoint_ns}
    return {"configurable": {**fields, "checkpoint_id": checkpoint_id}}


def read_sorted_records(
    group: GroupBase, prefix: str, *, touch: bool, needs_latest: bool = True
) -> Operation[list[Record]]:
    """Read all records with `prefix` that are not hidden, from the oldest to the latest."""
    ranges = [
        select_prefix(p, metadata_only=True) for p in (layout.POINTERS, layout.HIDDEN + prefix)
    ]
    version, pages = yield from read_ranges(group, [*ranges, select_prefix(prefix)], touch=touch)
    markers, hidden, objects = layout.select_own_objects(pages)
    fence = Fence.decode(version, markers, has_records=bool(objects))
    hidden_names = {stored.name.removeprefix(layout.HIDDEN) for stored in hidden}
    records = order.sort_records(list(map(Record.decode, objects)), markers)
    visible = [record for record in records if record.name not in hidden_names]
    if needs_latest:
        fence.check_complete(group.name)
        order.check_latest(group.name, visible, markers)
    return visible


@dataclass
class Reader:
    """Reads from one thread, and keeps the immutable logs and values that it has fetched.

    Attributes:
        cached: Its logs are used if its conditions hold, which an import or a restore can end.
        lineage: Receives what a run reads.
    """

    group: GroupBase
    serde: SerializerProtocol
    logs: dict[str, Log] = field(default_factory=dict)
    values: dict[str, Serialized] = field(default_factory=dict)
    touch: bool = True
    cached: Head | None = None
    lineage: Lineage | None = None
    _incomplete_version: int | None = None

    def read_checkpoint(
        self, checkpoint_ns: str, checkpoint_id: str | None
    ) -> Operation[tuple[ThreadState, tuple[Head, CheckpointTuple] | None]]:
        """Read one checkpoint, by default the latest. A second call fetches what it refers to."""

        def select_ranges(target_id: str | None) -> list[RangeRead]:
            records, writes = _select_ancestors(checkpoint_ns, target_id, 1)
            return [records, replace(writes, limit=1, metadata_only=True)]

        backoff = Backoff(self.group)
        while True:
            record, snapshot = yield from self._read_target(
                checkpoint_ns, checkpoint_id, select_ranges
            )
            state = ThreadState.decode(checkpoint_ns, snapshot)
            if record is None:
                return state, None
            writes_prefix = layout.format_writes_prefix(record.name)
            may_have_writes = any(item.name > writes_prefix for item in snapshot.ranges[1].objects)
            try:
                checkpoint = yield from self.load_checkpoint(record, may_have_writes)
            except RecordChangedError:
                yield from backoff.wait()
                continue
            logs = {log_id: self.logs[log_id] for log_id in record.collect_log_ids()}
            return state, (Head(record, logs), checkpoint)

    def _read_target(
        self,
        checkpoint_ns: str,
        checkpoint_id: str | None,
        select_ranges: Callable[[str | None], list[RangeRead]],
    ) -> Operation[tuple[Record | None, Snapshot]]:
        """Read the ranges for one checkpoint, by default the latest. The first has its record."""

        def read_record(target_id: str | None) -> Operation[tuple[Record | None, Snapshot]]:
            objects, greatest = ThreadState.select_objects(checkpoint_ns)
            marker = layout.HIDDEN + layout.format_record_name(checkpoint_ns, target_id or "")
            conditions = self.cached.collect_conditions() if self.cached else {}
            objects += [ObjectRead(name, metadata_only=True) for name in (marker, *conditions)]
            snapshot = yield from _group.read(
                self.group, objects, ranges=[*select_ranges(target_id), *greatest], touch=self.touch
            )
            ThreadState.decode(checkpoint_ns, snapshot).fence.check_complete(self.group.name)
            self.logs = {}
            if self.cached and _has_versions(snapshot, conditions):
                self.logs |= self.cached.logs
            if marker in snapshot.objects:
                return None, snapshot
            return _decode_first_record(snapshot.ranges[0], target_id), snapshot

        record, snapshot = yield from read_record(checkpoint_id)
        latest_id = ThreadState.decode(checkpoint_ns, snapshot).latest_id
        if checkpoint_id or not record:
            return record, snapshot
        is_validated = not order.has_legacy_order(record, snapshot)
        if is_validated and record.get_rank().checkpoint_id == latest_id:
            return record, snapshot
        backoff = Backoff(self.group)
        while True:
            if is_validated:
                record, snapshot = yield from read_record(latest_id)
                if record:
                    return record, snapshot
                # A concurrent, interrupted or over-quota deletion has not moved the pointer.
                yield from backoff.wait()
            prefix = layout.format_prefix(layout.RECORDS, checkpoint_ns)
            records = yield from read_sorted_records(self.group, prefix, touch=self.touch)
            if not records:
                return None, snapshot
            latest_id, is_validated = records[-1].get_rank().checkpoint_id, True

    def load_checkpoint(self, record: Record, may_have_writes: bool) -> Operation[CheckpointTuple]:
        """Fetch the values and the pending writes of `record`. Raises `RecordChangedError`."""
        ranges = [select_prefix(layout.format_writes_prefix(record.name))] * may_have_writes
        pages = yield from self._fetch_values(record, record.channels.values(), ranges)
        writes = decode_writes(pages[0] if pages else []).get(record.name, [])
        yield from self._fetch_values(record, [write.value for write in writes], [])
        if self.lineage:
            self.lineage.add_record(record, self.logs, self.values)
            self.lineage.add_writes(record.name, writes, self.logs)
        checkpoint: Checkpoint = deserialize_value(self.serde, record.body)
        checkpoint["id"] = layout.parse_checkpoint_id(record.name)
        checkpoint["channel_versions"] = {n: c.version for n, c in record.channels.items()}
        unify_version_types(checkpoint)
        checkpoint["channel_values"] = {
            name: self._decode_value(channel)
            for name, channel in record.channels.items()
            if channel.has_value()
        }
        address = self.group.name, record.checkpoint_ns
        return CheckpointTuple(
            create_config(*address, checkpoint["id"]),
            checkpoint,
            deserialize_value(self.serde, record.metadata),
            create_config(*address, record.parent_id) if record.parent_id else None,
            [self._decode_write(write) for write in writes],
        )

    def read_history(
        self,
        checkpoint_ns: str,
        checkpoint_id: str | None,
        channels: Sequence[str],
        expected_step_count: int | None,
    ) -> Operation[Mapping[str, DeltaChannelHistory]]:
        """Read the ancestors, their writes and the newest snapshot of each channel in one call.

        More calls follow only if forks or parallel tasks make the history larger than expected.
        """
        step_count = _DEFAULT_HISTORY_STEPS if expected_step_count is None else expected_step_count

        def select_ranges(target_id: str | None) -> list[RangeRead]:
            ranges = [*_select_ancestors(checkpoint_ns, target_id, step_count + 2)]
            for channel in channels:
                prefix = layout.format_values_prefix(checkpoint_ns, channel)
                end = prefix + target_id if target_id else ""
                ranges.append(RangeRead(prefix, end=end, reverse=True, limit=1))
            return ranges

        backoff = Backoff(self.group)
        while True:
            target, snapshot = yield from self._read_target(
                checkpoint_ns, checkpoint_id, select_ranges
            )
            if target is None and checkpoint_id:
                raise ConflictError(
                    f"checkpoint {checkpoint_id!r} of thread {self.group.name!r} was deleted or "
                    f"never stored, so the history of the channels {list(channels)} is unknown"
                )
            if target is None:
                return {channel: {"writes": []} for channel in channels}
            value_pages = snapshot.ranges[2 : 2 + len(channels)]
            self._add_values(item for page in value_pages for item in page.objects)
            try:
                return (yield from self._walk_ancestors(target, channels, snapshot))
            except RecordChangedError:
                yield from backoff.wait()

    def _walk_ancestors(
        self, target: Record, channels: Sequence[str], snapshot: Snapshot
    ) -> Operation[Mapping[str, DeltaChannelHistory]]:
        seeds: dict[str, Channel] = {}
        later_writes: dict[str, list[Write]] = {name: [] for name in channels}
        unseeded = set(channels)
        records, writes = _index_ancestors(snapshot)
        record, visited = target, {target.name}
        while unseeded and (name := record.get_parent_name()) and name not in visited:
            visited.add(name)
            if name not in records:
                ranges = _select_ancestors(
                    target.checkpoint_ns, record.parent_id, _DEFAULT_HISTORY_STEPS
                )
                records, writes = _index_ancestors((yield from self._read_with(target, [], ranges)))
            if name not in records:
                # Even one checkpoint has more writes than a page, or the parent is absent.
                stored = (yield from self._read_with(target, [name], [])).objects.get(name)
                if stored is None:
                    self._check_history_start(record, unseeded)
                    break
                selection = select_prefix(layout.format_writes_prefix(name))
                (objects,) = yield from self._fetch_values(target, [], [selection])
                records, writes = {name: stored}, decode_writes(objects)
            record = Record.decode(records[name])
            for write in reversed(writes.get(name, [])):
                if write.channel in unseeded:
                    yield from self._fetch_values(record, [write.value], [])
                    later_writes[write.channel].append(write)
            for channel in [channel for channel in unseeded if record.has_value(channel)]:
                yield from self._fetch_values(record, [record.channels[channel]], [])
                seeds[channel] = record.channels[channel]
                unseeded.remove(channel)
        histories: dict[str, DeltaChannelHistory] = {}
        for channel, rows in later_writes.items():
            rows.reverse()
            histories[channel] = {"writes": list(map(self._decode_write, rows))}
            if seed := seeds.get(channel):
                histories[channel]["seed"] = self._decode_value(seed)
            if self.lineage:
                self.lineage.add_histories(
                    target.name, {channel: self._resolve_history(seed, rows)}
                )
        return histories

    def _resolve_history(self, seed: Channel | None, writes: Iterable[Write]) -> History | None:
        if seed and seed.transcript:
            return None
        entries = [(write, resolve_value(write.value, self.logs, {})) for write in writes]
        return History(resolve_value(seed, self.logs, self.values) if seed else None, entries)

    def _check_history_start(self, record: Record, channels: Iterable[str]) -> None:
        """Raise an error if `channels` depend on the absent parent of `record`.

        A thread of format 1 or 2 has continued from the shorter history, so that is its state.
        """
        missing = [
            name for name in channels if name in record.delta_steps and name in record.channels
        ]
        if missing and record.format_version == layout.FORMAT_VERSION:
            raise ConflictError(
                f"thread {self.group.name!r} lacks checkpoint {record.parent_id!r}, which has a "
                f"part of the history of the channels {sorted(missing)}"
            )

    def _add_values(self, objects: Iterable[Object]) -> None:
        self.values |= {stored.name: tuple(layout.decode_fields(stored)) for stored in objects}

    def _fetch_values(
        self, record: Record, channels: Iterable[Channel], ranges: Sequence[RangeRead]
    ) -> Operation[list[list[Object]]]:
        """Fetch what is missing of `channels`, and return all objects of each of `ranges`."""
        names: list[str] = []
        item_counts: dict[str, int] = {}
        paged_counts: dict[str, int] = {}
        for channel in channels:
            if channel.value_name and channel.value_name not in self.values:
                names.append(channel.value_name)
            for log_id in channel.list_log_ids():
                item_counts.setdefault(log_id, 0)
            paged_counts.update(zip(channel.list_log_ids(), channel.paged_counts, strict=False))
            for log_id, _, end in channel.list_slices():
                item_counts[log_id] = max(item_counts[log_id], end)
        logs = [
            self.logs.get(log_id) or Log(log_id)
            for log_id, item_count in item_counts.items()
            if log_id not in self.logs or len(self.logs[log_id].items) < item_count
        ]
        tails = [s for log in logs for s in _select_tail(log, paged_counts.get(log.log_id, 0))]
        selections = [*tails, *ranges]
        if not names and not selections:
            return []
        # The length is even, so the pages and the chunks of a log are from one version.
        batch_length = max(2, (MAX_COUNT - 1 - len(names)) // 2 * 2)
        first_batch, *batches = split_list(selections, batch_length) or [[]]
        snapshot = yield from self._read_with(record, names, first_batch)
        for batch in batches:
            snapshot.ranges += (yield from self._read_with(record, [], batch)).ranges
        for selection, page in zip(selections, snapshot.ranges, strict=True):
            while page.next_cursor:
                next_page = replace(selection, cursor=page.next_cursor)
                (later,) = (yield from self._read_with(record, [], [next_page])).ranges
                page.objects += later.objects
                page.next_cursor = later.next_cursor
        for name in names:
            if name not in snapshot.objects:
                raise TiermemError(f"{self.group!r} lacks {name!r}, a value of {record.name!r}")
        self._add_values(snapshot.objects[name] for name in names)
        for index, log in enumerate(logs):
            pages, chunks = snapshot.ranges[2 * index : 2 * index + 2]
            self.logs[log.log_id] = log.add_objects(pages.objects + chunks.objects)
            if len(self.logs[log.log_id].items) < item_counts[log.log_id]:
                if self._incomplete_version == snapshot.version:
                    raise TiermemError(
                        f"{self.group!r} lacks items of the log {log.log_id!r} for {record.name!r}"
                    )
                self._incomplete_version = snapshot.version
                # A prune has moved the items of a pending write, and left its record unchanged.
                raise RecordChangedError
        return [page.objects for page in snapshot.ranges[len(tails) :]]

    def _read_with(
        self, record: Record, names: Sequence[str], ranges: Sequence[RangeRead]
    ) -> Operation[Snapshot]:
        """Read from a version of the group that has `record`. Raises `RecordChangedError`."""
        objects = [ObjectRead(record.name, metadata_only=True), *map(ObjectRead, names)]
        snapshot = yield from _group.read(self.group, objects, ranges=ranges, touch=self.touch)
        if not _has_versions(snapshot, {record.name: record.object_version}):
            raise RecordChangedError
        return snapshot

    def _decode_value(self, channel: Channel) -> Any:
        if channel.transcript:
            return _TranscriptRef(*channel.transcript[:2])
        if channel.log_id:
            items = []
            for part in channel.list_slices():
                items += decode_items(self.serde, self.logs[part.log_id], part.get_indexes())
            return restore_value(items)
        type_name, data = channel.inline or self.values[channel.value_name or ""]
        return deserialize_value(self.serde, (type_name, data))

    def _decode_write(self, write: Write) -> PendingWrite:
        return write.task_id, write.channel, self._decode_value(write.value)


def _has_versions(snapshot: Snapshot, versions: Mapping[str, int]) -> bool:
    objects = snapshot.objects
    return all(name in objects and objects[name].version == versions[name] for name in versions)


def _select_tail(log: Log, min_paged_count: int) -> list[RangeRead]:
    """Select the pages and the chunks with the items that `log` lacks."""
    objects = select_prefix(layout.format_log_prefix(log.log_id))
    first_page = layout.format_page_name(log.log_id, log.paged_count)
    first_chunk = layout.format_chunk_name(log.log_id, max(len(log.items), min_paged_count))
    pages = replace(objects, start=first_page, end=layout.format_chunk_name(log.log_id, 0))
    return [pages, replace(objects, start=first_chunk)]


def _select_ancestors(
    checkpoint_ns: str, checkpoint_id: str | None, record_count: int
) -> tuple[RangeRead, RangeRead]:
    """Select the records and the writes from `checkpoint_id`, or from the latest, backwards."""

    def select_page(kind: str, limit: int) -> RangeRead:
        prefix = layout.format_prefix(kind, checkpoint_ns)
        end = f"{prefix}{checkpoint_id}\1" if checkpoint_id else ""
        return RangeRead(prefix, end=end, reverse=True, limit=min(limit, MAX_COUNT))

    write_count = record_count * _WRITE_OBJECTS_PER_STEP
    return select_page(layout.RECORDS, record_count), select_page(layout.WRITES, write_count)


def _decode_first_record(page: RangePage, checkpoint_id: str | None) -> Record | None:
    for stored in page.objects[:1]:
        if not checkpoint_id or layout.parse_checkpoint_id(stored.name) == checkpoint_id:
            return Record.decode(stored)
    return None


def _index_ancestors(snapshot: Snapshot) -> tuple[dict[str, Object], dict[str, list[Write]]]:
    """Index the pages of `_select_ancestors`, without records whose writes may be incomplete."""
    records, writes = snapshot.ranges[:2]
    bound = layout.parse_record_name(writes.objects[-1].name) if writes.next_cursor else ""
    complete = {stored.name: stored for stored in records.objects if stored.name > bound}
    return complete, decode_writes(writes.objects)
