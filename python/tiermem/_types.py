"""The arguments and results of calls."""

from collections.abc import Awaitable, Iterable, Mapping
from dataclasses import KW_ONLY, dataclass, field
from datetime import datetime, timedelta
from typing import Any, Literal, Protocol, TypeAlias

Kind: TypeAlias = Literal["state", "vector", "blob", "trace"]
Tier: TypeAlias = Literal["dram", "nvme", "archive"]
Metric: TypeAlias = Literal["cosine", "dot", "l2"]
Vector: TypeAlias = Iterable[float]
BytesLike: TypeAlias = bytes | bytearray | memoryview

TAG_PREFIX = ".tiermem-tag/"
"""An object whose name starts with this prefix tags its group; see `Client.list_groups`."""

# Indexed by the numbers of the gRPC enums.
KINDS: tuple[Kind, ...] = ("state", "vector", "blob", "trace")
METRICS: tuple[Metric, ...] = ("cosine", "dot", "l2")
TIER_NAMES: tuple[Tier, ...] = ("dram", "nvme", "archive")
TIERS: tuple[Tier | None, ...] = (None, *TIER_NAMES)


class Readable(Protocol):
    """A binary file. With `AsyncClient`, `read` may be a coroutine function."""

    def read(self, size: int, /) -> bytes | Awaitable[bytes]: ...


class Writable(Protocol):
    """A binary file. With `AsyncClient`, `write` may be a coroutine function."""

    def write(self, data: bytes, /) -> object: ...


@dataclass(frozen=True, slots=True)
class Put:
    """A value to store, with its options.

    Attributes:
        data: The value, or a binary file that is streamed from its current position.
        kind: By default "state" for bytes and "blob" for a file.
        metadata: At most 4 KiB of keys and values.
        if_absent: Skip this put, without a conflict, if the object exists.
        ttl: Delete the object this long after the commit (a number is seconds). A put without a
            TTL removes an earlier one.
        embedding: The vector by which a search finds the object, or a list of such vectors.
        text: The text by which a search finds the object.
        attributes: The JSON values that the filter of a search matches.
        allow_mixed_dimensions: Accept `embedding` although others in the group have another length.
    """

    data: BytesLike | Readable = field(repr=False)
    kind: Literal["state", "vector", "blob"] | None = None
    _: KW_ONLY
    metadata: Mapping[str, str] | None = None
    if_absent: bool = False
    ttl: timedelta | float | None = None
    embedding: Vector | Iterable[Vector] | None = field(default=None, repr=False)
    text: str | None = field(default=None, repr=False)
    attributes: Mapping[str, Any] | None = field(default=None, repr=False)
    allow_mixed_dimensions: bool = False


@dataclass(frozen=True, slots=True)
class NameRange:
    """The names that have `prefix` and lie in [`start`, `end`). An empty field is no bound."""

    prefix: str = ""
    start: str = ""
    end: str = ""


@dataclass(frozen=True, slots=True)
class ObjectRead:
    """Selects `length` bytes of an object from `offset`, clamped to its size, or no data."""

    name: str
    offset: int = 0
    length: int | None = None
    metadata_only: bool = False


@dataclass(frozen=True, slots=True)
class RangeRead(NameRange):
    """Selects one page of the objects in a name range, ordered by the UTF-8 bytes of their names.

    Attributes:
        limit: The page length, from 1 to 10,000.
        cursor: `RangePage.next_cursor` of the previous page.
    """

    _: KW_ONLY
    reverse: bool = False
    limit: int = 1000
    cursor: str | None = None
    metadata_only: bool = False


@dataclass(frozen=True, slots=True)
class TraceRead:
    """Selects at most `limit` records of a trace from `offset`."""

    offset: int = 0
    limit: int | None = None


@dataclass(slots=True)
class CommitResult:
    """The result of an applied commit.

    Attributes:
        version: The new group version; 0 if the group is absent.
        first_offsets: For each trace of the commit, the offset of its first appended record.
        skipped: The names of the `if_absent` puts that were skipped.
    """

    version: int
    first_offsets: dict[str, int]
    skipped: list[str]


@dataclass(slots=True)
class Object:
    """One object of a snapshot. A trace is described without its records.

    Attributes:
        version: The group version that last changed the object.
        size: The size of the whole value, or of all records, in bytes.
        data: The selected bytes.
        trace_length: `Trace.length` of a trace.
        trace_start_offset: `Trace.start_offset` of a trace.
        ttl: The TTL of the object itself, if it has one.
        expiry_time: When that TTL ends, in UTC. It is an estimate just after the commit.
    """

    name: str
    kind: Kind
    version: int
    size: int
    metadata: dict[str, str]
    data: bytes
    trace_length: int
    trace_start_offset: int = 0
    ttl: timedelta | None = None
    expiry_time: datetime | None = None


@dataclass(slots=True)
class RangePage:
    """One page of a name range. `next_cursor` is `None` at the end of the range."""

    objects: list[Object]
    next_cursor: str | None


@dataclass(slots=True)
class Trace:
    """The selected records of a trace, oldest first.

    Attributes:
        length: The record count of the whole trace, trimmed records included.
        first_offset: The offset of `records[0]`.
        start_offset: The offset of the oldest record that has not been trimmed.
        created_version: The group version that created the trace. The offsets of two reads belong
            to the same trace only if it is equal.
    """

    name: str
    version: int
    length: int
    first_offset: int
    records: list[bytes]
    start_offset: int = 0
    created_version: int = 0


@dataclass(slots=True)
class Snapshot:
    """The selected parts of one version of a group. Absent objects and traces are left out.

    Attributes:
        version: 0 if the group is absent.
        tier: The serving tier when the read began; `None` if the group is absent.
        ranges: One page for each requested range, in order.
    """

    version: int
    tier: Tier | None
    objects: dict[str, Object]
    ranges: list[RangePage]
    traces: dict[str, Trace]


@dataclass(slots=True)
class SearchFields:
    """The embeddings, the text and the attributes of one object."""

    embeddings: list[list[float]]
    text: str
    attributes: dict[str, Any]


@dataclass(slots=True)
class SearchHit:
    """An object that a search has found.

    Attributes:
        score: Higher is better; `None` if the search has neither a vector nor text.
        group_version: The version of `group` that was searched.
        version: The group version that last changed the object.
        ttl: As in `Object`, like `expiry_time`.
    """

    name: str
    score: float | None
    data: bytes
    attributes: dict[str, Any]
    text: str
    group: str
    group_version: int
    kind: Kind
    version: int
    size: int
    metadata: dict[str, str]
    write_time: datetime
    ttl: timedelta | None = None
    expiry_time: datetime | None = None


@dataclass(slots=True)
class SearchResult:
    """The hits of a search, the best first.

    Attributes:
        version: The version of the searched group; 0 if it is absent, and for a namespace.
    """

    version: int
    hits: list[SearchHit]


@dataclass(slots=True)
class GroupStat:
    """The description of a group. For an absent group, `version` is 0 and `tier` is `None`.

    Attributes:
        fresh_bytes: Bytes with only NVMe copies.
        warm_bytes: Bytes with NVMe and archive copies.
        cold_bytes: Bytes that are only in the archive.
        archive_move_count: Changes of the serving tier between NVMe and the archive.
        dram_move_count: Entries into and exits from DRAM that the current leader has seen.
        stored_bytes: The size of one copy after compression. All other sizes are before it.
    """

    version: int
    tier: Tier | None
    idle_time: timedelta
    object_count: int
    logical_bytes: int
    fresh_bytes: int
    warm_bytes: int
    cold_bytes: int
    archive_move_count: int
    dram_move_count: int
    stored_bytes: int


@dataclass(slots=True)
class PlannedMove:
    """A change of the serving tier to `tier`. `delay` is zero if it is due or running."""

    tier: Tier
    delay: timedelta


@dataclass(slots=True)
class Part:
    """The bytes of a group that are on one tier for one reason.

    Attributes:
        tier: "nvme" if they have a local copy, and otherwise "archive".
        move_delay: The time until the first of them move to the other tier.
    """

    tier: Tier
    reason: str
    size: int
    move_delay: timedelta | None


@dataclass(slots=True)
class Explanation:
    """The placement of a group. Delays are aging time, and assume that it is not touched.

    Attributes:
        reason: The rule that decides the tier, as a stable identifier such as "recall_window".
        description: The same rule as a sentence.
        monthly_cost: The storage rent in US dollars, without requests.
        moves: The changes of the serving tier, in order.
        upload_delay: The time until the next upload that leaves the serving tier unchanged.
        target: The fastest latency target or pin of any object.
        target_scope: Where `target` is set: "object", "group", "namespace" or "kind".
        expiry_delay: The time until its TTL deletes the group, unless a commit comes first.
        parts: The bytes of the group by tier and reason, those on NVMe first.
    """

    tier: Tier
    stat: GroupStat
    reason: str
    description: str
    monthly_cost: float
    monthly_cost_by_tier: dict[Tier, float]
    moves: list[PlannedMove]
    upload_delay: timedelta | None
    target: Tier | timedelta | None
    target_scope: str | None
    expiry_delay: timedelta | None
    parts: list[Part] = field(default_factory=list)


@dataclass(slots=True)
class Overrides:
    """What is set for one namespace, group or object, without inherited values.

    Attributes:
        target: A pinned tier or a latency target.
        ttl: `timedelta.max` if a group is exempt from the TTL of its namespace.
    """

    target: Tier | timedelta | None
    ttl: timedelta | None
