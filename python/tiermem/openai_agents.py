"""A session for the OpenAI Agents SDK. It needs the extra `tiermem[openai-agents]`.

The methods with a leading underscore that this module never calls are hooks. The wrappers of the
SDK look them up on a session, and without them fall back to sequences of calls that lose items.
"""

from __future__ import annotations

import asyncio
import weakref
from collections.abc import Callable
from types import MethodType
from typing import Any, TypeVar

from agents import SessionABC, SessionSettings, TResponseInputItem
from agents.memory.session import _CompactionSnapshot, await_session_mutation
from agents.memory.session_settings import coerce_session_settings, resolve_session_limit

from . import _session_callers as callers
from . import _session_compaction as compactions
from . import _session_items as session_items
from ._adapter import Namespace
from ._client import AsyncClient, Client
from ._operation import Operation, run_async

__all__ = ["TiermemSession"]

_Result = TypeVar("_Result")

_mutation_locks: weakref.WeakValueDictionary[tuple[object, ...], asyncio.Lock]
_mutation_locks = weakref.WeakValueDictionary()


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
        limit = resolve_session_limit(limit, self.session_settings)
        # The runner needs the applied limit to drop a tool output whose call was cut off.
        if history_window := self._take_history_window():
            history_window.limit = limit
        if limit == 0:
            return []
        item_count = None if limit is None or limit < 0 else limit
        readers = compactions.find_compactions(self)
        tail = await run_async(session_items.read_tail(self._group, item_count))
        for compaction in readers:
            compaction.record_read(self, tail)
        return tail.items

    async def add_items(self, items: list[TResponseInputItem]) -> None:
        """Append `items` atomically."""
        items = compactions.drop_restored_items(self, list(items))
        if not (values := session_items.encode_items(items)):
            return
        with compactions.track_write(self, items) as compaction:
            if not compaction:
                await self._run_mutation(session_items.append_values(self._group, values))
            elif compaction.is_atomic:
                await self._atomic_replace_items(items)
            else:
                await self._run_mutation(compaction.append_items(self, items, values))

    async def pop_item(self) -> TResponseInputItem | None:
        """Remove and return the newest item. Concurrent callers get different items."""
        return await self._pop_item_with_validation(callers.find_pop_validator())

    async def clear_session(self) -> None:
        """Delete all items. The group is deleted too, unless it has a TTL or a target."""
        with compactions.track_write(self) as compaction:
            if compaction and compaction.is_atomic:
                # The `add_items` that follows replaces the items in one commit.
                if not compaction.output_items:
                    await self._atomic_replace_items([])
            elif compaction and (caller := compaction.attribute_deletion(self, "clear")):
                has_output = bool(compaction.output_items)
                await self._run_mutation(compaction.get_log(self).clear_items(caller, has_output))
            else:
                await self._run_mutation(session_items.clear_items(self._group))

    def _get_address(self) -> tuple[object, ...]:
        """Identify the stored session, for which a wrapper may create an instance in each call."""
        client = self._client
        return client._endpoints, client._credentials, self._group.namespace, self._group.name

    # The SDK compares these with the methods of a subclass before it uses the matching hook.
    _windowed_get_items = get_items
    _validatable_pop = pop_item

    async def _pop_item_with_validation(
        self, validate: Callable[[TResponseInputItem], None] | None = None
    ) -> TResponseInputItem | None:
        """Pop the newest item, unless `validate` raises an exception for it."""
        with compactions.track_write(self) as compaction:
            if compaction and (caller := compaction.attribute_deletion(self, "pop")):
                return await self._run_mutation(compaction.get_log(self).pop_item(caller, validate))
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
        readers = [c for c in compactions.find_compactions(self) if c.get_context_phase() == "read"]
        if readers and not any(log.inputs for log in readers[0].logs.copy().values()):
            # A subclass has answered from its cache, but the compaction needs the newest item.
            await TiermemSession.get_items(self, 1)
        return items, limit is not None and len(items) < limit

    async def _atomic_replace_items(self, items: list[TResponseInputItem]) -> bool:
        """Replace the items that the compaction has read in one commit, and keep later ones."""
        logs = [c.get_log(self) for c in compactions.find_compactions(self) if c.is_atomic]
        if (is_custom := self._has_custom_storage()) and not compactions.is_atomic_target(self):
            return False
        values = session_items.encode_items(items)
        tail = next((log.inputs[-1] for log in logs if log.inputs), None)
        # `get_items` of a subclass may keep state in the group that `clear_session` would delete.
        await self._run_mutation(
            session_items.replace_values(
                self._group, values, tail, keeps_other_objects=not is_custom
            )
        )
        return True

    def _has_custom_storage(self) -> bool:
        """Return whether a subclass overrides a method that a compaction hook would bypass."""
        return any(
            getattr(type(self), name) is not getattr(TiermemSession, name)
            for name in ("get_items", "add_items", "clear_session")
        )

    def _has_custom_writes(self) -> bool:
        """Return whether code of the application runs in the clear or append of a compaction."""
        return any(
            getattr(self, name) != MethodType(getattr(TiermemSession, name), self)
            for name in ("add_items", "clear_session")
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
