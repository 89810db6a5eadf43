"""The operations on one sibling group, defined once for `Group` and `AsyncGroup`."""

from __future__ import annotations

import asyncio
import errno
import io
import json
import math
from collections.abc import Iterable, Mapping
from datetime import datetime, timedelta
from typing import TYPE_CHECKING, Any, overload

from . import _arguments as arguments
from . import _native, _overrides, _search
from ._errors import InvalidArgumentError, NotFoundError
from ._operation import (
    BackgroundCall,
    MethodCall,
    Operation,
    make_async,
    make_blocking,
    run_async,
    run_blocking,
    run_call,
)
from ._reader import AsyncObjectReader, ChunkBuffer, ObjectReader
from ._types import (
    KINDS,
    TIER_NAMES,
    TIERS,
    BytesLike,
    CommitResult,
    Explanation,
    GroupStat,
    Metric,
    NameRange,
    Object,
    ObjectRead,
    Overrides,
    Part,
    PlannedMove,
    Put,
    RangePage,
    RangeRead,
    Readable,
    SearchFields,
    SearchResult,
    Snapshot,
    Tier,
    Trace,
    TraceRead,
    Vector,
    Writable,
)
from ._watch import Appender, AsyncAppender, AsyncFollower, Follower

_UPLOAD_CHUNK_BYTES = 1 << 20
_DEFAULT_MAX_DELAY_SECONDS = 0.05


class GroupBase:
    """A handle to a sibling group, which need not exist."""

    def __init__(self, client: _native.Client, namespace: str, name: str) -> None:
        self._client = client
        self._address = (
            arguments.check_string("namespace", namespace),
            arguments.check_string("name", name),
        )

    @property
    def namespace(self) -> str:
        """The namespace of the group."""
        return self._address[0]

    @property
    def name(self) -> str:
        """The name of the group."""
        return self._address[1]

    def __repr__(self) -> str:
        return f"{type(self).__name__}({self.namespace!r}, {self.name!r})"


def commit(
    self: GroupBase,
    puts: Mapping[str, BytesLike | Readable | Put] | None = None,
    appends: Mapping[str, Iterable[BytesLike]] | None = None,
    deletes: Iterable[str] | None = None,
    *,
    if_version: int | None = None,
    if_object_versions: Mapping[str, int] | None = None,
    if_trace_lengths: Mapping[str, int] | None = None,
    delete_ranges: Iterable[NameRange] | None = None,
    delete_group: bool = False,
    trim_before: Mapping[str, int] | None = None,
    trim_to_last: Mapping[str, int] | None = None,
    initial_offsets: Mapping[str, int] | None = None,
    ttls: Mapping[str, timedelta | float | None] | None = None,
    last_access_time: datetime | float | None = None,
    idle_time: timedelta | float | None = None,
    request_id: str | None = None,
) -> Operation[CommitResult]:
    """Apply all operations atomically: conditions, deletes, puts, appends, trims, then TTLs.

    Args:
        puts: Values by object name. Binary files are streamed in bounded memory, in this order.
        appends: Records by trace name.
        deletes: The names of objects and traces to delete.
        if_version: The expected group version; 0 requires that the group is absent.
        if_object_versions: The expected `Object.version` by name; 0 requires absence.
        if_trace_lengths: The expected `Trace.length` by trace name.
        delete_ranges: Name ranges to delete.
        delete_group: Delete the group first. Puts and appends create it again.
        trim_before: By trace name, the offset below which records are removed.
        trim_to_last: By trace name, the count of newest records that are not removed.
        initial_offsets: By trace name, the offset of the first record if `appends` creates it.
        ttls: By the name of a value or a trace, the TTL to restart it with, or `None` to remove its
            TTL. The object keeps its data and its version. An absent one is left absent.
        last_access_time: Import the data with this last-access time (a number is Unix time).
        idle_time: Import the data with this time since its last access (a number is seconds).
        request_id: Retry the commit that raised an `OutcomeUnknownError` with this ID.

    Raises:
        ConflictError: A condition failed.
        OutcomeUnknownError: The commit may have been applied.
    """
    if last_access_time is not None and idle_time is not None:
        raise TypeError("last_access_time and idle_time exclude each other")
    if not isinstance(delete_group, bool):
        raise arguments.create_type_error("delete_group", "bool", delete_group)
    uploads: list[tuple[_native.Upload, Readable]] = []
    request: _native.CommitArguments = {
        "puts": [
            arguments.convert_put(name, value, uploads)
            for name, value in arguments.check_mapping("puts", puts)
        ],
        "appends": [
            (name, arguments.convert_records(name, records))
            for name, records in arguments.check_mapping("appends", appends)
        ],
        "initial_offsets": arguments.convert_integers("initial_offsets", initial_offsets),
        "trim_before": arguments.convert_integers("trim_before", trim_before),
        "trim_to_last": arguments.convert_integers("trim_to_last", trim_to_last),
        "ttls_us": [
            (name, arguments.convert_positive_duration(f"ttls[{name!r}]", ttl))
            for name, ttl in arguments.check_mapping("ttls", ttls)
        ],
        "deletes": [
            arguments.check_string("an item of deletes", name)
            for name in arguments.check_list("deletes", arguments.sort_if_set(deletes))
        ],
        "delete_ranges": [
            arguments.convert_delete_range(name_range)
            for name_range in arguments.check_list(
                "delete_ranges", arguments.sort_if_set(delete_ranges)
            )
        ],
        "delete_group": delete_group,
        "if_version": arguments.check_optional_integer("if_version", if_version),
        "if_object_versions": arguments.convert_integers("if_object_versions", if_object_versions),
        "if_trace_lengths": arguments.convert_integers("if_trace_lengths", if_trace_lengths),
        "last_access_time_us": arguments.convert_microseconds(
            "last_access_time", last_access_time, datetime
        ),
        "idle_time_us": arguments.convert_microseconds("idle_time", idle_time, timedelta),
        "request_id": None
        if request_id is None
        else arguments.check_string("request_id", request_id),
    }
    call = self._client.commit(self._address, request)
    try:
        if uploads:
            yield BackgroundCall(call)
            yield from _feed_uploads(uploads)
        return CommitResult(*(yield from run_call(call)))
    finally:
        call.cancel()


def _feed_uploads(uploads: list[tuple[_native.Upload, Readable]]) -> Operation[None]:
    """Copy the files into a running commit, until they or the commit end."""
    for upload, file in uploads:
        while True:
            result = None
            if type(file) is io.BufferedReader:
                # `read` waits for a whole chunk of a pipe. `read1` is also empty if it would block.
                result = yield MethodCall(file.read1, _UPLOAD_CHUNK_BYTES)
            result = result or (yield MethodCall(file.read, _UPLOAD_CHUNK_BYTES))
            chunk = arguments.convert_bytes("the result of read() of a put", result)
            if not (yield from run_call(upload.send_chunk(chunk))):
                return
            if not chunk:
                break


@overload
def read(
    self: GroupBase,
    objects: Iterable[str | ObjectRead] | None = None,
    traces: Mapping[str, int | TraceRead | None] | None = None,
    *,
    ranges: Iterable[RangeRead] | None = None,
    touch: bool = True,
    if_changed_since: None = None,
) -> Operation[Snapshot]: ...
@overload
def read(
    self: GroupBase,
    objects: Iterable[str | ObjectRead] | None = None,
    traces: Mapping[str, int | TraceRead | None] | None = None,
    *,
    ranges: Iterable[RangeRead] | None = None,
    touch: bool = True,
    if_changed_since: int,
) -> Operation[Snapshot | None]: ...
def read(
    self: GroupBase,
    objects: Iterable[str | ObjectRead] | None = None,
    traces: Mapping[str, int | TraceRead | None] | None = None,
    *,
    ranges: Iterable[RangeRead] | None = None,
    touch: bool = True,
    if_changed_since: int | None = None,
) -> Operation[Snapshot | None]:
    """Read the selected parts of one version of the group.

    Args:
        objects: Object names, or `ObjectRead` for a byte range or only the description.
        traces: By trace name, the count of newest records, `None` for all, or a `TraceRead`.
        ranges: Name ranges, each of which returns one page.
        touch: If false, the idle time and the placement of the group stay unchanged.
        if_changed_since: Return `None`, and transfer no data, if the group still has this version.
    """
    selections = convert_selections(objects, traces, ranges)
    known_version = arguments.check_optional_integer("if_changed_since", if_changed_since)
    call = self._client.read(self._address, *selections, bool(touch), known_version)
    result = yield from run_call(call)
    return None if result[0] == known_version else create_snapshot(result)


def convert_selections(
    objects: Iterable[str | ObjectRead] | None,
    traces: Mapping[str, int | TraceRead | None] | None,
    ranges: Iterable[RangeRead] | None,
) -> tuple[list[_native.ObjectRead], list[_native.RangeRead], list[_native.TraceRead]]:
    return (
        [arguments.convert_object_read(item) for item in arguments.check_list("objects", objects)],
        [arguments.convert_range_read(item) for item in arguments.check_list("ranges", ranges)],
        [arguments.convert_trace_read(*item) for item in arguments.check_mapping("traces", traces)],
    )


def create_snapshot(result: _native.Snapshot) -> Snapshot:
    version, tier, found_objects, pages, found_traces = result
    return Snapshot(
        version,
        TIERS[tier],
        {fields[0]: create_object(fields) for fields in found_objects},
        [RangePage(list(map(create_object, page)), cursor or None) for page, cursor in pages],
        {fields[0]: Trace(*fields) for fields in found_traces},
    )


def create_object(fields: _native.Object) -> Object:
    name, kind, version, size, metadata, data, trace_length, start_offset, ttl = fields
    result = Object(name, KINDS[kind], version, size, metadata, data, trace_length, start_offset)
    if ttl is not None:
        result.ttl, result.expiry_time = _overrides.convert_ttl(ttl)
    return result


def get(self: GroupBase, name: str, *, touch: bool = True) -> Operation[bytes | None]:
    """Return the value of one object, or `None` if it is absent."""
    snapshot = yield from read(self, [arguments.check_string("name", name)], touch=touch)
    return _check_value(snapshot.objects[name]).data if snapshot.objects else None


def search(
    self: GroupBase,
    *,
    vector: Vector | None = None,
    text: str | None = None,
    filter: Mapping[str, Any] | None = None,
    limit: int = 10,
    offset: int = 0,
    metric: Metric = "cosine",
    exact: bool = True,
    name_prefix: str = "",
    written_after: datetime | float | None = None,
    written_before: datetime | float | None = None,
    metadata_only: bool = False,
    touch: bool = True,
) -> Operation[SearchResult]:
    """Find the best objects with an embedding, text or attributes in one version of the group.

    Args:
        vector: Rank by the similarity of the embeddings with this vector.
        text: Rank the objects with any of these words by BM25. With `vector`, both rankings are
            merged by reciprocal rank fusion. Without either, hits are in name order.
        filter: Select by attributes, such as `{"topic": "travel", "rank": {"$gte": 2}}`.
        limit: The number of hits, at most 100,000.
        offset: The number of best hits to skip, at most 100,000.
        metric: The similarity. The score of "l2" is the negated distance.
        exact: If false, a vector search is faster, and may miss some of the best objects.
        name_prefix: Select by object name.
        written_after: Select the objects written at or after this time (a number is Unix time).
        written_before: Select the objects written before this time.
        metadata_only: Return the hits without their data.
        touch: If false, the idle time and the placement of the group stay unchanged.

    Raises:
        InvalidArgumentError: The filter is invalid, or `vector` has a NaN or another length than
            the embedding of a selected object.
    """
    request = _search.create_request(
        (*self._address, ""),
        vector=vector,
        text=text,
        filter=filter,
        limit=limit,
        offset=offset,
        metric=metric,
        exact=exact,
        name_prefix=name_prefix,
        written_after=written_after,
        written_before=written_before,
        metadata_only=metadata_only,
        touch=touch,
    )
    return _search.run_search(self._client, request)


def get_search_fields(self: GroupBase, name: str) -> Operation[SearchFields | None]:
    """Return the embeddings, the text and the attributes of an object, or `None` without any."""
    call = self._client.get_search_fields(self._address, arguments.check_string("name", name))
    fields = yield from run_call(call)
    return fields and SearchFields(fields[0], fields[1], json.loads(fields[2] or "{}"))


def _check_value(description: Object) -> Object:
    if description.kind == "trace":
        raise InvalidArgumentError(f"object {description.name!r} is a trace; use read(traces=...)")
    return description


def _open_download(
    group: GroupBase, selection: ObjectRead, touch: bool
) -> Operation[tuple[Object, ChunkBuffer]]:
    converted = arguments.convert_object_read(selection)
    result = yield from run_call(
        group._client.open_download(group._address, converted, bool(touch))
    )
    if result is None:
        raise NotFoundError(f"object {selection.name!r} does not exist in {group!r}")
    return _check_value(create_object(result[0])), ChunkBuffer(result[1])


def download(
    self: GroupBase,
    name: str,
    file: Writable,
    *,
    offset: int = 0,
    length: int | None = None,
    touch: bool = True,
) -> Operation[Object]:
    """Write an object, or a byte range of it, to a binary file, and return its description.

    Raises:
        NotFoundError: The object does not exist.
    """
    if not hasattr(file, "write"):
        raise arguments.create_type_error("file", "a file opened in binary mode", file)
    description, chunks = yield from _open_download(self, ObjectRead(name, offset, length), touch)
    try:
        while chunk := (yield from chunks.read_chunk(-1)):
            yield from _write_chunk(file, chunk)
    finally:
        chunks.close()
    return description


def _write_chunk(file: Writable, chunk: bytes) -> Operation[None]:
    if isinstance(file, asyncio.StreamWriter):
        # Its `write` must run on the event loop, and buffers without a limit.
        async def write_and_drain(data: bytes) -> None:
            file.write(data)
            await file.drain()

        yield MethodCall(write_and_drain, chunk)
        return
    # An unbuffered file may accept only a part of the chunk.
    while chunk:
        written = yield MethodCall(file.write, chunk)
        if written is None and isinstance(file, io.RawIOBase):
            raise BlockingIOError(errno.EAGAIN, "file is non-blocking and full; use a blocking one")
        chunk = chunk[written:] if type(written) is int else b""


def wait_for_change(
    self: GroupBase, after_version: int, timeout: timedelta | float = 30.0
) -> Operation[int]:
    """Return the version of the group as soon as it is not `after_version`. This is not a touch.

    An absent group has the version 0. If nothing has changed within `timeout` (a number is seconds,
    and may be `math.inf`), the result is `after_version`.
    """
    after_version = arguments.check_integer("after_version", after_version)
    max_wait_us = (
        arguments.MAX_INTEGER if timeout == math.inf else _convert_wait("timeout", timeout)
    )
    return run_call(self._client.wait_for_change(self._address, after_version, max_wait_us))


def _convert_wait(parameter: str, value: object) -> int:
    microseconds = arguments.convert_microseconds(parameter, value, timedelta)
    if microseconds is None:
        raise arguments.create_type_error(parameter, "seconds or a timedelta", value)
    return microseconds


def _open_follower(group: GroupBase, name: str, cursor: str | None) -> _native.Follower:
    cursor = None if cursor is None else arguments.check_string("cursor", cursor)
    return group._client.follow(group._address, arguments.check_string("name", name), cursor)


def _open_appender(group: GroupBase, name: str, max_delay: object) -> _native.Appender:
    name, max_delay_us = arguments.check_string("name", name), _convert_wait("max_delay", max_delay)
    return group._client.open_appender(group._address, name, max_delay_us)


def stat(self: GroupBase) -> Operation[GroupStat]:
    """Describe the group. This is not a touch."""
    return _create_stat((yield from run_call(self._client.stat(self._address))))


def _create_stat(fields: _native.Stat) -> GroupStat:
    version, tier, idle_time_us, counts = fields
    return GroupStat(version, TIERS[tier], timedelta(microseconds=idle_time_us), *counts)


def explain(self: GroupBase) -> Operation[Explanation]:
    """Report where the group is, why, what it costs and when it moves. This is not a touch.

    Raises:
        NotFoundError: The group does not exist.
    """
    fields = yield from run_call(self._client.explain(self._address))
    stat, reason, description, costs, moves, upload_us, (target, scope, expiry_us), parts = fields
    return Explanation(
        TIER_NAMES[stat[1] - 1],
        _create_stat(stat),
        reason,
        description,
        sum(costs),
        dict(zip(TIER_NAMES, costs, strict=True)),
        [PlannedMove(TIER_NAMES[tier - 1], timedelta(microseconds=us)) for tier, us in moves],
        _overrides.create_duration(upload_us),
        _overrides.create_target(target),
        scope or None,
        _overrides.create_duration(expiry_us),
        [
            Part(TIER_NAMES[tier - 1], part_reason, size, _overrides.create_duration(move_us))
            for tier, part_reason, size, move_us in parts
        ],
    )


def prefetch(self: GroupBase, *, max_bytes: int | None = None) -> Operation[bool]:
    """Touch the group without reading it, and return while its promotion runs.

    The result is false if the group was skipped for exceeding `max_bytes`, by default 64 MiB.

    Raises:
        NotFoundError: The group does not exist.
    """
    max_bytes = arguments.check_optional_integer("max_bytes", max_bytes)
    return bool((yield from run_call(self._client.prefetch(*self._address, max_bytes))))


def _build_override_address(group: GroupBase, object_name: str | None) -> _native.OverrideAddress:
    if object_name is not None:
        arguments.check_string("object_name", object_name)
    return group.namespace, group.name, object_name


def set_target(
    self: GroupBase, target: Tier | timedelta | float | None, *, object_name: str | None = None
) -> Operation[None]:
    """Override the default by idle time for the group, or for one object. This is not a touch.

    Args:
        target: A tier to pin to, a latency (a number is seconds), or `None` to remove it.
        object_name: The object. Its target outlives overwrites, but not its deletion.

    Raises:
        NotFoundError: The group or the object does not exist.
        TierFullError: The pinned tier has no space.
    """
    return _overrides.set_target(self._client, _build_override_address(self, object_name), target)


def set_ttl(self: GroupBase, ttl: timedelta | float | None) -> Operation[None]:
    """Delete the whole group `ttl` after its latest commit, or after this call if that is later.

    A number is seconds. `None` removes the TTL, and `math.inf` exempts the group from the TTL of
    its namespace.

    Raises:
        NotFoundError: The group does not exist.
    """
    return _overrides.set_ttl(self._client, _build_override_address(self, None), ttl)


def get_overrides(self: GroupBase, *, object_name: str | None = None) -> Operation[Overrides]:
    """Return what is set for the group, or for one object, without inherited values."""
    return _overrides.get_overrides(self._client, _build_override_address(self, object_name))


def move(self: GroupBase, tier: Tier) -> Operation[None]:
    """Migrate the group and return after the cutover. The placement holds until the next touch.

    Raises:
        NotFoundError: The group does not exist.
        TierFullError: `tier` has no space.
        ConflictError: The group is pinned to a faster tier.
    """
    yield self._client.move_group(self._address, arguments.convert_tier(tier))


def delete(self: GroupBase) -> Operation[None]:
    """Delete the group. An absent group is not an error."""
    yield from commit(self, delete_group=True)


class Group(GroupBase):
    """A sibling group: the unit of atomicity. See `Client.group`."""

    commit = make_blocking(commit)
    get = make_blocking(get)
    search = make_blocking(search)
    get_search_fields = make_blocking(get_search_fields)
    download = make_blocking(download)
    stat = make_blocking(stat)
    explain = make_blocking(explain)
    prefetch = make_blocking(prefetch)
    set_target = make_blocking(set_target)
    set_ttl = make_blocking(set_ttl)
    get_overrides = make_blocking(get_overrides)
    move = make_blocking(move)
    delete = make_blocking(delete)
    wait_for_change = make_blocking(wait_for_change)

    if TYPE_CHECKING:

        @overload
        def read(
            self,
            objects: Iterable[str | ObjectRead] | None = None,
            traces: Mapping[str, int | TraceRead | None] | None = None,
            *,
            ranges: Iterable[RangeRead] | None = None,
            touch: bool = True,
            if_changed_since: None = None,
        ) -> Snapshot: ...
        @overload
        def read(
            self,
            objects: Iterable[str | ObjectRead] | None = None,
            traces: Mapping[str, int | TraceRead | None] | None = None,
            *,
            ranges: Iterable[RangeRead] | None = None,
            touch: bool = True,
            if_changed_since: int,
        ) -> Snapshot | None: ...
        def read(self, *args: Any, **kwargs: Any) -> Snapshot | None: ...
    else:
        read = make_blocking(read)

    def follow(self, name: str, cursor: str | None = None) -> Follower:
        """Iterate over the records of a trace, and wait for more. This is not a touch.

        Each committed record arrives once and in order. The trace need not exist yet.

        Args:
            cursor: Start after the record with this `Record.cursor`, instead of at the oldest one.

        Raises:
            ConflictError: The trace was deleted, replaced or trimmed past the position, or the
                cluster was restored or has accepted a loss.
        """
        return Follower(_open_follower(self, name, cursor))

    def open_appender(
        self, name: str, *, max_delay: timedelta | float = _DEFAULT_MAX_DELAY_SECONDS
    ) -> Appender:
        """Open one ordered stream of small records into a trace. Use it in a `with` statement.

        Args:
            max_delay: The time for which a record waits for others that share its commit (a number
                is seconds). A record after a pause of that length is sent at once.
        """
        return Appender(_open_appender(self, name, max_delay))

    def open(
        self, name: str, *, offset: int = 0, length: int | None = None, touch: bool = True
    ) -> ObjectReader:
        """Open an object, or a byte range of it, as a binary file. Raises `NotFoundError`."""
        operation = _open_download(self, ObjectRead(name, offset, length), touch)
        return ObjectReader(*run_blocking(operation))


class AsyncGroup(GroupBase):
    """`Group` for asyncio. A commit whose task is cancelled may still be applied."""

    commit = make_async(commit)
    get = make_async(get)
    search = make_async(search)
    get_search_fields = make_async(get_search_fields)
    download = make_async(download)
    stat = make_async(stat)
    explain = make_async(explain)
    prefetch = make_async(prefetch)
    set_target = make_async(set_target)
    set_ttl = make_async(set_ttl)
    get_overrides = make_async(get_overrides)
    move = make_async(move)
    delete = make_async(delete)
    wait_for_change = make_async(wait_for_change)

    if TYPE_CHECKING:

        @overload
        async def read(
            self,
            objects: Iterable[str | ObjectRead] | None = None,
            traces: Mapping[str, int | TraceRead | None] | None = None,
            *,
            ranges: Iterable[RangeRead] | None = None,
            touch: bool = True,
            if_changed_since: None = None,
        ) -> Snapshot: ...
        @overload
        async def read(
            self,
            objects: Iterable[str | ObjectRead] | None = None,
            traces: Mapping[str, int | TraceRead | None] | None = None,
            *,
            ranges: Iterable[RangeRead] | None = None,
            touch: bool = True,
            if_changed_since: int,
        ) -> Snapshot | None: ...
        async def read(self, *args: Any, **kwargs: Any) -> Snapshot | None: ...
    else:
        read = make_async(read)

    def follow(self, name: str, cursor: str | None = None) -> AsyncFollower:
        """`Group.follow` for `async for`."""
        return AsyncFollower(_open_follower(self, name, cursor))

    def open_appender(
        self, name: str, *, max_delay: timedelta | float = _DEFAULT_MAX_DELAY_SECONDS
    ) -> AsyncAppender:
        """`Group.open_appender` for `async with`."""
        return AsyncAppender(_open_appender(self, name, max_delay))

    async def open(
        self, name: str, *, offset: int = 0, length: int | None = None, touch: bool = True
    ) -> AsyncObjectReader:
        """Open an object, or a byte range of it, for streaming. Raises `NotFoundError`."""
        operation = _open_download(self, ObjectRead(name, offset, length), touch)
        return AsyncObjectReader(*await run_async(operation))
