"""A session for the OpenAI Agents SDK. It needs the extra `tiermem[openai-agents]`.

The methods with a leading underscore that this module never calls are hooks. The wrappers of the
SDK look them up on a session, and without them fall back to sequences of calls that lose items.
"""

from __future__ import annotations

import asyncio
import copy
import weakref
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple, Protocol, TypeVar

from agents import SessionABC, SessionSettings, TResponseInputItem
from agents.memory.session import _compaction_tail, _CompactionSnapshot, await_session_mutation
from agents.memory.session_settings import coerce_session_settings, resolve_session_limit

from . import _session_callers as callers
from . import _session_items as session_items
from ._adapter import MAX_ATTEMPT_COUNT, Namespace
from ._arguments import create_type_error
from ._checked_coroutine import check_on_call, check_on_lookup
from ._client import AsyncClient, Client
from ._errors import ConflictError, InvalidArgumentError, OutcomeUnknownError, TiermemError
from ._operation import Operation, run_async
from ._session_callers import CompactionRefusedError
from ._session_exchange import ModelExchange

__all__ = ["CompactionRefusedError", "ItemCodec", "SessionSnapshot", "TiermemSession"]

_Result = TypeVar("_Result")

_mutation_locks: weakref.WeakValueDictionary[tuple[object, ...], asyncio.Lock]
_mutation_locks = weakref.WeakValueDictionary()

_UNVERIFIED_TAIL_ID = 1
"""No item has it, so the SDK skips the compaction of a run with this ID, but after its snapshot."""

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


class _Exchange(NamedTuple):
    """A response of the model, whose stored items end at `tail_id`.

    Attributes:
        summary_ids: The stored items that summarize only items of this response.
    """

    response_id: str | None
    tail_id: int | None
    content: ModelExchange
    summary_ids: tuple[int, ...] = ()


class TiermemSession(SessionABC):
    """The history of one conversation, in the group `session_id` of `namespace`."""

    # If this hook is a tuple, the SDK compacts only through `_get_compaction_snapshot`.
    _compaction_scope = ("tiermem",)
    _latest_exchange: _Exchange | None = None
    _has_encrypting_wrapper = False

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
        if (compaction := callers.find_compaction()) and compaction.is_automatic:
            self._latest_exchange = _Exchange(
                compaction.response_id, compaction.wrapper._tail_id, compaction.model_exchange
            )
        # The SDK compacts after a run only if its read, appends and snapshot agree on the tail ID.
        run_tail = _compaction_tail.get()
        run_history = callers.begin_run_history(self._group)
        if limit == 0 and not run_tail and not run_history:
            return []
        item_count = None if limit is None or limit < 0 else max(limit, 1)
        tail = await run_async(session_items.read_tail(self._group, item_count))
        if run_tail:
            run_tail.row_id = tail.compute_id()
        if run_history:
            run_history.set_tail_id(tail.compute_id())
        return [] if limit == 0 else _decode_items(self._item_codec, tail.items)

    @check_on_call(lambda self: callers.check_append(self._group))
    async def add_items(self, items: list[TResponseInputItem]) -> None:
        """Append `items` atomically.

        The compaction item of a run's model is omitted if another writer has changed the history
        during that run, because it would restore removed items, or hide new ones.
        """
        callers.check_append(self._group)
        items = _check_items(items)
        self._has_encrypting_wrapper |= any(map(_is_envelope, items))
        if values := _encode_items(self._item_codec, items):
            history, indexes = callers.find_run_append(self._group, len(values))
            append = session_items.append_values(
                self._group,
                values,
                indexes,
                history.tail_id,
                callers.create_omission_callback(indexes),
            )
            previous_id, tail_id = await self._run_mutation(append)
            history.set_tail_id(tail_id if history.tail_id == previous_id else None)
            if run_tail := _compaction_tail.get():
                run_tail.row_id = tail_id if run_tail.row_id == previous_id else _UNVERIFIED_TAIL_ID

    @check_on_call(lambda self: self._check_pop_call())
    async def pop_item(self) -> TResponseInputItem | None:
        """Remove and return the newest item. Concurrent callers get different items."""
        return await self._pop_item_with_permit(callers.PopPermit())

    @check_on_call(lambda self: callers.check_deletion_call(self._group, "clear_session"))
    async def clear_session(self) -> None:
        """Delete all items. The group goes too, unless it has other objects, a TTL or a target."""
        callers.check_deletion(self._group)
        await self._run_mutation(session_items.clear_items(self._group))

    async def get_snapshot(self) -> SessionSnapshot:
        """Return all items, whatever the default limit, and the version for `replace_items`."""
        callers.check_read(self._group, None)
        tail = await run_async(session_items.read_tail(self._group, None))
        return SessionSnapshot(_decode_items(self._item_codec, tail.items), tail.version)

    @check_on_lookup(lambda self: self._detect_encrypting_wrapper())
    async def replace_items(
        self, items: list[TResponseInputItem], *, if_version: int | None = None
    ) -> int:
        """Replace all items in one commit, and return the new version.

        Raises:
            ConflictError: The version of the session is not `if_version`. Nothing has changed.
            InvalidArgumentError: An `EncryptedSession` would not return `items`.
        """
        if if_version is None:
            callers.check_deletion(self._group)
        items = _check_items(items)
        values = _encode_items(self._item_codec, items)
        if not all(map(_is_envelope, items)) and await self._is_encrypted():
            raise InvalidArgumentError(
                f"session {self._group.name!r} belongs to an EncryptedSession, which does not "
                "encrypt the items of replace_items, and would never return them. Pass only "
                "encrypted items of get_snapshot, or encrypt with TiermemSession(codec=...)"
            )
        return await self._run_mutation(session_items.replace_all(self._group, values, if_version))

    # The SDK compares these with the methods of a subclass before it uses the matching hook.
    _windowed_get_items = get_items
    _validatable_pop = pop_item

    def _detect_encrypting_wrapper(self) -> None:
        self._has_encrypting_wrapper |= callers.is_lookup_by_encryption()

    async def _is_encrypted(self) -> bool:
        """Return whether an `EncryptedSession` uses this object, or has stored the newest item."""
        if self._has_encrypting_wrapper:
            return True
        tail = await run_async(session_items.read_tail(self._group, 1))
        if not tail.objects:
            return callers.is_wrapped_by_encryption(self)
        # `replace_items` also replaces a history that the codec cannot decode.
        with suppress(Exception):
            return any(map(_is_envelope, _decode_items(self._item_codec, tail.items)))
        return any(map(_is_envelope, tail.items))

    def _check_pop_call(self) -> Awaitable[TResponseInputItem | None] | None:
        permit = callers.check_deletion_call(self._group, "pop_item")
        return self._pop_item_with_permit(permit) if permit else None

    async def _pop_item_with_permit(self, permit: callers.PopPermit) -> TResponseInputItem | None:
        await permit.raise_refusal()
        try:
            pop = await self._pop_validated_item(callers.find_pop_validator())
        except TiermemError:
            callers.permit_pop_retry(self._group)
            raise
        if pop:
            permit.undo_actions.append(partial(self._undo_pop, pop))
        await permit.raise_refusal()
        return pop.item if pop else None

    async def _undo_pop(self, pop: session_items.Pop) -> None:
        try:
            await self._run_mutation(session_items.undo_pop(self._group, pop))
        except TiermemError as cause:
            error = OutcomeUnknownError(
                f"a second pop of session {self._group.name!r} was refused, and the first one may "
                f"stay in effect; the attribute popped_item of this error has its item: {cause}"
            )
            vars(error)["popped_item"] = pop.item
            raise error from cause

    async def _pop_item_with_validation(
        self, validate: Callable[[TResponseInputItem], None] | None = None
    ) -> TResponseInputItem | None:
        pop = await self._pop_validated_item(validate)
        return pop.item if pop else None

    async def _pop_validated_item(
        self, validate: Callable[[TResponseInputItem], None] | None
    ) -> session_items.Pop | None:
        """Pop the newest item, unless the codec or `validate` raises an exception for it."""
        callers.check_deletion(self._group)

        def decode_item(value: Any) -> TResponseInputItem:
            item = _decode_items(self._item_codec, [value])[0]
            if validate:
                validate(item)
            elif _is_envelope(item):
                # An `EncryptedSession` with a wrong key pops until the session is empty.
                raise InvalidArgumentError(
                    f"the newest item of session {self._group.name!r} is encrypted, and no "
                    "EncryptedSession can check its key, so it is not popped. Call pop_item of the "
                    "EncryptedSession, and await it in the same task in each class in between"
                )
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
        # A codec may change its argument, and `tail.items` is decoded again later.
        items = _decode_items(self._item_codec, copy.deepcopy(tail.items))
        if compaction and compaction.is_forced and not compaction.is_automatic and tail.is_complete:
            self._select_summarized_items(compaction, tail)  # A refusal saves the model call.

        end_index = len(items)
        if (
            self._item_codec
            and compaction
            and compaction.is_automatic
            and not compaction.decryptors
        ):
            # The model has seen the turn of this run before the codec changed it, so it stays.
            end_index = compaction.model_exchange.find_last_turn_end(items)
        has_kept_items = end_index < len(items)

        def is_expired(value: Any) -> bool:
            return prune_prefix is not None and prune_prefix(
                _decode_items(self._item_codec, [value])[0]
            )

        async def replace_suffix(start: int, output: list[TResponseInputItem]) -> bool:
            values, exchange = _encode_items(self._item_codec, output), self._latest_exchange
            if compaction and not compaction.is_automatic:
                prefix = self._select_summarized_items(compaction, tail)
                first_index, replaced = 0, slice(len(prefix))
                operation = session_items.replace_prefix(self._group, prefix, values)
            else:
                first_index = int(tail.objects[start].name) if start < len(tail.objects) else 0
                replaced = slice(start, end_index)
                suffix = values + session_items.encode_items(tail.items[end_index:])
                operation = session_items.replace_suffix(
                    self._group, tail, start, suffix, is_expired if prune_prefix else None
                )
            is_covered = compaction and self._matches_latest_exchange(compaction, tail, replaced)
            version = await self._run_mutation(operation)
            if version and values and is_covered and exchange and exchange is self._latest_exchange:
                item_ids = session_items.compute_item_ids(version, first_index, len(values))
                self._latest_exchange = exchange._replace(
                    tail_id=item_ids[-1], summary_ids=item_ids
                )
            return bool(version)

        # The SDK summarizes an incomplete snapshot from its items, and not from the response.
        is_complete = tail.is_complete and not has_kept_items
        return _CompactionSnapshot(
            items[:end_index], is_complete, replace_suffix, tail_id=tail.compute_id()
        )

    def _matches_latest_exchange(
        self, compaction: callers.Compaction, history: session_items.Tail, selection: slice
    ) -> bool:
        """Return whether the latest response has all selected items, and ends at the last one."""
        exchange = self._latest_exchange
        item_ids = [stored.compute_id() for stored in history.objects[selection]]
        if not exchange or item_ids[-1:] != [exchange.tail_id]:
            return False
        pairs = zip(item_ids, history.items[selection], strict=True)
        values = [value for item_id, value in pairs if item_id not in exchange.summary_ids]
        items = _decode_items(self._item_codec, copy.deepcopy(values))
        for decrypt_item in compaction.decryptors:
            items = [item for item in map(decrypt_item, items) if item is not None]
        return exchange.content.contains_items(items)

    def _select_summarized_items(
        self, compaction: callers.Compaction, history: session_items.Tail
    ) -> list[session_items.StoredItem]:
        """Return the prefix of `history` that the summary of a manual `compaction` covers."""
        objects, exchange = history.objects, self._latest_exchange
        advice = "Omit response_id, and use the mode input or auto"
        if compaction.response_id is None:
            settings = self.session_settings, compaction.outer_settings
            limits = [resolve_session_limit(None, value) for value in settings]
            if not (hiding := [n for n in limits if n is not None and 0 <= n < len(objects)]):
                return objects
            reason = f"the default limit {hiding[0]} hides some of its {len(objects)} items"
            advice = "Compact it through a TiermemSession without a limit"
        elif (
            exchange
            and exchange.response_id == compaction.response_id
            and exchange.tail_id not in (None, _UNVERIFIED_TAIL_ID)
        ):
            item_ids = [stored.compute_id() for stored in objects]
            if exchange.tail_id not in item_ids:
                raise ConflictError(
                    f"items of response {exchange.response_id!r} have been removed from session "
                    f"{self._group.name!r} or summarized, so the compaction is not stored. {advice}"
                )
            item_count = item_ids.index(exchange.tail_id) + 1
            if self._matches_latest_exchange(compaction, history, slice(item_count)):
                return objects[:item_count]
            reason = f"a limit or a filter has hidden some of {item_count} items from its response"
        else:
            reason = (
                f"response {compaction.response_id!r} is not that of the latest run on this "
                "object, or another writer has changed the session during that run"
            )
        raise CompactionRefusedError(
            f"a compaction of session {self._group.name!r} could delete items without a summary, "
            f"because {reason}. {advice}"
        )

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


def _is_envelope(item: object) -> bool:
    """Return whether `item` has the form in which an `EncryptedSession` stores its items."""
    return isinstance(item, dict) and item.get("__enc__") == 1 and "payload" in item


def _is_custom_method(session: object, name: str) -> bool:
    """Return whether the application defines the method. `functools.wraps` does not hide that."""
    module = getattr(getattr(session, name), "__globals__", {}).get("__name__")
    return module not in _SESSION_MODULES


def _check_items(items: list[TResponseInputItem]) -> list[TResponseInputItem]:
    # These would be stored as characters or keys, and reads skip a stored `None`.
    if isinstance(items, str | bytes | Mapping):
        raise create_type_error("items", "a list of items", items)
    if None in (items := list(items)):
        raise create_type_error("each element of items", "an item", None)
    return items


def _encode_items(codec: ItemCodec | None, items: list[TResponseInputItem]) -> list[bytes]:
    items = _check_items(items)
    return session_items.encode_items(items if codec is None else _apply_codec(codec.encode, items))


def _decode_items(codec: ItemCodec | None, values: list[Any]) -> list[TResponseInputItem]:
    return values if codec is None else _apply_codec(codec.decode, values)


def _apply_codec(method: Callable[[Any], Any], values: list[Any]) -> list[Any]:
    results = list(map(method, values))
    # Reads skip a stored `None`, so the item would be lost without an error.
    if None in results:
        raise create_type_error("the result of a codec method", "an item or its stored form", None)
    return results
