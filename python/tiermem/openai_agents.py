"""A session for the OpenAI Agents SDK. It needs the extra `tiermem[openai-agents]`.

The methods with a leading underscore that this module never calls are hooks. The wrappers of the
SDK look them up on a session, and without them fall back to sequences of calls that lose items.
"""

from __future__ import annotations

import asyncio
import functools
import weakref
from collections.abc import Callable
from typing import Any, TypeVar

from agents import SessionABC, SessionSettings, TResponseInputItem
from agents.memory.session import _CompactionSnapshot, await_session_mutation
from agents.memory.session_settings import coerce_session_settings, resolve_session_limit

from . import _session_callers as callers
from . import _session_compaction as compactions
from . import _session_items as session_items
from ._adapter import Namespace
from ._client import AsyncClient, Client
from ._errors import ConflictError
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
        steps = self._find_steps()
        tail = await run_async(session_items.read_tail(self._group, item_count))
        for step in steps:
            step.record_read(self, self._get_address(), tail)
        return tail.items

    async def add_items(self, items: list[TResponseInputItem]) -> None:
        """Append `items` atomically."""
        items = list(items)
        with compactions.track_write(self._get_address(), items):
            step = self._find_calling_replacement()
            if step and self._is_replacement_atomic(step):
                await self._atomic_replace_items(items)
            elif values := session_items.encode_items(items):
                for step in self._find_steps("replace"):
                    step.record_append(self._get_address(), items, values)
                if self._find_steps("restore"):
                    await self._run_mutation(session_items.append_batches(self._group, values))
                else:
                    await self._run_mutation(session_items.append_values(self._group, values))

    async def pop_item(self) -> TResponseInputItem | None:
        """Remove and return the newest item. Concurrent callers get different items."""
        return await self._pop_item_with_validation(callers.find_pop_validator())

    async def clear_session(self) -> None:
        """Delete all items. The group is deleted too, unless it has a TTL or a target."""
        with compactions.track_write(self._get_address()):
            # The outcome of a clear must be recorded even if the caller is cancelled.
            await await_session_mutation(self._dispatch_clear())

    async def _dispatch_clear(self) -> None:
        address, step = self._get_address(), self._find_calling_replacement()
        if step and self._is_replacement_atomic(step):
            # The `add_items` that follows replaces the items in one commit.
            step.compaction.clears.append(compactions.Clear(address, True, "deferred"))
            if not step.output_items:
                await self._atomic_replace_items([])
        elif compaction := self._find_cleared_compaction():
            values = compaction.added_values.get(address, [])
            await self._run_mutation(session_items.remove_values(self._group, values))
        else:
            await self._clear_items()

    async def _clear_items(self) -> None:
        """Delete all items. During a replacement, that requires the version that it has read."""
        address, clears = self._get_address(), []
        versions: set[int] = set()
        concurrent_compactions = []
        for step in self._find_steps("replace"):
            compaction = step.compaction
            versions.update(compaction.get_expected_versions(address))
            may_be_caller = step.is_in_context() or compaction.unwrap_session() is self
            if may_be_caller or compaction.own_address != address:
                clears.append(compactions.Clear(address, step.is_in_context()))
                compaction.clears.append(clears[-1])
            else:
                concurrent_compactions.append(compaction)
        try:
            await self._run_mutation(session_items.clear_items(self._group, versions))
        except ConflictError:
            for clear in clears:
                clear.outcome = "refused"
            raise
        for clear in clears:
            clear.outcome = "committed"
        for compaction in concurrent_compactions:
            compaction.skips_rollback = True

    def _get_address(self) -> tuple[object, ...]:
        """Identify the stored session, for which a wrapper may create an instance in each call."""
        client = self._client
        return client._endpoints, client._credentials, self._group.namespace, self._group.name

    def _find_steps(self, phase: compactions.Phase | None = None) -> list[compactions.Step]:
        """Return the possible callers. All calls of an atomic compaction are in its context."""
        return [
            step
            for step in compactions.find_steps(self.session_id, phase)
            if step.is_in_context() or _find_atomic_session(step) is None
        ]

    def _find_calling_replacement(self) -> compactions.Step | None:
        return next((step for step in self._find_steps("replace") if step.is_in_context()), None)

    def _find_cleared_compaction(self) -> compactions.Compaction | None:
        """Return the compaction that clears the session again, in a retry or in its rollback."""
        for step in self._find_steps():
            expected = compactions.Clear(self._get_address(), step.is_in_context(), "committed")
            is_rollback = step.phase == "restore" and expected.address in step.compaction.inputs
            is_caller = step.is_in_context() or is_rollback
            if is_caller and expected in step.compaction.list_own_clears():
                return step.compaction
        return None

    def _is_replacement_atomic(self, step: compactions.Step) -> bool:
        return _find_atomic_session(step) is self

    # The SDK compares these with the methods of a subclass before it uses the matching hook.
    _windowed_get_items = get_items
    _validatable_pop = pop_item

    async def _pop_item_with_validation(
        self, validate: Callable[[TResponseInputItem], None] | None = None
    ) -> TResponseInputItem | None:
        """Pop the newest item, unless `validate` raises an exception for it."""
        address, step = self._get_address(), self._find_calling_replacement()
        check_tail = functools.partial(step.compaction.check_pop, address) if step else None
        with compactions.track_write(address):
            return await self._run_mutation(
                session_items.pop_item(self._group, validate, check_tail)
            )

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
        step = self._find_calling_replacement()
        inputs = step.compaction.inputs.get(self._get_address()) if step else None
        tail = inputs[-1] if inputs else None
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


def _find_atomic_session(step: compactions.Step) -> TiermemSession | None:
    """Return the compacted session, unless application code may split, omit or redirect calls."""
    session = step.compaction.unwrap_session()
    is_atomic = isinstance(session, TiermemSession) and not session._has_custom_storage()
    return session if is_atomic else None
