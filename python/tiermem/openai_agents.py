"""A session for the OpenAI Agents SDK. It needs the extra `tiermem[openai-agents]`.

The methods with a leading underscore that this module never calls are hooks. The wrappers of the
SDK look them up on a session, and without them fall back to sequences of calls that lose items.
"""

from __future__ import annotations

import asyncio
import weakref
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple, Protocol, TypeVar

from agents import SessionABC, SessionSettings, TResponseInputItem
from agents.memory.session import _compaction_tail, _CompactionSnapshot, await_session_mutation
from agents.memory.session_settings import coerce_session_settings, resolve_session_limit

from . import _session_callers as callers
from . import _session_items as session_items
from ._adapter import MAX_ATTEMPT_COUNT, Namespace
from ._arguments import create_type_error
from ._checked_coroutine import check_on_call
from ._client import AsyncClient, Client
from ._errors import ConflictError, TiermemError
from ._operation import Operation, run_async
from ._session_callers import CompactionRefusedError

__all__ = ["CompactionRefusedError", "ItemCodec", "SessionSnapshot", "TiermemSession"]

_Result = TypeVar("_Result")

_mutation_locks: weakref.WeakValueDictionary[tuple[object, ...], asyncio.Lock]
_mutation_locks = weakref.WeakValueDictionary()

_TAIL_ID = 1
"""The SDK compacts automatically only if the append and the snapshot report one positive tail ID.

The ID distinguishes branches. A session has one branch, and its version detects other writers.
"""

_SESSION_MODULES = {__name__, callers.COMPACTION_MODULE, callers.ENCRYPTION_MODULE}


class ItemCodec(Protocol):
    """Converts each item of a session to its stored form and back, for example to encrypt it.

    An exception of either method fails the call of the session, and changes no stored item.
    """

    def encode(self, item: TResponseInputItem, /) -> Any:
        """Return the value to store: anything but `None` that `json.dumps` accepts."""

    def decode(self, value: Any, /) -> TResponseInputItem:
        """Return the item for a stored `value`, which may have been stored without this codec."""


class SessionSnapshot(NamedTuple):
    """All items of a session at `version`, which is 0 if its group does not exist."""

    items: list[TResponseInputItem]
    version: int


class TiermemSession(SessionABC):
    """The history of one conversation, in the group `session_id` of `namespace`."""

    # If this hook is a tuple, the SDK compacts only through `_get_compaction_snapshot`.
    _compaction_scope = ("tiermem",)

    def __init__(
        self,
        session_id: str,
        client: Client | AsyncClient,
        *,
        namespace: str = "openai-agents",
        session_settings: SessionSettings | dict[str, Any] | None = None,
        codec: ItemCodec | None = None,
    ) -> None:
        if codec is not None and not (hasattr(codec, "encode") and hasattr(codec, "decode")):
            raise create_type_error("codec", "an object with the methods encode and decode", codec)
        self.session_id = session_id
        self.session_settings = coerce_session_settings(session_settings or {})
        self._group = Namespace(client, namespace).get_group(session_id)
        self._client = client
        self._item_codec = codec

    async def get_items(self, limit: int | None = None) -> list[TResponseInputItem]:
        """Return the newest `limit` items, oldest first. A negative `limit` returns all."""
        callers.check_read(self._group, limit)
        limit = resolve_session_limit(limit, self.session_settings)
        # The runner needs the applied limit to drop a tool output whose call was cut off.
        if history_window := self._take_history_window():
            history_window.limit = limit
        _report_tail_id()
        if limit == 0:
            return []
        item_count = None if limit is None or limit < 0 else limit
        tail = await run_async(session_items.read_tail(self._group, item_count))
        return _decode_items(self._item_codec, tail.items)

    @check_on_call(lambda self: callers.check_append(self._group))
    async def add_items(self, items: list[TResponseInputItem]) -> None:
        """Append `items` atomically."""
        callers.check_append(self._group)
        _report_tail_id()
        if values := _encode_items(self._item_codec, items):
            await self._run_mutation(session_items.append_values(self._group, values))

    @check_on_call(lambda self: callers.check_deletion_call(self._group, "pop_item"))
    async def pop_item(self) -> TResponseInputItem | None:
        """Remove and return the newest item. Concurrent callers get different items."""
        try:
            return await self._pop_item_with_validation(callers.find_pop_validator())
        except TiermemError:
            callers.permit_pop_retry(self._group)
            raise

    @check_on_call(lambda self: callers.check_deletion_call(self._group, "clear_session"))
    async def clear_session(self) -> None:
        """Delete all items. The group is deleted too, unless it has a TTL or a target."""
        callers.check_deletion(self._group)
        await self._run_mutation(session_items.clear_items(self._group))

    async def get_snapshot(self) -> SessionSnapshot:
        """Return all items, whatever the default limit, and the version for `replace_items`."""
        callers.check_read(self._group, None)
        tail = await run_async(session_items.read_tail(self._group, None))
        return SessionSnapshot(_decode_items(self._item_codec, tail.items), tail.version)

    async def replace_items(
        self, items: list[TResponseInputItem], *, if_version: int | None = None
    ) -> int:
        """Replace all items in one commit, and return the new version.

        Raises:
            ConflictError: The version of the session is not `if_version`. Nothing has changed.
        """
        if if_version is None:
            callers.check_deletion(self._group)
        values = _encode_items(self._item_codec, items)
        return await self._run_mutation(session_items.replace_all(self._group, values, if_version))

    # The SDK compares these with the methods of a subclass before it uses the matching hook.
    _windowed_get_items = get_items
    _validatable_pop = pop_item

    async def _pop_item_with_validation(
        self, validate: Callable[[TResponseInputItem], None] | None = None
    ) -> TResponseInputItem | None:
        """Pop the newest item, unless the codec or `validate` raises an exception for it."""
        callers.check_deletion(self._group)

        def decode_item(value: Any) -> TResponseInputItem:
            item = _decode_items(self._item_codec, [value])[0]
            if validate:
                validate(item)
            return item

        return await self._run_mutation(session_items.pop_item(self._group, decode_item))

    async def _get_compaction_snapshot(
        self, limit: int, *, prune_prefix: Callable[[TResponseInputItem], bool] | None = None
    ) -> _CompactionSnapshot | None:
        """Read the newest `limit` items, with a function that replaces them in one commit."""
        compaction = callers.find_compaction()
        wrapped_session = compaction.wrapper.underlying_session if compaction else self
        try:
            self._check_bypassed_methods(wrapped_session)
            if _is_custom_method(self, "get_items"):
                tail = await self._read_verified_tail(limit)
            else:
                tail = await run_async(session_items.read_tail(self._group, limit))
        except CompactionRefusedError:
            # Without a snapshot, the SDK skips the compaction, which its trigger has declined.
            if compaction and not compaction.is_due:
                return None
            raise
        items = _decode_items(self._item_codec, tail.items)

        def is_expired(value: Any) -> bool:
            return prune_prefix is not None and prune_prefix(
                _decode_items(self._item_codec, [value])[0]
            )

        async def replace_suffix(start: int, output: list[TResponseInputItem]) -> bool:
            values = _encode_items(self._item_codec, output)
            if compaction and not compaction.is_automatic:
                await self._run_mutation(session_items.replace_prefix(self._group, tail, values))
                return True
            return await self._run_mutation(
                session_items.replace_suffix(
                    self._group, tail, start, values, is_expired if prune_prefix else None
                )
            )

        return _CompactionSnapshot(items, tail.is_complete, replace_suffix, tail_id=_TAIL_ID)

    def _check_bypassed_methods(self, session: Any) -> None:
        """Refuse a compaction whose commit would bypass a custom method of `session` or below."""
        names = ["add_items", "clear_session"] + ([] if session is self else ["get_items"])
        for name in names:
            if _is_custom_method(session, name):
                reason = f"{type(session).__name__} has its own {name}"
                raise callers.create_refusal(self._group, reason)
        # A proxy with `__getattr__` returns the bound methods of its target.
        if not isinstance(session.add_items.__self__, TiermemSession):
            self._check_bypassed_methods(session.underlying_session)

    async def _read_verified_tail(self, limit: int) -> session_items.Tail:
        """Refuse a compaction if a custom `get_items` hides or changes items that it replaces."""
        tail = await run_async(session_items.read_tail(self._group, limit))
        for _ in range(MAX_ATTEMPT_COUNT):
            expected = [await TiermemSession.get_items(self, count) for count in (None, limit)]
            actual = [await self.get_items(count) for count in (None, limit)]
            previous_tail, tail = tail, await run_async(session_items.read_tail(self._group, limit))
            if tail.objects != previous_tail.objects:
                continue
            if actual != expected:
                reason = f"{type(self).__name__}.get_items does not return the stored items"
                raise callers.create_refusal(self._group, reason)
            return tail
        raise ConflictError(f"{self._group!r} changed during all {MAX_ATTEMPT_COUNT} reads")

    async def _run_mutation(self, operation: Operation[_Result]) -> _Result:
        """Run the mutations of one session and event loop in turn, so that they do not conflict."""
        key = asyncio.get_running_loop(), self._client, self._group.namespace, self._group.name
        lock = _mutation_locks.setdefault(key, asyncio.Lock())

        async def run_with_lock() -> _Result:
            try:
                await asyncio.wait_for(lock.acquire(), self._client._timeout.total_seconds())
            except asyncio.TimeoutError:
                # Commits are conditional, so they are also correct without the lock. During an
                # outage, a mutation thus does not wait for the timeouts of all earlier ones.
                return await run_async(operation)
            try:
                return await run_async(operation)
            finally:
                lock.release()

        return await await_session_mutation(run_with_lock())


def _report_tail_id() -> None:
    if compaction_tail := _compaction_tail.get():
        compaction_tail.row_id = _TAIL_ID


def _is_custom_method(session: object, name: str) -> bool:
    """Return whether the application defines the method. `functools.wraps` does not hide that."""
    module = getattr(getattr(session, name), "__globals__", {}).get("__name__")
    return module not in _SESSION_MODULES


def _encode_items(codec: ItemCodec | None, items: list[TResponseInputItem]) -> list[bytes]:
    # These would be stored as characters or keys, and reads skip a stored `None`.
    if isinstance(items, str | bytes | Mapping):
        raise create_type_error("items", "a list of items", items)
    if None in (items := list(items)):
        raise create_type_error("each element of items", "an item", None)
    return session_items.encode_items(items if codec is None else _apply_codec(codec.encode, items))


def _decode_items(codec: ItemCodec | None, values: list[Any]) -> list[TResponseInputItem]:
    return values if codec is None else _apply_codec(codec.decode, values)


def _apply_codec(method: Callable[[Any], Any], values: list[Any]) -> list[Any]:
    results = list(map(method, values))
    # Reads skip a stored `None`, so the item would be lost without an error.
    if None in results:
        raise create_type_error("the result of a codec method", "an item or its stored form", None)
    return results
