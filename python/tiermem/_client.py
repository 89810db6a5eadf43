"""The blocking client and the asyncio client."""

from __future__ import annotations

import functools
import math
import os
import warnings
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Mapping
from datetime import datetime, timedelta
from typing import Any, TypeAlias, TypeVar

from . import _native, _overrides, _search
from ._arguments import (
    check_list,
    check_optional_integer,
    check_string,
    convert_microseconds,
    convert_name_range,
    convert_positive_duration,
    convert_timeout,
    create_type_error,
)
from ._group import AsyncGroup, Group, convert_selections, create_snapshot
from ._operation import Operation, make_async, make_blocking, run_async, run_call
from ._types import (
    Metric,
    NameRange,
    ObjectRead,
    Overrides,
    RangeRead,
    SearchResult,
    Snapshot,
    Tier,
    TraceRead,
    Vector,
)

_Client = TypeVar("_Client", bound="ClientBase")
_Listing: TypeAlias = Callable[[str], "_native.Call[_native.NamePage]"]
"""Fetches the page after a cursor."""

_DEFAULT_ENDPOINTS = "127.0.0.1:7400"

os.register_at_fork(before=_native.prepare_fork)


class ClientBase:
    """The connection state of `Client` and `AsyncClient`."""

    def __init__(
        self,
        endpoints: str | Iterable[str] | None = None,
        timeout: float | timedelta = 10.0,
        token: str | None = None,
        ca_certificate: str | os.PathLike[str] | None = None,
    ) -> None:
        """Create a client. It connects at the first call.

        Args:
            endpoints: `HOST:PORT` of any nodes, as a list or separated by commas. The default is
                `TIERMEM_ENDPOINTS`, or else "127.0.0.1:7400".
            timeout: The limit for one call in seconds, retries included. For a large value it is
                the limit for a period without progress.
            token: The token of a tenant. The default is `TIERMEM_TOKEN`, or the content of the file
                `TIERMEM_TOKEN_FILE`. A pickled client includes this argument.
            ca_certificate: The path of the cluster's `ca.pem`, which turns on TLS. The default is
                `TIERMEM_CA_CERTIFICATE`.
        """
        if token is not None and not isinstance(token, str):
            raise create_type_error("token", "a str", token)
        path = None if ca_certificate is None else os.path.abspath(ca_certificate)
        self._credentials = token, path
        if endpoints is None:
            endpoints = os.environ.get("TIERMEM_ENDPOINTS") or _DEFAULT_ENDPOINTS
        items = [endpoints] if isinstance(endpoints, str) else check_list("endpoints", endpoints)
        self._endpoints = ",".join(check_string("an endpoint", item) for item in items)
        self._timeout = convert_timeout(timeout)
        self._native = _native.Client(self._endpoints, self._timeout, *self._credentials)

    def with_timeout(self: _Client, timeout: float | timedelta) -> _Client:
        """Return a client with the same connections and another timeout."""
        client = object.__new__(type(self))
        client.__dict__.update(self.__dict__)
        client._timeout = convert_timeout(timeout)
        client._native = self._native.with_timeout(client._timeout)
        return client

    def __repr__(self) -> str:
        return (
            f"{type(self).__name__}({self._endpoints!r}, timeout={self._timeout.total_seconds()})"
        )

    def __reduce__(self) -> tuple[type[ClientBase], tuple[object, ...]]:
        return type(self), (self._endpoints, self._timeout, *self._credentials)

    def _select_groups(
        self, namespace: str, prefix: str, tags: NameRange | None, unmarked: bool
    ) -> _Listing:
        namespace, prefix = check_string("namespace", namespace), check_string("prefix", prefix)
        bounds = None if tags is None else convert_name_range("tags", tags)
        return functools.partial(
            self._native.list_groups, namespace, prefix, bounds, bool(unmarked)
        )

    def _select_namespaces(self, prefix: str) -> _Listing:
        return functools.partial(self._native.list_namespaces, check_string("prefix", prefix))


def read_many(
    self: ClientBase,
    groups: Iterable[tuple[str, str]],
    objects: Iterable[str | ObjectRead] | None = None,
    traces: Mapping[str, int | TraceRead | None] | None = None,
    *,
    ranges: Iterable[RangeRead] | None = None,
    touch: bool = True,
) -> Operation[list[Snapshot]]:
    """Run the same `Group.read` for each namespace and name in `groups`, and keep their order.

    Each snapshot is one version of its group. The error of any read fails the call.
    """
    addresses = list(map(_convert_address, check_list("groups", groups)))
    selections = convert_selections(objects, traces, ranges)
    call = self._native.read_many(addresses, *selections, bool(touch))
    return list(map(create_snapshot, (yield from run_call(call))))


def _convert_address(value: object) -> _native.Address:
    if not isinstance(value, (tuple, list)) or len(value) != 2:
        raise create_type_error("an item of groups", "a tuple (namespace, group)", value)
    return check_string("a namespace", value[0]), check_string("a group name", value[1])


def search(
    self: ClientBase,
    namespace: str,
    prefix: str = "",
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
    """Run `Group.search` over one version of each group whose name starts with `prefix`."""
    request = _search.create_request(
        (namespace, None, prefix),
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
    return _search.run_search(self._native, request)


def delete_namespace(
    self: ClientBase, namespace: str, *, request_id: str | None = None
) -> Operation[None]:
    """Delete all groups of `namespace`. An absent namespace is not an error.

    After `OutcomeUnknownError`, repeat the call with the `request_id` of the error.
    """
    if request_id is not None:
        check_string("request_id", request_id)
    yield self._native.delete_namespace(check_string("namespace", namespace), request_id)


def erase(self: ClientBase, *, timeout: float | timedelta = math.inf) -> Operation[list[str]]:
    """Remove all deleted data from every disk now, and wait for that.

    It needs the admin role. After `timeout` seconds it raises `UnavailableError`, which names what
    the erasure still waits for. It returns the names of the lost nodes, which it cannot erase.
    If a shard boundary may keep the start of an erased group name, it issues a `RuntimeWarning`.
    """
    warning, lost_nodes = yield from run_call(self._native.erase(convert_timeout(timeout)))
    if warning:
        # `warnings.warn` would show an equal text only once in a process.
        warnings.warn_explicit(warning, RuntimeWarning, __file__, 0, module=__name__)
    return lost_nodes


def create_token(
    self: ClientBase,
    tenant: str = "default",
    *,
    namespace: str | None = None,
    expires_in: float | timedelta | None = None,
    label: str = "",
) -> Operation[str]:
    """Create a token for the data of `tenant`. It needs the admin role.

    With `namespace`, the token gives access only to that namespace. With `expires_in`, it is
    refused after that many seconds.
    """
    tenant, label = check_string("tenant", tenant), check_string("label", label)
    namespace = None if namespace is None else check_string("namespace", namespace)
    lifetime_us = convert_microseconds("expires_in", expires_in, timedelta)
    return run_call(self._native.create_token(tenant, namespace, lifetime_us, label))


def sign_token(
    self: ClientBase,
    namespace: str | None = None,
    *,
    read_namespaces: Iterable[str] | None = None,
    read_only: bool = False,
    expires_in: float | timedelta = 3600.0,
) -> Operation[str]:
    """Sign a token with at most the rights of this client. The cluster does not store it.

    Args:
        namespace: The only namespace that the token may change. `None` stands for all.
        read_namespaces: At most 32 further namespaces, which it may only read.
        read_only: The token may change nothing.
        expires_in: Its lifetime, at most 7 days (a number is seconds). It ends no later than the
            token of this client.

    Raises:
        PermissionDeniedError: The token of this client lacks one of the rights.
    """
    namespace = None if namespace is None else check_string("namespace", namespace)
    names = [
        check_string("an item of read_namespaces", name)
        for name in check_list("read_namespaces", read_namespaces)
    ]
    if not isinstance(read_only, bool):
        raise create_type_error("read_only", "bool", read_only)
    lifetime_us = convert_positive_duration("expires_in", expires_in)
    if lifetime_us is None:
        raise create_type_error("expires_in", "seconds or a timedelta", expires_in)
    return run_call(self._native.sign_token(namespace, names, read_only, lifetime_us))


def revoke_signed_tokens(self: ClientBase, namespace: str) -> Operation[list[str]]:
    """End the tokens that have been signed for `namespace` so far, and those that they have signed.

    A signed token may not do this. The result names the nodes that could not be reached, and accept
    those tokens until they reach the cluster again.
    """
    return run_call(self._native.revoke_signed_tokens(check_string("namespace", namespace)))


def prefetch(
    self: ClientBase, namespace: str, *, max_bytes: int | None = None
) -> Operation[list[str]]:
    """Start to promote the most recently used groups of `namespace`, and return their names.

    Their total size is at most `max_bytes`, by default 64 MiB. This touches them.
    """
    max_bytes = check_optional_integer("max_bytes", max_bytes)
    return run_call(self._native.prefetch(check_string("namespace", namespace), None, max_bytes))


def _build_override_address(namespace: str) -> _native.OverrideAddress:
    return check_string("namespace", namespace), None, None


def set_target(
    self: ClientBase, namespace: str, target: Tier | timedelta | float | None
) -> Operation[None]:
    """Set the default of `Group.set_target` for the present and future groups of `namespace`."""
    return _overrides.set_target(self._native, _build_override_address(namespace), target)


def set_ttl(self: ClientBase, namespace: str, ttl: timedelta | float | None) -> Operation[None]:
    """Set the default of `Group.set_ttl` for the present and future groups of `namespace`."""
    return _overrides.set_ttl(self._native, _build_override_address(namespace), ttl)


def get_overrides(self: ClientBase, namespace: str) -> Operation[Overrides]:
    """Return the target and the TTL that are set for `namespace`."""
    return _overrides.get_overrides(self._native, _build_override_address(namespace))


def create_request_id(self: ClientBase) -> Operation[str]:
    """Issue a request ID in advance, so that a commit can be retried after the caller crashes."""
    return run_call(self._native.create_request_id())


def _iterate_names(listing: _Listing) -> Iterator[str]:
    cursor = ""
    while True:
        names, cursor = listing(cursor).wait()
        yield from names
        if not cursor:
            return


async def _iterate_names_async(listing: _Listing) -> AsyncIterator[str]:
    cursor = ""
    while True:
        names, cursor = await run_async(run_call(listing(cursor)))
        for name in names:
            yield name
        if not cursor:
            return


class Client(ClientBase):
    """A blocking client. Threads can share it, and a forked child reconnects by itself."""

    delete_namespace = make_blocking(delete_namespace)
    erase = make_blocking(erase)
    create_token = make_blocking(create_token)
    sign_token = make_blocking(sign_token)
    revoke_signed_tokens = make_blocking(revoke_signed_tokens)
    read_many = make_blocking(read_many)
    search = make_blocking(search)
    prefetch = make_blocking(prefetch)
    set_target = make_blocking(set_target)
    set_ttl = make_blocking(set_ttl)
    get_overrides = make_blocking(get_overrides)
    create_request_id = make_blocking(create_request_id)

    def group(self, namespace: str, name: str) -> Group:
        """Return a handle to a sibling group, which need not exist."""
        return Group(self._native, namespace, name)

    def list_groups(
        self,
        namespace: str,
        prefix: str = "",
        *,
        tags: NameRange | None = None,
        unmarked: bool = False,
    ) -> Iterator[str]:
        """Iterate in order over the names of the groups that start with `prefix`.

        Args:
            tags: Only groups with an object named `TAG_PREFIX` plus a tag in this range. The names
                are then in no order, and may repeat.
            unmarked: Only groups without the empty tag.
        """
        return _iterate_names(self._select_groups(namespace, prefix, tags, unmarked))

    def list_namespaces(self, prefix: str = "") -> Iterator[str]:
        """Iterate in order over the namespaces that start with `prefix`."""
        return _iterate_names(self._select_namespaces(prefix))

    def close(self) -> None:
        """Release the connections once running calls end. A later call reconnects."""
        self._native.close()

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


class AsyncClient(ClientBase):
    """`Client` for asyncio. It is not bound to one event loop."""

    delete_namespace = make_async(delete_namespace)
    erase = make_async(erase)
    create_token = make_async(create_token)
    sign_token = make_async(sign_token)
    revoke_signed_tokens = make_async(revoke_signed_tokens)
    read_many = make_async(read_many)
    search = make_async(search)
    prefetch = make_async(prefetch)
    set_target = make_async(set_target)
    set_ttl = make_async(set_ttl)
    get_overrides = make_async(get_overrides)
    create_request_id = make_async(create_request_id)

    def group(self, namespace: str, name: str) -> AsyncGroup:
        """Return a handle to a sibling group, which need not exist."""
        return AsyncGroup(self._native, namespace, name)

    def list_groups(
        self,
        namespace: str,
        prefix: str = "",
        *,
        tags: NameRange | None = None,
        unmarked: bool = False,
    ) -> AsyncIterator[str]:
        """`Client.list_groups` for asyncio."""
        return _iterate_names_async(self._select_groups(namespace, prefix, tags, unmarked))

    def list_namespaces(self, prefix: str = "") -> AsyncIterator[str]:
        """Iterate in order over the namespaces that start with `prefix`."""
        return _iterate_names_async(self._select_namespaces(prefix))

    async def close(self) -> None:
        """Release the connections once running calls end. A later call reconnects."""
        self._native.close()

    async def __aenter__(self) -> AsyncClient:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()
