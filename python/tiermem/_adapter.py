"""What the framework adapters share: group handles, retries, paged reads and format versions."""

from __future__ import annotations

import copy
import random
import time
from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Any, Generic, NamedTuple, TypeVar, cast

from . import _group, _native
from ._arguments import check_string, create_type_error
from ._client import ClientBase
from ._errors import (
    ConflictError,
    InvalidArgumentError,
    NotFoundError,
    OutcomeUnknownError,
    TiermemError,
)
from ._group import GroupBase
from ._operation import Delay, Operation, run_call
from ._types import NameRange, Object, Overrides, RangeRead

_Value = TypeVar("_Value")

MAX_COUNT = 10_000
"""The limit for the operations of a commit, the selections of a read and the length of a page."""

MAX_ATTEMPT_COUNT = 100

_MAX_DELAY_FACTOR = 32
_MAX_DELAY_SECONDS = 1.0
# Forked workers and programs that seed the global generator must not draw equal delays.
_jitter = random.SystemRandom()


class TimeBounds(NamedTuple):
    """An interval of Unix time that contains the correct time.

    Attributes:
        earliest: Data may be hidden or deleted if its TTL has ended by this time.
        latest: A TTL starts at this time.
        estimate: The most likely time, for timestamps on which no TTL depends.
        is_precise: The interval is at most 2 s wide, so the clocks of the nodes agree.
        can_lower_times: A stored time may be lowered to `latest`. It is false if a node of cluster
            version 5 has answered, whose `latest` can be in the past after a pause of two machines.
    """

    earliest: float
    latest: float
    estimate: float
    is_precise: bool
    can_lower_times: bool


class _PrefixedGroup(GroupBase):
    """A group whose `name` omits the prefix of its address."""

    def __init__(self, client: _native.Client, namespace: str, prefix: str, name: str) -> None:
        super().__init__(client, namespace, prefix + check_string("name", name))
        self._name = name

    @property
    def name(self) -> str:
        return self._name

    def __repr__(self) -> str:
        return f"Group{self._address!r}"


class Namespace:
    """The groups of an adapter in one tiermem namespace. No name of a group has `group_prefix`.

    Either kind of client serves both kinds of call.
    """

    def __init__(self, client: ClientBase, name: str, group_prefix: str = "") -> None:
        self._client = _check_client(client)
        self.name = check_string("namespace", name)
        self.group_prefix = check_string("group_prefix", group_prefix)

    def get_group(self, name: str) -> GroupBase:
        return _PrefixedGroup(self._client._native, self.name, self.group_prefix, name)

    def search(
        self, request: _native.SearchArguments
    ) -> _native.Call[tuple[int, list[_native.SearchHit], list[str]]]:
        """Unlike in `request`, the names of the groups in the result have `group_prefix`."""
        request = request.copy()
        request["group_prefix"] = self.group_prefix + request["group_prefix"]
        return self._client._native.search(request)

    def estimate_time(self) -> Operation[float]:
        """Return the most likely Unix time of the cluster. No TTL may depend on it."""
        if (now := self._client._native.get_cached_time_estimate()) is not None:
            return now
        return (yield from run_call(self._client._native.estimate_time()))

    def sample_time_bounds(self, group_name: str | None = None) -> Operation[TimeBounds]:
        """Have a node compare the clocks of a quorum: the leader of `group_name`, or any node."""
        group_name = group_name and self.group_prefix + group_name
        call = self._client._native.sample_time_bounds(self.name, group_name)
        return TimeBounds(*(yield from run_call(call)))

    def get_cached_time_bounds(self) -> TimeBounds | None:
        """Return bounds under 1 s old. They miss a pause of this machine, so they start no TTL."""
        fields = self._client._native.get_cached_time_bounds()
        return None if fields is None else TimeBounds(*fields)

    def fetch_time_bounds(self, group_name: str) -> Operation[TimeBounds]:
        """Return the cached bounds, or sample new ones."""
        return self.get_cached_time_bounds() or (yield from self.sample_time_bounds(group_name))

    def list_groups(
        self, prefix: str = "", *, tags: NameRange | None = None, unmarked: bool = False
    ) -> Operation[list[str]]:
        listing = self._client._select_groups(self.name, self.group_prefix + prefix, tags, unmarked)
        names = yield from _list_names(listing)
        return [name[len(self.group_prefix) :] for name in names if name != self.group_prefix]

    def list_group_page(self, prefix: str, cursor: str) -> Operation[tuple[list[str], str]]:
        """Return the next names in ascending order, and a cursor that is empty at the end."""
        listing = self._client._select_groups(self.name, self.group_prefix + prefix, None, False)
        names, cursor = yield from run_call(listing(cursor))
        return [name[len(self.group_prefix) :] for name in names], cursor


def _list_names(listing: Callable[[str], _native.Call[_native.NamePage]]) -> Operation[list[str]]:
    names: list[str] = []
    cursor = ""
    while True:
        page, cursor = yield from run_call(listing(cursor))
        names += page
        if not cursor:
            return names


def _check_client(client: ClientBase) -> ClientBase:
    if not isinstance(client, ClientBase):
        raise create_type_error("client", "tiermem.Client or tiermem.AsyncClient", client)
    return client


class NamespaceRouter(Generic[_Value]):
    """The argument `namespace` of an adapter: a name, or a function from a key to a name.

    Attributes:
        fixed: The only namespace, or `None` with a function.
    """

    def __init__(
        self, client: ClientBase, namespace: str | Callable[[_Value], str], group_prefix: str
    ) -> None:
        self._client, self._prefix = (
            _check_client(client),
            check_string("group_prefix", group_prefix),
        )
        self._select_name: Callable[[_Value], str] | None = None
        self.fixed: Namespace | None = None
        if callable(namespace):
            self._select_name = namespace
        else:
            self.fixed = self.get_namespace(namespace)

    def get_namespace(self, name: str) -> Namespace:
        return Namespace(self._client, name, self._prefix)

    def resolve_key(self, key: _Value) -> Namespace:
        if not self._select_name:
            return cast(Namespace, self.fixed)
        try:
            name = self._select_name(key)
        except LookupError as error:
            raise InvalidArgumentError(
                f"the function `namespace` has raised {error!r}, so this call names no namespace. "
                "Pass what it needs, or call an adapter that has the namespace as a string"
            ) from error
        return self.get_namespace(check_string("the result of the function `namespace`", name))

    def list_namespaces(self) -> Operation[list[Namespace]]:
        """Return all namespaces that may have groups of the adapter."""
        if self.fixed:
            return [self.fixed]
        names = yield from _list_names(self._client._select_namespaces(""))
        return list(map(self.get_namespace, names))


class _ImportingClient:
    """Wraps a native client, so that no read or commit touches its group."""

    def __init__(self, client: _native.Client, age: dict[str, int]) -> None:
        self._client, self._age = client, age

    def __getattr__(self, name: str) -> Any:
        return getattr(self._client, name)

    def commit(self, address: Any, request: Any) -> Any:
        return self._client.commit(address, request | self._age)

    def read(
        self, address: Any, objects: Any, ranges: Any, traces: Any, touch: bool, *others: Any
    ) -> Any:
        return self._client.read(address, objects, ranges, traces, False, *others)


def preserve_age(group: GroupBase, **age_seconds: float) -> GroupBase:
    """Return a handle whose commits have the given `last_access_time` or `idle_time`."""
    age = {f"{name}_us": max(0, int(seconds * 10**6)) for name, seconds in age_seconds.items()}
    group = copy.copy(group)
    group._client = cast(_native.Client, _ImportingClient(group._client, age))
    return group


class Backoff:
    """Bounds and delays the attempts of one optimistic operation on `group`.

    A delay is a random multiple of the duration of the failed attempt, which is the time that a
    competitor needs to finish, whatever the network and the size of the data.
    """

    def __init__(self, group: GroupBase) -> None:
        self._group = group
        self._failure_count = 0
        self._start_time = time.monotonic()

    def wait(self) -> Operation[None]:
        """Wait after a failed attempt, or raise `ConflictError` after the last one."""
        self._failure_count += 1
        if self._failure_count >= MAX_ATTEMPT_COUNT:
            raise ConflictError(
                f"other writes to {self._group!r} preceded all {MAX_ATTEMPT_COUNT} attempts"
            )
        factor = min(2 ** (self._failure_count - 1) - 1, _MAX_DELAY_FACTOR)
        max_seconds = min(factor * (time.monotonic() - self._start_time), _MAX_DELAY_SECONDS)
        if max_seconds:
            yield Delay(_jitter.uniform(0, max_seconds))
        self._start_time = time.monotonic()


class CommitSequence:
    """The context of a call with several commits. After the first, no error claims no effect.

    Attributes:
        has_committed: The call sets it after each commit.
    """

    def __init__(self, description: str) -> None:
        self.has_committed = False
        self._description = description

    def __enter__(self) -> CommitSequence:
        return self

    def __exit__(self, error_type: object, error: BaseException | None, traceback: object) -> None:
        if self.has_committed and isinstance(error, TiermemError):
            raise OutcomeUnknownError(
                f"{self._description} is partly applied; repeat it once this cause is gone: {error}"
            ) from error


def add_format_version(data: bytes, version: int) -> bytes:
    return bytes([version]) + data


def has_format_version(stored: Object) -> bool:
    """Return whether the first byte is in the range that is reserved for format versions."""
    return b"\x01" <= stored.data[:1] < b" "


def strip_format_version(stored: Object, max_version: int) -> bytes:
    check_format_version(stored, stored.data[0] if stored.data else 0, max_version)
    return stored.data[1:]


def check_format_version(stored: Object, version: int, max_version: int) -> None:
    if not 1 <= version <= max_version:
        raise TiermemError(
            f"object {stored.name!r} has format version {version:02x}, but this adapter reads the "
            f"versions 01 to {max_version:02x}; upgrade tiermem or use another namespace"
        )


def has_overrides(group: GroupBase) -> Operation[bool]:
    """Return whether a deletion of `group` would also remove a TTL or a target."""
    try:
        return (yield from _group.get_overrides(group)) != Overrides(None, None)
    except NotFoundError:
        return False


def read_ranges(
    group: GroupBase, ranges: Sequence[RangeRead], *, touch: bool = True
) -> Operation[tuple[int, list[list[Object]]]]:
    """Return the group version and all pages of each range at that version.

    A commit between two pages restarts the read.
    """
    backoff = Backoff(group)
    while True:
        snapshot = yield from _group.read(group, ranges=ranges, touch=touch)
        version = snapshot.version
        for selection, page in zip(ranges, snapshot.ranges, strict=True):
            cursor = page.next_cursor
            while cursor and snapshot.version == version:
                next_page = replace(selection, cursor=cursor)
                later = yield from _group.read(group, ranges=[next_page], touch=touch)
                page.objects += later.ranges[0].objects
                cursor, version = later.ranges[0].next_cursor, later.version
        if snapshot.version == version:
            return version, [page.objects for page in snapshot.ranges]
        yield from backoff.wait()


def split_list(values: Sequence[_Value], length: int) -> list[Sequence[_Value]]:
    return [values[start : start + length] for start in range(0, len(values), length)]


def select_prefix(prefix: str, *, metadata_only: bool = False) -> RangeRead:
    """Select the names with `prefix` in pages of the maximum length."""
    return RangeRead(prefix, limit=MAX_COUNT, metadata_only=metadata_only)
