"""A session for the OpenAI Agents SDK. It needs the extra `tiermem[openai-agents]`.

The methods with a leading underscore that this module never calls are hooks. The wrappers of the
SDK look them up on a session, and without them fall back to sequences of calls that are not atomic.
"""

from __future__ import annotations

import asyncio
import logging
import uuid
import weakref
from collections.abc import Callable, Mapping
from contextlib import suppress
from contextvars import ContextVar
from dataclasses import dataclass
from datetime import timedelta
from typing import Any, NamedTuple, Protocol, TypeVar

from agents import RunContextWrapper, SessionABC, SessionSettings, TResponseInputItem
from agents.memory.openai_responses_compaction_session import _ALL_SESSION_ITEMS_LIMIT
from agents.memory.session import _compaction_tail, _CompactionSnapshot, await_session_mutation
from agents.memory.session_settings import coerce_session_settings, resolve_session_limit

from . import _session_items as session_items
from . import _session_removals as removals
from . import _session_runs as runs
from ._adapter import NamespaceRouter
from ._arguments import check_optional_integer, convert_positive_duration, create_type_error
from ._client import AsyncClient, Client
from ._errors import ConflictError, InvalidArgumentError, TiermemError
from ._operation import Operation, run_async
from ._types import Put

__all__ = ["CompactionRefusedError", "ItemCodec", "SessionSnapshot", "TiermemSession"]

_Result = TypeVar("_Result")

_logger = logging.getLogger(__name__)

_mutation_locks: weakref.WeakValueDictionary[tuple[object, ...], asyncio.Lock]
_mutation_locks = weakref.WeakValueDictionary()

_UNVERIFIED_TAIL_ID = 1
"""No item has it, so the SDK skips the compaction of a run with this ID, but after its snapshot."""

_COMPACTION_SCOPE = ("tiermem",)
_HAS_INPUT_HOOK = hasattr(_CompactionSnapshot, "input_is_current")
"""From version 0.32 on, the SDK calls that hook if it has summarized items, and not a response."""


class CompactionRefusedError(TiermemError):
    """A compaction would remove items that its summary lacks, so the stored items are unchanged."""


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


@dataclass
class _SummaryInput:
    """Only a manual compaction reads its input after its snapshot, in the same task."""

    session_key: str
    item_count: int
    is_read: bool = False

    def record_read(self, limit: int | None) -> None:
        self.is_read = True
        if limit is not None and limit >= 0:
            self.item_count = min(self.item_count, limit)


_summary_input: ContextVar[_SummaryInput | None] = ContextVar("summary_input", default=None)


class TiermemSession(SessionABC):
    """The history of one conversation, in the group `group_prefix + session_id` of `namespace`.

    `namespace` may be a function of `session_id`.
    An item that a call removes stays restorable for `removed_item_ttl` (a number is seconds).
    """

    _run_start_index = 0
    """The index after the items that the latest run of a compaction session has read."""
    _has_codec_changed_run = False
    """Whether the codec has changed an item that this run has appended."""
    _has_run_read_all = False
    """Whether no limit has hidden an item from this run."""
    _response_tail_id: int | None = None
    """The ID of the newest item that the response of this run covers, if it covers all before."""

    def __init__(
        self,
        session_id: str,
        client: Client | AsyncClient,
        *,
        namespace: str | Callable[[str], str] = "openai-agents",
        group_prefix: str = "",
        session_settings: SessionSettings | dict[str, Any] | None = None,
        codec: ItemCodec | None = None,
        removed_item_ttl: timedelta | float = timedelta(days=1),
    ) -> None:
        if codec is not None and not (hasattr(codec, "encode") and hasattr(codec, "decode")):
            raise create_type_error("codec", "an object with the methods encode and decode", codec)
        if not (ttl_us := convert_positive_duration("removed_item_ttl", removed_item_ttl)):
            raise create_type_error("removed_item_ttl", "timedelta or seconds", removed_item_ttl)
        self.session_id = session_id
        self.session_settings = coerce_session_settings(session_settings or {})
        router = NamespaceRouter(client, namespace, group_prefix)
        self._group = router.resolve_key(session_id).get_group(session_id)
        self._client, self._key = client, uuid.uuid4().hex
        self._item_codec = codec
        self._removed_item_ttl = timedelta(microseconds=ttl_us)

    async def get_items(
        self, limit: int | None = None, *, wrapper: RunContextWrapper[Any] | None = None
    ) -> list[TResponseInputItem]:
        """Return the newest `limit` items, oldest first. A negative `limit` returns all."""
        input_context = wrapper if wrapper and runs.is_input_read(wrapper, limit) else None
        limit = resolve_session_limit(limit, self.session_settings)
        if (summary_input := _summary_input.get()) and summary_input.session_key == self._key:
            summary_input.record_read(limit)
        # The runner needs the applied limit to drop a tool output whose call was cut off.
        if history_window := self._take_history_window():
            history_window.limit = limit
        # The SDK compacts after a run only if its read, appends and snapshot agree on the tail ID.
        run_tail = _compaction_tail.get()
        if limit == 0 and not run_tail and not input_context:
            return []
        tail = await self._read_tail(None if limit is None or limit < 0 else max(limit, 1))
        if run_tail:
            run_tail.row_id = tail.compute_id()
            self._run_start_index, self._has_codec_changed_run = tail.next_index, False
            self._has_run_read_all = tail.is_complete and not (limit == 0 and tail.items)
        if input_context:
            runs.set_tail_id(input_context, self._key, tail.compute_id())
        return [] if limit == 0 else _decode_items(self._item_codec, tail.items)

    async def add_items(
        self, items: list[TResponseInputItem], *, wrapper: RunContextWrapper[Any] | None = None
    ) -> None:
        """Append `items` atomically.

        The compaction item of a run's model is omitted if another writer has changed the history
        during that run, because it would repeat removed items, or hide new ones.
        """
        if not (items := _check_items(items)):
            return
        values = _encode_items(self._item_codec, items)
        if run_tail := _compaction_tail.get():
            append = runs.append_run_items(self._group, items, values, run_tail.row_id)
            if self._item_codec:
                stored = [session_items.decode_value(value) for value in values]
                self._has_codec_changed_run |= _decode_items(self._item_codec, stored) != items
            self._response_tail_id = None
            run_tail.row_id = await self._run_mutation(append) or _UNVERIFIED_TAIL_ID
            self._response_tail_id = run_tail.row_id if self._has_run_read_all else None
        elif wrapper:
            tail_id = runs.get_tail_id(wrapper, self._key)
            append = runs.append_run_items(self._group, items, values, tail_id)
            runs.set_tail_id(wrapper, self._key, await self._run_mutation(append))
        else:
            await self._run_mutation(session_items.append_values(self._group, values))

    async def pop_item(
        self, *, wrapper: RunContextWrapper[Any] | None = None
    ) -> TResponseInputItem | None:
        """Remove and return the newest item. Concurrent callers get different items."""
        return await self._pop_item_with_validation()

    async def clear_session(self, *, wrapper: RunContextWrapper[Any] | None = None) -> None:
        """Remove all items. `purge_items` deletes them at once."""
        await self._run_mutation(removals.replace_all(self._group, [], self._removed_item_ttl))

    async def get_snapshot(self) -> SessionSnapshot:
        """Return all items, whatever the default limit, and the version for `replace_items`."""
        tail = await self._read_tail(None)
        return SessionSnapshot(_decode_items(self._item_codec, tail.items), tail.version)

    async def replace_items(
        self,
        items: list[TResponseInputItem],
        *,
        if_version: int | None = None,
        allow_plaintext: bool = False,
    ) -> int:
        """Replace all items atomically, and return the new version.

        Args:
            allow_plaintext: No `EncryptedSession` wraps this session, so it accepts unencrypted
                `items` also if it is empty, or if its newest item is encrypted.

        Raises:
            ConflictError: The version of the session is not `if_version`. Nothing has changed.
            InvalidArgumentError: An `EncryptedSession` would not return `items`.
        """
        items, if_version = _check_items(items), check_optional_integer("if_version", if_version)
        values = _encode_items(self._item_codec, items)
        if not (allow_plaintext or all(map(_is_envelope, items))):
            await self._check_plaintext_history(if_version)
        ttl = self._removed_item_ttl
        return await self._run_mutation(removals.replace_all(self._group, values, ttl, if_version))

    async def restore_items(self, removal_count: int | None = None) -> int:
        """Put removed items back at their positions, and return their count. No item is removed.

        Args:
            removal_count: Undo only so many of the latest pops, clears and replacements.
        """
        if check_optional_integer("removal_count", removal_count) == 0:
            return 0
        return await self._run_mutation(removals.restore_items(self._group, removal_count))

    async def purge_items(self) -> int:
        """Delete the removed items at once, and return their count.

        The group is deleted too, unless it has items, other objects, a TTL or a target.
        """
        return await self._run_mutation(removals.purge_items(self._group))

    # The SDK compares these with the methods of a subclass before it uses the matching hook.
    _windowed_get_items = get_items
    _validatable_pop = pop_item

    @property
    def _compaction_scope(self) -> tuple[str] | None:
        """If this hook is a tuple, the SDK compacts only through `_get_compaction_snapshot`.

        That would bypass an override, so the SDK then calls the public methods, as for its stores.
        """
        has_override = any(
            getattr(getattr(self, name), "__func__", None) is not getattr(TiermemSession, name)
            for name in ("get_items", "add_items", "clear_session")
        )
        return None if has_override else _COMPACTION_SCOPE

    async def _pop_item_with_validation(
        self, validate: Callable[[TResponseInputItem], None] | None = None
    ) -> TResponseInputItem | None:
        """Pop the newest item, unless the codec or `validate` raises an exception for it."""

        def decode_item(value: Any) -> TResponseInputItem:
            (item,) = _decode_items(self._item_codec, [value])
            if validate:
                validate(item)
            return item

        pop = removals.pop_item(self._group, decode_item, self._removed_item_ttl)
        item: TResponseInputItem | None = await self._run_mutation(pop)
        return item

    async def _get_compaction_snapshot(
        self, limit: int, *, prune_prefix: Callable[[TResponseInputItem], bool] | None = None
    ) -> _CompactionSnapshot | None:
        """Read the newest `limit` items, with a function that replaces them atomically."""
        if self._compaction_scope is None:
            return None
        tail = await run_async(session_items.read_tail(self._group, limit))
        is_manual, end = limit == _ALL_SESSION_ITEMS_LIMIT, len(tail.items)
        if self._has_codec_changed_run and not is_manual:
            # The SDK summarizes only items that equal those of the model, so this turn stays.
            end = sum(int(stored.name) < self._run_start_index for stored in tail.objects)

        def is_expired(value: Any) -> bool:
            return bool(prune_prefix and prune_prefix(_decode_items(self._item_codec, [value])[0]))

        response_tail_id, summary_input = self._response_tail_id, _SummaryInput(self._key, end)
        _summary_input.set(summary_input)
        # An `EncryptedSession`, which passes `prune_prefix`, does not forward the hook.
        is_input_summary = not _HAS_INPUT_HOOK or prune_prefix is not None

        def record_input_summary(item_count: int) -> bool:
            nonlocal is_input_summary
            is_input_summary = True
            return True

        async def replace_suffix(start: int, output: list[TResponseInputItem]) -> bool:
            is_response_summary = summary_input.is_read and not is_input_summary
            item_ids = [
                session_items.compute_item_id(s.version, s.name) for s in tail.objects[:end]
            ]
            if is_response_summary and response_tail_id not in item_ids:
                raise CompactionRefusedError(
                    f"the response may lack or repeat items of {self._group!r}, because it is not "
                    "that of the latest run of this session object, or a limit or another writer "
                    "has affected that run. Omit response_id"
                )
            covered_count = (
                item_ids.index(response_tail_id or 0) + 1 if is_response_summary else end
            )
            if summary_input.item_count < end:
                raise CompactionRefusedError(
                    f"the limit {summary_input.item_count} has hidden some of the {end} items of "
                    f"{self._group!r} from the compaction; use sessions without a default limit"
                )
            operation = removals.replace_snapshot(
                self._group,
                tail,
                slice(start, covered_count),
                _encode_items(self._item_codec, output),
                self._removed_item_ttl,
                keeps_appended_items=is_manual,
                is_expired=is_expired if prune_prefix else None,
            )
            if (summary_id := await self._run_mutation(operation)) is None and is_manual:
                raise ConflictError(
                    f"another writer has changed items of {self._group!r} during the compaction, "
                    "so it is not stored"
                )
            if summary_id and not start and item_ids[:covered_count][-1:] == [response_tail_id]:
                self._response_tail_id = summary_id
            return summary_id is not None

        items = _decode_items(self._item_codec, tail.items[:end])
        # The SDK summarizes an incomplete snapshot from its items, and not from the response.
        is_complete = tail.is_complete and end == len(tail.items)
        hooks: dict[str, Any] = (
            {"input_is_current": record_input_summary} if _HAS_INPUT_HOOK else {}
        )
        return _CompactionSnapshot(
            items, is_complete, replace_suffix, tail_id=tail.compute_id(), **hooks
        )

    async def _read_tail(self, item_count: int | None) -> session_items.Tail:
        tail = await run_async(session_items.read_tail(self._group, item_count))
        if tail.has_removed_items and not tail.items:
            _logger.warning(
                "Session %r of namespace %r is empty, but has removed items. restore_items() "
                "restores all, restore_items(1) those of the last removal, and purge_items() "
                "deletes them.",
                self._group.name,
                self._group.namespace,
            )
        return tail

    async def _check_plaintext_history(self, if_version: int | None) -> None:
        """An `EncryptedSession` forwards unknown methods, so only a stored item rules it out."""
        tail = await run_async(session_items.read_tail(self._group, 1))
        tail.check_version(self._group, if_version)
        items = tail.items
        # `replace_items` also replaces a history that the codec cannot decode.
        with suppress(Exception):
            items = _decode_items(self._item_codec, items)
        if all(map(_is_envelope, items)):
            raise InvalidArgumentError(
                f"session {self._group.name!r} is empty or encrypted, and an EncryptedSession does "
                "not encrypt the items of replace_items. Pass allow_plaintext=True if none wraps "
                "it. Otherwise call add_items, or encrypt with TiermemSession(codec=...)"
            )

    async def _run_mutation(self, operation: Operation[_Result]) -> _Result:
        """Run the mutations of one session and event loop in turn, so that they do not conflict."""
        key = asyncio.get_running_loop(), self._client, self._group._address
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


def _check_items(items: list[TResponseInputItem]) -> list[TResponseInputItem]:
    # These would be stored as characters or keys, and reads skip a stored `None`.
    if isinstance(items, str | bytes | Mapping):
        raise create_type_error("items", "a list of items", items)
    if None in (items := list(items)):
        raise create_type_error("each element of items", "an item", None)
    return items


def _encode_items(codec: ItemCodec | None, items: list[TResponseInputItem]) -> list[Put]:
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
