"""Remembers the stored data that a run in progress depends on, but that its checkpoints lack.

A checkpoint holds neither the history of a delta channel nor the entries of a transcript. If a
prune or the deletion of another run removes its parent, the run stores them again from here.
"""

from __future__ import annotations

import threading
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Any, NamedTuple, TypeAlias

from langgraph.checkpoint.base import writes_sort_key

from .._types import Put
from . import _layout as layout
from ._layout import Channel, Record, Serialized, Slice, Write
from ._log import Log
from ._pending_writes import add_writes, format_task_prefix

Value: TypeAlias = Serialized | list[Serialized]
"""A whole value, or its items."""

TranscriptRow: TypeAlias = tuple[str, Serialized]
"""The message ID and the value of an entry."""


class History(NamedTuple):
    """The last stored value of a channel, and the writes since then in replay order."""

    seed: Value | None = None
    writes: Sequence[tuple[Write, Value]] = ()


def resolve_value(
    channel: Channel, logs: Mapping[str, Log], values: Mapping[str, Serialized]
) -> Value:
    if channel.log_id:
        slices = channel.list_slices()
        return [item for log_id, start, end in slices for item in logs[log_id].items[start:end]]
    type_name, data = channel.inline or values[channel.value_name or ""]
    return type_name, data


class Lineage:
    """The data of one run in one checkpoint namespace.

    Attributes:
        stored_names: The records that the run has read or stored.
        replayed_channels: The channels whose history the run has read.
        transcripts: All entries of each transcript, by stored ID.
        transcript_aliases: The stored ID of each transcript that was restored under another.
        prefetched: The results of the reads that follow the first `get_tuple`, by their arguments.
    """

    def __init__(self) -> None:
        self.stored_names: set[str] = set()
        self.replayed_channels: set[str] = set()
        self.transcripts: dict[str, list[TranscriptRow]] = {}
        self.transcript_aliases: dict[str, str] = {}
        self.prefetched: dict[tuple[object, ...], Any] = {}
        # By record name and channel. `None` is unknown, and a channel without a version is absent.
        self._histories: dict[str, dict[str, History | None]] = {}
        self._writes: dict[str, dict[tuple[str, int], tuple[Write, Value]]] = {}
        self._early_writes: dict[str, dict[tuple[str, int], tuple[Write, Value]]] = {}
        self._superseded_names: set[str] = set()
        self._lock = threading.Lock()

    def add_record(
        self, record: Record, logs: Mapping[str, Log], values: Mapping[str, Serialized]
    ) -> None:
        """Add a checkpoint that the run has read."""
        with self._lock:
            self.stored_names.add(record.name)
            self._histories.setdefault(record.name, _collect_seeds(record, logs, values))

    def add_histories(self, record_name: str, histories: Mapping[str, History | None]) -> None:
        with self._lock:
            self.replayed_channels = self.replayed_channels | set(histories)
            known = self._histories.get(record_name, {})
            known |= {name: known[name] or histories[name] for name in histories if name in known}

    def add_writes(
        self, record_name: str, writes: Iterable[Write], logs: Mapping[str, Log]
    ) -> None:
        with self._lock:
            if record_name not in self._superseded_names:
                known = self._writes.setdefault(record_name, {})
                for write in writes:
                    known.setdefault(write.get_key(), (write, resolve_value(write.value, logs, {})))

    def add_early_writes(
        self, record_name: str, writes: Iterable[Write], logs: Mapping[str, Log]
    ) -> list[tuple[Write, Value]]:
        """Keep stored `writes` until their record is stored, and return them with their values."""
        entries = [(write, resolve_value(write.value, logs, {})) for write in writes]
        with self._lock:
            if record_name not in self.stored_names:
                known = self._early_writes.setdefault(record_name, {})
                known |= {entry[0].get_key(): entry for entry in entries}
        return entries

    def list_early_writes(self, record_name: str) -> list[tuple[Write, Value]]:
        with self._lock:
            return list(self._early_writes.get(record_name, {}).values())

    def add_stored_name(self, record_name: str) -> None:
        with self._lock:
            self.stored_names.add(record_name)
            self._early_writes.pop(record_name, None)

    def replace_parent(
        self,
        parent_name: str | None,
        record: Record | None,
        logs: Mapping[str, Log],
        values: Mapping[str, Serialized],
    ) -> None:
        """Replace a checkpoint by the child that the run has stored, if that has delta channels."""
        with self._lock:
            if record:
                histories = _collect_seeds(record, logs, values)
                for name in record.delta_steps.keys() | self.replayed_channels:
                    if name in histories and histories[name] is None:
                        history = self._inherit_history(parent_name, name)
                        if history and record.has_value(name):
                            # The value is unchanged, so `values` lacks it.
                            history = History(history.seed)
                        histories[name] = history
                self._histories[record.name] = histories
            if parent_name:
                self._superseded_names.add(parent_name)
                self._histories.pop(parent_name, None)
                self._writes.pop(parent_name, None)

    def _inherit_history(self, parent_name: str | None, channel: str) -> History | None:
        if parent_name is None:
            return History()
        history = self._histories.get(parent_name, {channel: None}).get(channel, History())
        if history is None:
            return None
        writes = [w for w in self._writes.get(parent_name, {}).values() if w[0].channel == channel]
        writes.sort(key=lambda entry: writes_sort_key(*entry[0][:3]))
        return History(history.seed, [*history.writes, *writes])

    def get_histories(self, parent_name: str, channels: Collection[str]) -> dict[str, History]:
        """Return the known histories of `channels` for a child of `parent_name`."""
        with self._lock:
            return {c: h for c in channels if (h := self._inherit_history(parent_name, c))}


def _collect_seeds(
    record: Record, logs: Mapping[str, Log], values: Mapping[str, Serialized]
) -> dict[str, History | None]:
    return {
        name: History(resolve_value(channel, logs, values))
        if channel.inline or channel.log_id or channel.value_name in values
        else None
        for name, channel in record.channels.items()
    }


class ValueEncoder:
    """Encodes values so that they depend on no stored object. Their items share one new log."""

    def __init__(self) -> None:
        self._log = Log()
        self._items: list[Serialized] = []

    def encode_value(self, value: Value) -> Channel:
        if not isinstance(value, list):
            return Channel(0, inline=value)
        part = Slice(self._log.log_id, len(self._items), len(self._items) + len(value))
        self._items += value
        return Channel(0).replace_slices({part.log_id: 0}, [part])

    def encode_log(self) -> dict[str, Put]:
        puts: dict[str, Put] = {}
        self._log.append_chunk(self._items, puts)
        return puts


def encode_ancestor(
    checkpoint_ns: str, checkpoint_id: str, histories: Mapping[str, History]
) -> dict[str, Put]:
    """Return the objects of a hidden checkpoint whose children inherit `histories`."""
    encoder = ValueEncoder()
    name, no_data = layout.format_record_name(checkpoint_ns, checkpoint_id), ("", b"")
    seeds = {c: encoder.encode_value(h.seed) for c, h in histories.items() if h.seed}
    entries = [entry for history in histories.values() for entry in history.writes]
    writes = [
        Write(f"{index:010}", write.task_id, index, write.channel, encoder.encode_value(value))
        for index, (write, value) in enumerate(entries)
    ]
    batch = add_writes(format_task_prefix(name, ""), [], "", writes)
    puts = {
        name: Record(name, checkpoint_ns, None, no_data, no_data, {}, seeds, "").encode(),
        layout.HIDDEN + name: layout.encode_marker({}, layout.FORMAT_VERSION),
        batch.name: batch.encode(),
    }
    return puts | encoder.encode_log()
