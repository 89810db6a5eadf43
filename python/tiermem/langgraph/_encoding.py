"""Turns a checkpoint into the puts and the conditions of one commit, without I/O."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any

from langgraph.checkpoint.base import ChannelVersions, Checkpoint, CheckpointMetadata
from langgraph.checkpoint.serde.base import SerializerProtocol

from .._types import Put
from . import _layout as layout
from ._cache import Head
from ._layout import Channel, Record, TranscriptPosition
from ._lists import Log, encode_list, is_item_list

_MAX_INLINE_BYTES = 256
_SEPARATE_FIELDS = ("id", "channel_values", "channel_versions")


class CheckpointEncoder:
    """Encodes one checkpoint against `parent`.

    Attributes:
        conditions: The object versions under which the references of the record are valid.
        logs: The logs of the record as they are after the commit.
    """

    def __init__(
        self,
        serde: SerializerProtocol,
        checkpoint_ns: str,
        checkpoint: Checkpoint,
        parent: Head | None,
        transcripts: Mapping[str, TranscriptPosition],
    ) -> None:
        self._transcripts = transcripts
        self._serde, self._checkpoint_ns, self._checkpoint = serde, checkpoint_ns, checkpoint
        self._parent_channels = parent.record.channels if parent else {}
        self._parent_logs = parent.logs if parent else {}
        self.puts: dict[str, Put] = {}
        self.conditions = {parent.record.name: parent.record.object_version} if parent else {}
        self.logs: dict[str, Log] = {}

    def encode_record(
        self, parent_id: str | None, metadata: CheckpointMetadata, new_versions: ChannelVersions
    ) -> Record:
        checkpoint = self._checkpoint
        body = {key: value for key, value in checkpoint.items() if key not in _SEPARATE_FIELDS}
        counters = metadata.get("counters_since_delta_snapshot") or {}
        record = Record(
            layout.format_record_name(self._checkpoint_ns, checkpoint["id"]),
            self._checkpoint_ns,
            parent_id,
            self._serde.dumps_typed(body),
            self._serde.dumps_typed(metadata),
            {channel: step_count for channel, (_, step_count) in counters.items()},
            {
                name: self._encode_channel(name, version, name in new_versions)
                for name, version in checkpoint["channel_versions"].items()
            },
            layout.compute_digest(str(metadata.get("run_id") or "")),
        )
        self.puts[record.name] = record.encode()
        return record

    def _encode_channel(self, name: str, version: str | int | float, is_new: bool) -> Channel:
        if name in self._transcripts:
            return Channel(version, transcript=self._transcripts[name])
        previous = self._parent_channels.get(name)
        if previous and previous.version == version and not is_new:
            if previous.log_id:
                self.logs[previous.log_id] = self._parent_logs[previous.log_id]
            return previous
        if name not in self._checkpoint["channel_values"]:
            return Channel(version)
        value = self._checkpoint["channel_values"][name]
        if is_item_list(value):
            return self._encode_list(value, previous or Channel(version), version)
        serialized = self._serde.dumps_typed(value)
        if len(serialized[1]) <= _MAX_INLINE_BYTES:
            return Channel(version, inline=serialized)
        prefix = layout.format_values_prefix(self._checkpoint_ns, name)
        value_name = f"{prefix}{self._checkpoint['id']}/{layout.create_random_id()}"
        self.puts[value_name] = Put(layout.encode_fields(serialized))
        return Channel(version, value_name=value_name)

    def _encode_list(
        self, items: list[Any], previous: Channel, version: str | int | float
    ) -> Channel:
        old_log = self._parent_logs.get(previous.log_id or "")
        log, runs, new_items = encode_list(self._serde, items, old_log, previous.list_indexes())
        self.logs[log.log_id] = log
        if new_items:
            chunk_name = layout.format_chunk_name(log.log_id, len(log.items) - len(new_items))
            self.puts[chunk_name] = Put(layout.encode_fields(new_items))
            self.conditions[chunk_name] = 0
        return Channel(version, log_id=log.log_id, runs=runs)
