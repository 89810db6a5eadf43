"""Turns a checkpoint or pending writes into the puts and conditions of one commit, without I/O."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import Any

from langgraph.checkpoint.base import ChannelVersions, Checkpoint, CheckpointMetadata
from langgraph.checkpoint.serde.base import SerializerProtocol

from .._adapter import MAX_COUNT
from .._types import Put
from . import _layout as layout
from ._cache import Head
from ._layout import Channel, Record, Serialized, Slice, TranscriptPosition
from ._lists import EncodedList, Source, encode_list
from ._log import Log, merge_logs
from ._trees import MIN_LIST_LENGTH, flatten_value
from ._values import serialize_value
from ._versions import strip_subclasses

_MAX_INLINE_BYTES = 256
_SEPARATE_FIELDS = ("id", "channel_values", "channel_versions")


class _Encoder:
    """Encodes values that may borrow items from the records `donors`.

    Attributes:
        conditions: The object versions under which the references of the values are valid.
        logs: The logs of the values as they are after the commit.
    """

    def __init__(self, serde: SerializerProtocol, donors: Sequence[Head]) -> None:
        self._serde, self._donors = serde, donors
        self.puts: dict[str, Put] = {}
        self.conditions: dict[str, int] = {}
        self.logs: dict[str, Log] = {}

    def _encode_new_list(self, items: list[Any]) -> EncodedList:
        sources = [
            Source(channel, donor.logs)
            for donor in self._donors
            for channel in donor.record.channels.values()
            if channel.log_id and len(items) >= MIN_LIST_LENGTH
        ]
        encoded = encode_list(self._serde, items, Log(), sources)
        for donor in self._donors:
            if not donor.logs.keys().isdisjoint(encoded.borrowed_logs):
                self.conditions |= donor.collect_conditions()
        return encoded

    def _add_list(self, version: str | int | float, encoded: EncodedList) -> Channel:
        log = encoded.own_log
        if encoded.new_items:
            first_index = len(log.items)
            self.conditions[layout.format_chunk_name(log.log_id, first_index)] = 0
            log = log.append_chunk(encoded.new_items, self.puts)
            log.fingerprints.update(enumerate(encoded.new_fingerprints, first_index))
            if len(self.puts) < MAX_COUNT // 10:
                log = log.merge_chunks(self.puts)
        logs = {log.log_id: log} | encoded.borrowed_logs
        merge_logs(self.logs, logs)
        paged_counts = {log_id: log.paged_count for log_id, log in logs.items()}
        return Channel(version).replace_slices(paged_counts, encoded.slices)


class WritesEncoder(_Encoder):
    """Encodes the pending writes of one task. They share a log, since a commit has few objects."""

    def __init__(self, serde: SerializerProtocol, donors: Sequence[Head]) -> None:
        super().__init__(serde, donors)
        self._shared_log = Log()
        self._shared_items: list[Serialized] = []

    def finish_shared_log(self) -> None:
        """Complete `puts` and `logs` after the last value."""
        log = self._shared_log.append_chunk(self._shared_items, self.puts)
        self.logs[log.log_id] = log

    def _add_to_shared_log(self, encoded: EncodedList) -> Channel:
        log_id, offset = self._shared_log.log_id, len(self._shared_items)
        self._shared_items += encoded.new_items
        merge_logs(self.logs, encoded.borrowed_logs)
        slices = [
            part
            if part.log_id in encoded.borrowed_logs
            else Slice(log_id, part.start + offset, part.end + offset)
            for part in encoded.slices
        ]
        paged_counts = {key: log.paged_count for key, log in encoded.borrowed_logs.items()}
        return Channel(0).replace_slices({log_id: 0} | paged_counts, slices)

    def encode_growing_list(self, value: Any, previous: Source | None) -> Channel:
        """Encode a value that continues `previous`, and that a later write may continue."""
        items = flatten_value(value)
        if not items or len(items) < MIN_LIST_LENGTH:
            return self.encode_value(value)
        log = previous.logs[previous.channel.log_id or ""] if previous else Log()
        return self._add_list(
            0, encode_list(self._serde, items, log, [previous] if previous else [])
        )

    def encode_value(self, value: Any) -> Channel:
        items = flatten_value(value) if any(donor.logs for donor in self._donors) else None
        if items and len(items) >= MIN_LIST_LENGTH:
            encoded = self._encode_new_list(items)
            if encoded.borrowed_logs:
                return self._add_to_shared_log(encoded)
        return Channel(0, inline=serialize_value(self._serde, value))


class CheckpointEncoder(_Encoder):
    """Encodes one checkpoint against `parent`. `puts` gets all objects but the record.

    Attributes:
        values: The new values that have an object of their own, by its name.
    """

    def __init__(
        self,
        serde: SerializerProtocol,
        checkpoint_ns: str,
        checkpoint: Checkpoint,
        parent: Head | None,
        donors: Sequence[Head],
        transcripts: Mapping[str, TranscriptPosition],
    ) -> None:
        super().__init__(serde, [parent, *donors] if parent else donors)
        self._checkpoint_ns, self._checkpoint = checkpoint_ns, checkpoint
        self._transcripts = transcripts
        self._parent_channels = parent.record.channels if parent else {}
        self._parent_logs = parent.logs if parent else {}
        self.values: dict[str, Serialized] = {}
        if parent:
            self.conditions |= parent.collect_conditions()
            self.conditions[layout.HIDDEN + parent.record.name] = 0

    def encode_record(
        self, parent_id: str | None, metadata: CheckpointMetadata, new_versions: ChannelVersions
    ) -> Record:
        checkpoint = self._checkpoint
        body = {key: value for key, value in checkpoint.items() if key not in _SEPARATE_FIELDS}
        if seen := checkpoint.get("versions_seen"):
            body["versions_seen"] = {node: strip_subclasses(v) for node, v in seen.items()}
        counters = metadata.get("counters_since_delta_snapshot") or {}
        return Record(
            layout.format_record_name(self._checkpoint_ns, checkpoint["id"]),
            self._checkpoint_ns,
            parent_id,
            serialize_value(self._serde, body),
            serialize_value(self._serde, metadata),
            {channel: step_count for channel, (_, step_count) in counters.items()},
            {
                name: self._encode_channel(name, version, name in new_versions)
                for name, version in strip_subclasses(checkpoint["channel_versions"]).items()
            },
            layout.compute_run_digest(metadata),
        )

    def _encode_channel(self, name: str, version: str | int | float, is_new: bool) -> Channel:
        if name in self._transcripts:
            return Channel(version, transcript=self._transcripts[name])
        previous = self._parent_channels.get(name)
        if previous and previous.version == version and not is_new:
            merge_logs(self.logs, {key: self._parent_logs[key] for key in previous.list_log_ids()})
            return previous
        if name not in self._checkpoint["channel_values"]:
            return Channel(version)
        value = self._checkpoint["channel_values"][name]
        if items := flatten_value(value):
            if not (previous and previous.log_id):
                return self._add_list(version, self._encode_new_list(items))
            log, source = self._parent_logs[previous.log_id], Source(previous, self._parent_logs)
            return self._add_list(version, encode_list(self._serde, items, log, [source]))
        serialized = serialize_value(self._serde, value)
        if len(serialized[1]) <= _MAX_INLINE_BYTES:
            return Channel(version, inline=serialized)
        prefix = layout.format_values_prefix(self._checkpoint_ns, name)
        value_name = f"{prefix}{self._checkpoint['id']}/{layout.create_random_id()}"
        self.puts[value_name] = Put(layout.encode_fields(serialized))
        self.values[value_name] = serialized
        return Channel(version, value_name=value_name)
