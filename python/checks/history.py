"""The record of a run: what each client sent, what it received, and when."""

import functools
import hashlib
import pickle
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

from tiermem import CommitResult, NameRange, ObjectRead, RangeRead, TraceRead


@dataclass(frozen=True)
class Value:
    """A payload whose bytes are derived from a unique `token`."""

    token: str
    size: int
    kind: Literal["state", "vector", "blob"] = "state"
    if_absent: bool = False
    streamed: bool = False

    def generate_data(self) -> bytes:
        return hashlib.shake_128(self.token.encode()).digest(self.size)


def compute_digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:16]


@functools.cache
def compute_value_digest(value: Value, offset: int = 0, length: int | None = None) -> str:
    return compute_digest(value.generate_data()[offset:][:length])


@dataclass
class Commit:
    puts: dict[str, Value] = field(default_factory=dict)
    appends: dict[str, list[Value]] = field(default_factory=dict)
    deletes: list[str] = field(default_factory=list)
    delete_ranges: list[NameRange] = field(default_factory=list)
    delete_group: bool = False
    if_version: int | None = None
    if_object_versions: dict[str, int] = field(default_factory=dict)
    if_trace_lengths: dict[str, int] = field(default_factory=dict)
    trim_before: dict[str, int] = field(default_factory=dict)
    trim_to_last: dict[str, int] = field(default_factory=dict)


@dataclass
class Read:
    """Each of `ranges` is paired with the last name of its previous page, or `None`."""

    objects: list[ObjectRead] = field(default_factory=list)
    ranges: list[tuple[RangeRead, str | None]] = field(default_factory=list)
    traces: dict[str, int | TraceRead | None] = field(default_factory=dict)


@dataclass(frozen=True)
class ObjectView:
    name: str
    kind: str
    version: int
    size: int
    metadata: dict[str, str]
    digest: str
    trace_length: int


@dataclass(frozen=True)
class TraceView:
    """`first_offset` is `None` if no record was selected."""

    version: int
    length: int
    first_offset: int | None
    digests: list[str]
    start_offset: int


@dataclass
class SnapshotView:
    """Each of `pages` is paired with whether it had a `next_cursor`."""

    version: int
    objects: dict[str, ObjectView]
    pages: list[tuple[list[ObjectView], bool]]
    traces: dict[str, TraceView]


@dataclass
class Event:
    """One call, with its retries by request ID. Times are `CLOCK_MONOTONIC` seconds.

    `error` is the class name of the last exception. `group` is empty for a call on a namespace.
    """

    operation: str
    namespace: str
    group: str
    request: Any
    start_time: float
    end_time: float = float("inf")
    result: Any = None
    error: str = ""
    message: str = ""
    request_id: str | None = None
    unknown_count: int = 0
    repeated_result: CommitResult | str | None = None
    tenant: str = ""


def save_events(path: Path, events: Iterable[Event]) -> None:
    path.write_bytes(pickle.dumps(list(events)))


def load_events(output_directory: Path) -> list[Event]:
    paths = sorted(output_directory.glob("*.events"))
    return [event for path in paths for event in pickle.loads(path.read_bytes())]
