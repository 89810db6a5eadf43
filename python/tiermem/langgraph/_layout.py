"""The objects of one thread, which is one group.

    c/SCOPE/CHECKPOINT_ID               the record of a checkpoint
    w/SCOPE/CHECKPOINT_ID NUL TASK/N    pending writes of one task; see `_pending_writes`
    v/SCOPE/CHANNEL/CHECKPOINT_ID/ID    a channel value that is too large for the record
    l/LOG_ID/INDEX                      a chunk: the items from INDEX that one commit added
    l/LOG_ID/+INDEX                     a page: the items of many chunks; see `_log`
    t/SCOPE/TRANSCRIPT/SEQ              a part of a transcript; see `_transcripts`
    h/SCOPE/                            the pointer to the latest checkpoint; see `_order`
    h/subgraph                          a copy of the pointer that a subgraph has moved last
    h/fence                             the incarnation and the copy state; see `_fence`
    h/skew                              in format 2: an ID precedes that of its parent
    d/NAME                              NAME is deleted, and kept only for the objects that need it
    import                              the state of a migration; see `migration._threads`

SCOPE, CHANNEL and TASK are digests of the checkpoint namespace, the channel name and the task ID.
Invariants:
- Everything that a stored record refers to exists. A commit that is conditional on the version of
  a record may therefore refer to the same objects.
- A value or an item of a log never changes, and a log is only ever deleted as a whole.
"""

from __future__ import annotations

import hashlib
import re
import secrets
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple, TypeAlias

import ormsgpack

from .._adapter import add_format_version, check_format_version, strip_format_version
from .._errors import InvalidArgumentError
from .._own_objects import ForeignObjectError
from .._types import TAG_PREFIX, Object, Put

RECORDS, WRITES, VALUES, LOGS = "c/", "w/", "v/", "l/"
TRANSCRIPTS, POINTERS, HIDDEN = "t/", "h/", "d/"
FENCE, SUBGRAPH_RANK, SKEW_MARKER = "h/fence", "h/subgraph", "h/skew"
IMPORT_MARKER = "import"
RUN_KEY = "run"
"""The metadata key of a record or of pending writes that holds the digest of the run ID."""
EPOCH_KEY = "epoch"

FORMAT_VERSION = 3
_UNCHANGED_FORMAT_VERSION = 2
"""The version of the objects that format 3 did not change."""
_FORMAT_KEY = "format"
_SCOPE_PREFIX = r"(d/)?[cw]/([0-9a-f]{24})?/|[vt]/([0-9a-f]{24})?/([0-9a-f]{24})?/"
_LOG_PREFIX = r"l/[\w-]{16}/"
_RESERVED_PREFIX = re.compile(f"{_SCOPE_PREFIX}|{_LOG_PREFIX}")
_OWN_NAME = re.compile(
    rf"{_SCOPE_PREFIX}|{_LOG_PREFIX}\+?\d{{10}}\Z|h/(([0-9a-f]{{24}})?/|fence|subgraph|skew)\Z"
)
_OWN_MARKER_NAME = re.compile(rf"{IMPORT_MARKER}|{re.escape(TAG_PREFIX)}(run/[0-9a-f]{{24}})?")

Serialized: TypeAlias = tuple[str, bytes]
"""The result of `SerializerProtocol.dumps_typed`."""


def encode_fields(fields: object, version: int = _UNCHANGED_FORMAT_VERSION) -> bytes:
    return add_format_version(ormsgpack.packb(fields), version)


def decode_fields(stored: Object) -> Any:
    return ormsgpack.unpackb(strip_format_version(stored, FORMAT_VERSION))


def encode_marker(fields: Mapping[str, str], version: int = _UNCHANGED_FORMAT_VERSION) -> Put:
    """Return an object without data. It lives in the index, so no read of it waits for a tier."""
    return Put(b"", metadata={_FORMAT_KEY: str(version), **fields})


def is_marker(stored: Object) -> bool:
    """Return whether `stored` comes from `encode_marker` of any release."""
    return not stored.size and stored.metadata.get(_FORMAT_KEY, "").isdecimal()


def decode_marker(stored: Object) -> Mapping[str, str]:
    if not is_marker(stored):
        raise ForeignObjectError.create(stored)
    check_format_version(stored, int(stored.metadata[_FORMAT_KEY]), FORMAT_VERSION)
    return stored.metadata


def is_own_object(stored: Object) -> bool:
    """Return whether `stored` is part of a thread of any format."""
    if _OWN_NAME.match(stored.name):
        return stored.kind != "trace"
    return is_marker(stored) and _OWN_MARKER_NAME.fullmatch(stored.name) is not None


def find_reserved_prefix(name: str) -> str | None:
    """Return the prefix of the scope or the log to which `name` belongs."""
    return match.group() if (match := _RESERVED_PREFIX.match(name)) else None


def select_own_objects(pages: Iterable[Iterable[Object]]) -> list[list[Object]]:
    return [list(filter(is_own_object, page)) for page in pages]


def compute_digest(text: str) -> str:
    return hashlib.blake2b(text.encode(), digest_size=12).hexdigest() if text else ""


def compute_run_digest(metadata: Mapping[str, Any]) -> str:
    return compute_digest(str(metadata.get("run_id") or ""))


def create_random_id() -> str:
    return secrets.token_urlsafe(12)


def format_prefix(kind: str, checkpoint_ns: str) -> str:
    return f"{kind}{compute_digest(checkpoint_ns)}/"


def format_record_name(checkpoint_ns: str, checkpoint_id: str) -> str:
    if "\0" in checkpoint_id:
        raise InvalidArgumentError(f"checkpoint_id is {checkpoint_id!r}, which contains NUL")
    return format_prefix(RECORDS, checkpoint_ns) + checkpoint_id


def parse_checkpoint_id(record_name: str) -> str:
    return record_name.split("/", 2)[2]


def format_writes_prefix(record_name: str) -> str:
    return f"{WRITES}{record_name.removeprefix(RECORDS)}\0"


def parse_record_name(writes_name: str) -> str:
    """Return the name of the record to which the object `writes_name` belongs."""
    return RECORDS + writes_name.removeprefix(WRITES).partition("\0")[0]


def format_values_prefix(checkpoint_ns: str, channel: str) -> str:
    return f"{format_prefix(VALUES, checkpoint_ns)}{compute_digest(channel)}/"


def format_log_prefix(log_id: str) -> str:
    return f"{LOGS}{log_id}/"


def format_chunk_name(log_id: str, first_index: int) -> str:
    return f"{format_log_prefix(log_id)}{first_index:010}"


def format_page_name(log_id: str, first_index: int) -> str:
    """Return a name that precedes those of all chunks of the log."""
    return f"{format_log_prefix(log_id)}+{first_index:010}"


def parse_log_position(name: str) -> tuple[bool, int]:
    """Return whether `name` is that of a page, and the index of its first item."""
    position = name.rpartition("/")[2]
    return position.startswith("+"), int(position)


def parse_log_id(chunk_name: str) -> str:
    return chunk_name.split("/")[1]


class Rank(NamedTuple):
    """The position of a checkpoint in its thread; see `_order`."""

    epoch: int
    checkpoint_id: str

    @classmethod
    def decode(cls, record: Object) -> Rank:
        return cls(int(record.metadata.get(EPOCH_KEY, 0)), parse_checkpoint_id(record.name))

    def create_successor(self, checkpoint_id: str) -> Rank:
        """Return the least rank of `checkpoint_id` that is not below this one."""
        return Rank(self.epoch + (checkpoint_id < self.checkpoint_id), checkpoint_id)


class TranscriptPosition(NamedTuple):
    """The entries of a transcript up to `head`.

    Attributes:
        is_chunk_end: A chunk ends at `head`, so a later entry exists only if a chunk starts there.
    """

    transcript_id: str
    head: int
    is_chunk_end: bool


class Slice(NamedTuple):
    """The items of the log `log_id` from the index `start` to before `end`."""

    log_id: str
    start: int
    end: int

    def get_indexes(self) -> range:
        return range(self.start, self.end)


class Channel(NamedTuple):
    """The version of a channel and at most one location of its value.

    Attributes:
        log_id: The log to which the next value of the channel appends.
        runs: The start and end index of each slice of the value. A third number is an index into
            `borrowed_log_ids`; without it, the slice is of `log_id`.
        paged_counts: For each log of `list_log_ids`, a lower bound of its items in pages.
    """

    version: str | int | float
    inline: Serialized | None = None
    value_name: str | None = None
    log_id: str | None = None
    runs: Sequence[Sequence[int]] = ()
    transcript: TranscriptPosition | None = None
    paged_counts: Sequence[int] = ()
    borrowed_log_ids: Sequence[str] = ()

    @classmethod
    def decode(cls, fields: list[Any]) -> Channel:
        channel = cls(*fields)
        if channel.transcript:
            return channel._replace(transcript=TranscriptPosition(*channel.transcript))
        return channel

    def encode(self) -> list[Any]:
        """Return the fields without the unused ones at the end."""
        fields = [list(field) if isinstance(field, tuple) else field for field in self]
        while len(fields) > 1 and not fields[-1]:
            fields.pop()
        return fields

    def has_value(self) -> bool:
        return bool(self.inline or self.value_name or self.log_id or self.transcript)

    def list_log_ids(self) -> list[str]:
        return [self.log_id, *self.borrowed_log_ids] if self.log_id else []

    def list_slices(self) -> list[Slice]:
        return [
            Slice(self.borrowed_log_ids[run[2]] if run[2:] else self.log_id or "", run[0], run[1])
            for run in self.runs
        ]

    def replace_slices(self, paged_counts: Mapping[str, int], slices: Iterable[Slice]) -> Channel:
        """Set the location of the value. The first log of `paged_counts` becomes `log_id`."""
        log_id, *borrowed_log_ids = paged_counts
        return Channel(
            self.version,
            log_id=log_id,
            runs=[
                [start, end] if key == log_id else [start, end, borrowed_log_ids.index(key)]
                for key, start, end in slices
            ],
            paged_counts=list(paged_counts.values()) if any(paged_counts.values()) else (),
            borrowed_log_ids=borrowed_log_ids,
        )


@dataclass(frozen=True, slots=True)
class Record:
    """A checkpoint without its large values.

    Attributes:
        body: The checkpoint without `id`, `channel_values` and `channel_versions`.
        delta_steps: For each delta channel, the count of supersteps since its snapshot.
        object_version: The version of the stored object; 0 before the commit.
    """

    name: str
    checkpoint_ns: str
    parent_id: str | None
    body: Serialized
    metadata: Serialized
    delta_steps: dict[str, int]
    channels: dict[str, Channel]
    run_digest: str
    object_version: int = 0
    epoch: int = 0
    format_version: int = FORMAT_VERSION

    @classmethod
    def decode(cls, stored: Object) -> Record:
        checkpoint_ns, parent_id, body, metadata, delta_steps, channels = decode_fields(stored)
        return cls(
            stored.name,
            checkpoint_ns,
            parent_id,
            tuple(body),
            tuple(metadata),
            delta_steps,
            {name: Channel.decode(fields) for name, fields in channels.items()},
            stored.metadata.get(RUN_KEY, ""),
            stored.version,
            Rank.decode(stored).epoch,
            max(stored.data[0], _UNCHANGED_FORMAT_VERSION),
        )

    def encode(self) -> Put:
        channels = {name: channel.encode() for name, channel in self.channels.items()}
        fields = [self.checkpoint_ns, self.parent_id, self.body, self.metadata, self.delta_steps]
        metadata = {RUN_KEY: self.run_digest, EPOCH_KEY: str(self.epoch or "")}
        return Put(
            encode_fields([*fields, channels], self.format_version),
            metadata={key: value for key, value in metadata.items() if value},
        )

    def get_rank(self) -> Rank:
        return Rank(self.epoch, parse_checkpoint_id(self.name))

    def get_parent_name(self) -> str | None:
        return format_record_name(self.checkpoint_ns, self.parent_id) if self.parent_id else None

    def collect_log_ids(self) -> set[str]:
        return {log_id for channel in self.channels.values() for log_id in channel.list_log_ids()}

    def has_value(self, channel: str) -> bool:
        return channel in self.channels and self.channels[channel].has_value()

    def needs_history(self, delta_channel: str) -> bool:
        return delta_channel in self.channels and not self.has_value(delta_channel)


class Write(NamedTuple):
    """A pending write. A negative `write_index` marks a special one, such as an interrupt."""

    task_path: str
    task_id: str
    write_index: int
    channel: str
    value: Channel

    @classmethod
    def decode(cls, fields: list[Any]) -> Write:
        task_path, task_id, write_index, channel, inline, *location = fields
        value = Channel.decode(location[0]) if location else Channel(0, inline)
        return cls(task_path, task_id, write_index, channel, value)

    def encode(self) -> list[Any]:
        location = [self.value.inline] if self.value.inline else [None, self.value.encode()]
        return [*self[:-1], *location]

    def get_key(self) -> tuple[str, int]:
        return self.task_id, self.write_index
