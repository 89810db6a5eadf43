"""A session for the OpenAI Agents SDK. It needs the extra `tiermem[openai-agents]`.

The methods with a leading underscore that this module never calls are hooks. The wrappers of the
SDK look them up on a session, and without them fall back to sequences of calls that lose items.
"""

from __future__ import annotations

import asyncio
import weakref
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any, TypeVar

from agents import SessionABC, SessionSettings, TResponseInputItem
from agents.memory.session import _CompactionSnapshot, await_session_mutation
from agents.memory.session_settings import coerce_session_settings, resolve_session_limit

from . import _session_callers as callers
from . import _session_items as session_items
from ._adapter import Namespace
from ._client import AsyncClient, Client
from ._errors import ConflictError
from ._operation import Operation, run_async

__all__ = ["TiermemSession"]

_Result = TypeVar("_Result")

_MAX_INPUT_COUNT = 16

_mutation_locks: weakref.WeakValueDictionary[tuple[object, ...], asyncio.Lock]
_mutation_locks = weakref.WeakValueDictionary()

_compaction_input: ContextVar[tuple[tuple[object, session_items.Tail | None], ...]]
_compaction_input = ContextVar("compaction_input", default=())
"""The end of the items that compactions of this task have read last, by session address."""

_deferred_clear: ContextVar[TiermemSession | None] = ContextVar("deferred_clear", default=None)
"""The session whose next `add_items` of a compaction also replaces the items, in one commit."""

_refused_clear: ContextVar[tuple[object, ...] | None] = ContextVar("refused_clear", default=None)
"""The address of the session, if the last clear of this task has raised `ConflictError`."""


class TiermemSession(SessionABC):
    """The history of one conversation, in the group `session_id` of `namespace`."""

    def __init__(
        self,
        session_id: str,
        client: Client | AsyncClient,
        *,
        namespace: str = "openai-agents",
        session_settings: SessionSettings | dict[str, Any] | None = None,
    ) -> None:
        self.session_id = session_id
        self.session_settings = coerce_session_settings(session_settings or {})
        self._group = Namespace(client, namespace).get_group(session_id)
        self._client = client

    async def get_items(self, limit: int | None = None) -> list[TResponseInputItem]:
        """Return the newest `limit` items, oldest first. A negative `limit` returns all."""
        if _refused_clear.get() == self._get_address() and callers.is_undoing_failed_clear():
            # The SDK would undo the changes of other writers. It skips that if this read fails.
            raise ConflictError(f"the refused compaction of {self._group!r} needs no rollback")
        limit = resolve_session_limit(limit, self.session_settings)
        # The runner needs the applied limit to drop a tool output whose call was cut off.
        if history_window := self._take_history_window():
            history_window.limit = limit
        if limit == 0:
            return []
        item_count = None if limit is None or limit < 0 else limit
        tail = await run_async(session_items.read_tail(self._group, item_count))
        if callers.is_reading_compaction_input():
            self._set_compaction_input(tail._replace(names=tail.names[-1:], items=[]))
        return tail.items

    async def add_items(self, items: list[TResponseInputItem]) -> None:
        """Append `items` atomically."""
        if self._is_undoing_replacement():
            return
        if _deferred_clear.get() is self and callers.find_replacement_items():
            _deferred_clear.set(None)
            await self._atomic_replace_items(items)
        elif values := session_items.encode_items(items):
            await self._run_mutation(session_items.append_values(self._group, values))

    async def pop_item(self) -> TResponseInputItem | None:
        """Remove and return the newest item. Concurrent callers get different items."""
        return await self._pop_item_with_validation(callers.find_pop_validator())

    async def clear_session(self) -> None:
        """Delete all items. The group is deleted too, unless it has a TTL or a target."""
        replacement = callers.find_replacement_items() if self._is_replacement_atomic() else None
        if replacement:
            _deferred_clear.set(self)
        elif replacement is not None:
            await self._atomic_replace_items([])
        elif not self._is_undoing_replacement():
            await self._clear_items()

    async def _clear_items(self) -> None:
        """Delete all items. In a compaction, that requires the version that it has read."""
        tail, version = self._get_compaction_input(), None
        if tail and callers.find_replacement_items() is not None:
            version = tail.version
        _refused_clear.set(None)
        try:
            await self._run_mutation(session_items.clear_items(self._group, version))
        except ConflictError:
            _refused_clear.set(self._get_address())
            raise
        if version is not None:
            self._set_compaction_input(None)

    def _get_address(self) -> tuple[object, ...]:
        """Identify the stored session, for which a wrapper may create an instance in each call."""
        return self._client._endpoints, self._group.namespace, self._group.name

    def _get_compaction_input(self) -> session_items.Tail | None:
        return dict(_compaction_input.get()).get(self._get_address())

    def _set_compaction_input(self, tail: session_items.Tail | None) -> None:
        entries = (*_compaction_input.get(), (self._get_address(), tail))
        _compaction_input.set(entries[-_MAX_INPUT_COUNT:])

    def _is_undoing_replacement(self) -> bool:
        """A replacement is atomic, so its rollback could only remove the items of other writers."""
        return callers.is_restoring_items() and self._is_replacement_atomic()

    def _is_replacement_atomic(self) -> bool:
        """Code of the application may split, omit or redirect the calls of a compaction."""
        return callers.has_only_sdk_wrappers(self) and not self._has_custom_storage()

    # The SDK compares these with the methods of a subclass before it uses the matching hook.
    _windowed_get_items = get_items
    _validatable_pop = pop_item

    async def _pop_item_with_validation(
        self, validate: Callable[[TResponseInputItem], None] | None = None
    ) -> TResponseInputItem | None:
        """Pop the newest item, unless `validate` raises an exception for it."""
        return await self._run_mutation(session_items.pop_item(self._group, validate))

    async def _get_compaction_snapshot(
        self, limit: int, *, prune_prefix: Callable[[TResponseInputItem], bool] | None = None
    ) -> _CompactionSnapshot | None:
        """Read the newest `limit` items, with a replacement that fails after any other write."""
        if self._has_custom_storage():
            return None
        tail = await run_async(session_items.read_tail(self._group, limit))

        async def replace_suffix(start: int, output: list[TResponseInputItem]) -> bool:
            values = session_items.encode_items(output)
            return await self._run_mutation(
                session_items.replace_suffix(self._group, tail, start, values, prune_prefix)
            )

        return _CompactionSnapshot(tail.items, tail.is_complete, replace_suffix)

    async def _read_compaction_items(
        self, limit: int | None
    ) -> tuple[list[TResponseInputItem], bool]:
        """Return the items and whether they are all. A compaction then uses no cached ones."""
        items = await self.get_items(limit)
        return items, limit is not None and len(items) < limit

    async def _atomic_replace_items(self, items: list[TResponseInputItem]) -> bool:
        """Replace the items that the compaction has read in one commit, and keep later ones."""
        if self._has_custom_storage():
            return False
        values = session_items.encode_items(items)
        tail = self._get_compaction_input()
        await self._run_mutation(session_items.replace_values(self._group, values, tail))
        return True

    def _has_custom_storage(self) -> bool:
        """Return whether a subclass overrides a method that a compaction hook would bypass."""
        return any(
            getattr(type(self), name) is not getattr(TiermemSession, name)
            for name in ("get_items", "add_items", "clear_session")
        )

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
