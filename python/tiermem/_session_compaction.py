"""Tracks the running compactions of the OpenAI Agents SDK.

Below a session class of the application, a compaction is a sequence of ordinary calls, and no hook
of the SDK reaches the session. Importing this module therefore wraps the steps of
`OpenAIResponsesCompactionSession`. A compaction that involves no `TiermemSession` is unaffected.

This module decides which calls belong to a compaction, and passes them to an `UndoLog`. In doubt,
a deletion is the compaction's and an append is another writer's, so a rollback keeps the items.
"""

from __future__ import annotations

import asyncio
import copy
import functools
import logging
import warnings
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from typing import TYPE_CHECKING, Any, Literal, NamedTuple, TypeAlias

from agents.memory import OpenAIResponsesCompactionSession, SessionABC
from agents.memory.session import await_session_mutation

from . import _group
from ._errors import ConflictError, TiermemError
from ._operation import Operation, run_async
from ._session_callers import ENCRYPTION_MODULE
from ._session_items import Tail, overlaps_items, read_tail
from ._session_undo import Caller, ClassRollback, UndoLog, contains_items

if TYPE_CHECKING:
    from .openai_agents import TiermemSession

Address: TypeAlias = tuple[object, ...]
Phase: TypeAlias = Literal["run", "read", "replace", "restore"]
_Method: TypeAlias = Callable[..., Awaitable[Any]]

_logger = logging.getLogger("tiermem.openai_agents")


class _TaskAppend(NamedTuple):
    """An append of unknown items by a task that has inherited the context of a compaction.

    Attributes:
        is_early: It has preceded the deletion of the history.
        is_unrelated: Neither its instance nor its items are known to be those of the session class.
        may_be_output: It has the length of the output, which has not arrived otherwise.
    """

    task: asyncio.Task[Any]
    caller: Caller
    is_early: bool
    is_unrelated: bool
    may_be_output: bool


class Compaction:
    """One compaction by the SDK's session `wrapper`.

    Attributes:
        inner_sessions: The instances that are the session class or its attributes.
        deleters: The instances that have deleted for the compaction.
        task: The task that calls the session class.
        readers: The instances that have read in the context of the compaction.
        requested_items: The argument of `add_items`: the output, or in a rollback the history.
        envelopes: The encrypted form of `requested_items` in a rollback.
        context_writes: The kinds of write that have arrived in the context of the running phase.
        rollback_contexts: The phases in whose contexts writes have arrived during the rollback.
        task_appends: The appends that only the context of another task attributes to it.
        has_inline_deletion: The session class has deleted in `task`.
        is_cleared: `clear_session` had returned when the replacement failed.
        refuses_late_writes: It has failed, and a call of the replacement may still be running.
    """

    def __init__(self, wrapper: Any) -> None:
        self.wrapper, self.session = wrapper, _unwrap_session(wrapper)
        has_custom_storage = getattr(type(self.session), "_has_custom_storage", None)
        self.is_atomic = bool(has_custom_storage and not has_custom_storage(self.session))
        self.session_ids = [getattr(s, "session_id", None) for s in (wrapper, self.session)]
        self.inner_sessions = _list_inner_sessions(self.session)
        self.deleters: list[TiermemSession] = []
        self.task = asyncio.current_task()
        self.phase: Phase = "run"
        self.logs: dict[Address, UndoLog] = {}
        self.readers: list[TiermemSession] = []
        self.output_items: list[Any] = []
        self.previous_items: list[Any] = []
        self.requested_items: list[Any] = []
        self.envelopes: list[Any] = []
        self.running_writes: list[Future[None]] = []
        self.context_writes: set[Literal["append", "deletion"]] = set()
        self.rollback_contexts: set[Phase | None] = set()
        self.task_appends: list[_TaskAppend] = []
        self.refuses_late_writes = self.is_cleared = self.has_inline_deletion = False

    def get_context_phase(self) -> Phase | None:
        compaction, phase = _context.get()
        return phase if compaction is self else None

    def get_log(self, session: TiermemSession) -> UndoLog:
        log = self.logs.setdefault(session._get_address(), UndoLog(session._group))
        log.is_used_in_context |= self.get_context_phase() is not None
        return log

    def may_call(self, session: TiermemSession) -> bool:
        """Return whether a call of `session` outside the context may come from this compaction."""
        if self.is_atomic or type(self.session).__module__.startswith("agents."):
            return False
        log = self.logs.get(session._get_address())
        is_used = log and (log.is_used_in_context or log.history or log.deletion_methods)
        if "deletion" in self.context_writes and not is_used and not self._find_inner(session):
            return False
        attributes = list(getattr(self.session, "__dict__", {}).values())
        inner_ids = [
            getattr(a, "session_id", None) for a in attributes if isinstance(a, SessionABC)
        ]
        return session.session_id in self.session_ids + inner_ids or log is not None

    async def read_cached_inputs(self) -> None:
        """Read the newest stored items if the session class has answered from its cache."""
        sessions = [s for s in self.inner_sessions if s.session_id in self.session_ids]
        if self.is_atomic or not sessions or any(log.inputs for log in self.logs.copy().values()):
            return
        items = await self.session.get_items(limit=None)
        for session in sessions:
            # The class may tolerate an outage of this session.
            with suppress(TiermemError):
                tail = await run_async(read_tail(session._group, 1))
                # A deferred append of the class must not count as that of another writer.
                if _ends_with_tail(items, tail):
                    self.record_read(session, tail)

    def record_read(self, session: TiermemSession, tail: Tail) -> None:
        is_in_context = self.get_context_phase() == self.phase
        if is_in_context and self.phase in ("run", "read"):
            self.readers.append(session)
        log = self.get_log(session)
        if self.get_context_phase() or not self.context_writes:
            log.read_version = max(log.read_version, tail.version)
            if tail.is_complete:
                log.view_count = len(tail.items)
        if self.phase in ("replace", "restore"):
            log.record_items(tail)
        if self.phase == "read" or (is_in_context and not log.inputs):
            log.inputs.append(tail.objects[-1:])

    def attribute_deletion(self, session: TiermemSession, method: str) -> Caller | None:
        """Return `None` if the deletion is known to come from another writer."""
        log, is_in_context = self.get_log(session), self.get_context_phase() not in (None, "run")
        is_own_instance = any(session is other for other in (self.session, *self.readers))
        if not is_in_context and not is_own_instance and self._has_reader(session.session_id):
            return None if log.deletion_methods else Caller(False)
        if (
            self.phase == "restore"
            and not self.is_cleared
            and self.get_context_phase() != "restore"
        ):
            _refuse_late_write(session)
        if is_in_context:
            self.context_writes.add("deletion")
        log.deletion_methods.add(method)
        self.deleters.append(session)
        if asyncio.current_task() is self.task:
            self.has_inline_deletion = True
            for append in self.task_appends:
                append.caller.is_compaction &= not (append.is_early and append.is_unrelated)
        return Caller(True, self.phase == "restore")

    def append_items(
        self, session: TiermemSession, items: list[Any], values: list[bytes]
    ) -> Operation[None]:
        log, is_in_context = self.get_log(session), self.get_context_phase() == self.phase
        start = len(log.skipped_values)
        start = start if values[:start] == log.skipped_values else 0
        new_items, requested = items[start:], self.requested_items
        lacks_context = "deletion" not in self.context_writes
        deleters = log.find_deleters(new_items, values[start:])
        added_items = [
            item for item, deleter in zip(new_items, deleters, strict=True) if not deleter
        ]
        copies = self._decrypt_items(added_items) if lacks_context or is_in_context else []
        is_output_copy = self.phase == "replace" and copies == requested != []
        has_requested_items = is_output_copy or _is_subset(added_items, requested + self.envelopes)
        is_requested = has_requested_items or (bool(new_items) and not added_items)
        task = asyncio.current_task()
        is_ambiguous = is_in_context and not is_requested and task is not self.task
        is_early = bool(log.history) and not any(e.deleted for e in log.list_own_entries())
        is_unrelated = is_ambiguous and self._is_unrelated(session, items, is_early)
        follows_refusal = is_early and log.has_conflict and self.has_inline_deletion
        if is_unrelated and (follows_refusal or self._has_fixed_instances(session)):
            is_in_context = is_ambiguous = False
        is_own = is_in_context or (is_requested and "append" not in self.context_writes)
        caller = Caller(is_own, self.phase == "restore", is_ambiguous)
        if not is_in_context and not added_items:
            # The append shares the attribution of the deletion that it reverts.
            caller = next((d for d in deleters if d and not d.is_compaction), caller)
        log.has_rollback_append |= self.phase == "restore"
        log.has_requested_append |= has_requested_items
        if is_ambiguous or not (is_own or "append" in self.context_writes):
            log.record_partial_copy(caller, copies, requested)
        if is_in_context:
            self.context_writes.add("append")
        if is_ambiguous and task:
            may_be_output = len(items) == len(requested) and not log.has_requested_append
            self.task_appends.append(
                _TaskAppend(task, caller, is_early, is_unrelated, may_be_output)
            )
        may_be_rewrite = self.phase == "replace" or len(new_items) == len(requested) > 0
        if is_own or (lacks_context and log.skipped_values and may_be_rewrite):
            values = log.strip_skipped_values(caller, values, self.requested_items)
        return log.append_values(caller, values)

    async def check_inputs(self) -> None:
        """Raise `ConflictError` if the compacted session has changed since it was read."""
        addresses = {reader._get_address() for reader in self.readers}
        for address, log in self.logs.copy().items():
            if not log.inputs or (address not in addresses and self._has_reader(log.group.name)):
                del self.logs[address]
        logs = list(self.logs.values())
        for log in [log for log in logs if log.group.name in self.session_ids] or logs:
            await run_async(log.read_history())
        for other in _running_compactions.copy().values():
            if other.session_ids == self.session_ids and any(
                map(other.is_replacing, self.logs.copy())
            ):
                raise ConflictError(f"another compaction is replacing {self.wrapper.session_id!r}")

    def can_replace_atomically(self) -> bool:
        """Return whether the class inherits its writes, and `check_inputs` has read its history."""
        if all(session is not self.session for session in self.inner_sessions):
            return False
        log = self.logs.get(self.session._get_address())
        return bool(log and log.history) and not self.session._has_custom_writes()

    def is_replacing(self, address: Address) -> bool:
        log = self.logs.get(address)
        return self.phase in ("replace", "restore") and bool(log and log.history)

    async def roll_back(self, previous_items: list[Any]) -> None:
        """Restore the state of the session class through its methods, and then the stored items."""
        self.task = asyncio.current_task()
        await self._wait_for_writes()
        for append in self.task_appends:
            # A shielded append has ended by now.
            if self.is_cleared and append.may_be_output and not append.is_early:
                append.caller.is_compaction = append.task.done()
        self._attribute_partial_copies(self.output_items)
        logs = [log for log in self.logs.copy().values() if log.history or log.deletion_methods]
        rollback = None
        with _log_failure("the session class"):
            if self.is_cleared:
                await self.wrapper.underlying_session.clear_session()
                self.requested_items = previous_items
            with suppress(Exception):
                # The class may have kept a prefix. A failure of this read must not stop the append.
                items, _ = await self.wrapper._read_rollback_items(observe_tail=False)
                counts = [await run_async(log.count_foreign_items()) for log in logs if log.history]
                if items == previous_items[: len(items)] and set(counts) <= {0}:
                    self.requested_items = previous_items[len(items) :]
                elif items[:1] != previous_items[:1] and any(n and n >= len(items) for n in counts):
                    self.requested_items = previous_items
                elif counts and not self.is_cleared and not contains_items(items, previous_items):
                    # The class may have discarded a buffer of items that were not stored yet.
                    count = max(len(log.history) for log in logs)
                    if items[:count] == previous_items[:count] and len(items) - count in counts:
                        self.requested_items = previous_items[count:]
            if self.requested_items:
                await self._add_requested_items()
                rollback = ClassRollback(self.requested_items, await self._read_view())
                self._attribute_partial_copies(self.requested_items)
        self.phase = "run"
        if self.rollback_contexts - {None} == {"replace"} and (rollback or self.is_cleared):
            # A worker task has the context of the replacement, and will use it for later calls.
            self.refuses_late_writes = False
        if rollback:
            self._register_deferred_items(rollback)
        await self._wait_for_writes()
        await self._undo_logs(logs, rollback)

    async def _undo_logs(self, logs: list[UndoLog], rollback: ClassRollback | None) -> None:
        restored_values = [log.list_appended_values() for log in logs]
        for address, log in self.logs.copy().items():
            # An interrupted clear may not have reached a replica that the rollback has appended to.
            values = log.list_appended_values()
            is_replica = (
                rollback
                and not self.is_cleared
                and all(entry.caller.is_rollback for entry in log.list_own_entries())
                and (values in restored_values or len(values) == len(rollback.items) > 1)
            )
            if any(log is other for other in logs) or (values and is_replica):
                with _log_failure(repr(log.group)):
                    try:
                        await run_async(log.undo_writes(rollback))
                    except TiermemError:
                        _restored_items.pop(address, None)
                        raise
        repaired_logs = [log for log in self.logs.copy().values() if log.repair]
        if rollback and repaired_logs:
            is_readable = await self._can_read_history(rollback)
            for log in repaired_logs:
                if not is_readable or (log.needs_uncached_read and log.view_count is None):
                    with _log_failure(repr(log.group)):
                        await run_async(log.revert_repair())

    async def _can_read_history(self, rollback: ClassRollback) -> bool:
        """Return whether the class has the view from before the repair, or before the clear."""
        # A transient error must not count as a failure to decode the items.
        view = await self._read_view() or await self._read_view()
        previous = self.previous_items
        if contains_items(view, rollback.view) or contains_items(view, previous):
            return True
        # The appends of another writer move a window of a fixed length.
        return len(view) == len(rollback.view) == len(previous) and any(
            item == view[0] and previous[index:] == view[: len(view) - index]
            for index, item in enumerate(previous)
        )

    def revise_callers(self, error: BaseException) -> None:
        """Attribute the writes of the replacement again, now that it has failed with `error`."""
        for append in self.task_appends:
            # A task that is still running may be a worker that also serves other writers.
            is_output_possible = self.is_cleared or not append.is_early
            append.caller.is_compaction &= append.task.done() and is_output_possible
        logs = self.logs.copy()
        has_deleted = self.is_cleared or any(log.deletion_methods for log in logs.values())
        lacks_context = "deletion" not in self.context_writes and (has_deleted or not self.readers)
        # A subclass is assumed to delete through itself, unless its clear has already returned.
        may_have_deleted = self.is_cleared or all(self.session is not r for r in self.readers)
        is_abandoned = isinstance(error, (asyncio.CancelledError, asyncio.TimeoutError))
        for address, log in logs.items():
            log.skipped_values = []
            if not log.deletion_methods and (lacks_context or (may_have_deleted and log.history)):
                for entry in log.entries:
                    if entry.deleted:
                        entry.caller.is_compaction = True
                        log.deletion_methods.add("clear")
                        # The context of the reads says nothing about that of the deletions.
                        self.readers = []
            log.may_be_deleted_directly |= self.is_cleared and not log.deletion_methods
            is_clear_pending = not self.is_cleared and "clear" not in log.deletion_methods
            if lacks_context and is_abandoned and is_clear_pending and log.history:
                _abandoned_clears.add(address)
        self.context_writes.discard("append")
        self.requested_items = []
        self.refuses_late_writes = not isinstance(error, TiermemError)

    def _find_inner(self, session: TiermemSession) -> list[TiermemSession]:
        return [s for s in self.inner_sessions if s._get_address() == session._get_address()]

    def _is_unrelated(self, session: TiermemSession, items: list[Any], is_early: bool) -> bool:
        """Before its deletion, the class has no reason to append a stored item again."""
        stored_count = len(self.get_log(session).history) if is_early else 0
        known_items = self.output_items + self.previous_items[stored_count:]
        return session not in self.inner_sessions + self.readers and not any(
            item in known_items for item in self._decrypt_items(items)
        )

    def _has_fixed_instances(self, session: TiermemSession) -> bool:
        """Return whether the class has deleted from that group only through `inner_sessions`."""
        instances, address = self._find_inner(session), session._get_address()
        deleters = [other for other in self.deleters if other._get_address() == address]
        return bool(instances) and all(other in instances for other in deleters)

    def _get_encryption(self) -> Any:
        """Return the `EncryptedSession`, if any, between the wrapper and the session class."""
        outer = self.wrapper.underlying_session
        is_adjacent = outer is not self.session and outer.underlying_session is self.session
        return outer if is_adjacent and hasattr(type(outer), "_encrypt_items") else None

    def _decrypt_items(self, items: list[Any]) -> list[Any]:
        encryption = self._get_encryption()
        return [encryption._unwrap(item) if encryption else item for item in items]

    def _attribute_partial_copies(self, requested: list[Any]) -> None:
        for log in self.logs.copy().values():
            log.attribute_partial_copies(len(requested))

    async def _add_requested_items(self) -> None:
        """Pass new objects to the session class, so that no other writer can append them."""
        self.requested_items = [copy.copy(item) for item in self.requested_items]
        if encryption := self._get_encryption():
            self.envelopes = encryption._encrypt_items(self.requested_items)
            await self.session.add_items(list(self.envelopes))
        else:
            await self.wrapper.underlying_session.add_items(list(self.requested_items))

    async def _read_view(self) -> list[Any]:
        """Return the items that the session class reads, or none if that fails."""
        items: list[Any] = []
        for log in self.logs.copy().values():
            log.view_count = None
        with suppress(Exception):
            items, _ = await self.wrapper._read_rollback_items(observe_tail=False)
        return list(items)

    def _register_deferred_items(self, rollback: ClassRollback) -> None:
        """Prevent that both the class and a log store a history that has not arrived yet."""
        logs, added_items = self.logs.copy(), self.envelopes or rollback.items
        has_arrived = any(log.has_rollback_append for log in logs.values())
        for address, log in logs.items():
            if log.history and log.view_count is not None and not has_arrived:
                has_extra_items = len(rollback.view) >= log.view_count + len(rollback.items)
                log.is_buffered = has_extra_items and contains_items(rollback.view, rollback.items)
            if log.deletion_methods and not log.has_rollback_append and not log.is_buffered:
                stored_items = self._decrypt_items(log.initial_items)
                for item, added_item in zip(rollback.items, added_items, strict=True):
                    if item in stored_items:
                        stored_items.remove(item)
                        _restored_items.setdefault(address, {})[id(added_item)] = added_item

    def _has_reader(self, session_id: str) -> bool:
        return any(reader.session_id == session_id for reader in self.readers)

    async def _wait_for_writes(self) -> None:
        """A shielded task or a thread continues a write after the cancellation of its caller."""
        for write in self.running_writes.copy():
            await asyncio.wrap_future(write)


_context: ContextVar[tuple[Compaction | None, Phase]]
_context = ContextVar("compaction", default=(None, "run"))

_running_compactions: dict[int, Compaction] = {}
"""By the `id` of the wrapper, which runs one compaction at a time."""

_abandoned_clears: set[Address] = set()
"""The sessions whose next deletion may be that of a cancelled compaction, without its context."""

_restored_items: dict[Address, dict[int, Any]] = {}
"""By `id`, the items that an undo log has restored while a session class deferred their append."""

_is_session_write = ContextVar("is_session_write", default=False)


def _unwrap_session(session: Any) -> Any:
    """Return the first session below `session` whose writes are not those of an SDK wrapper."""
    while True:
        session = getattr(session, "underlying_session", None)
        methods = [getattr(session, name, None) for name in ("add_items", "clear_session")]
        modules = {getattr(method, "__globals__", {}).get("__name__") for method in methods}
        if not modules <= {OpenAIResponsesCompactionSession.__module__, ENCRYPTION_MODULE}:
            return session


def _list_inner_sessions(session: Any, max_depth: int = 3) -> list[TiermemSession]:
    """Return each `TiermemSession` among `session` and the sessions in its attributes."""
    sessions = [session] if hasattr(type(session), "_get_address") else []
    for attribute in list(getattr(session, "__dict__", {}).values()):
        if max_depth and hasattr(type(attribute), "clear_session"):
            sessions += _list_inner_sessions(attribute, max_depth - 1)
    return sessions


def _ends_with_tail(items: list[Any], tail: Tail) -> bool:
    """Compare `items` with the stored ones by their count, or else by the newest item."""
    count = int(tail.objects[-1].name) + 1 if tail.objects else 0
    return len(items) == count or (len(items) < count and items[-1:] == tail.items)


def _record_deletion(namespace: str, name: str | None, ranges: list[tuple[str, str, str]]) -> None:
    """Record a deletion of this process in the group `name`, or in all groups if it is `None`."""
    if not any(overlaps_items(*name_range) for name_range in ranges):
        return
    for address in _restored_items.copy():
        if address[-2] == namespace and name in (None, address[-1]) and not _is_undoing():
            _restored_items.pop(address, None)
    if _is_session_write.get():
        return
    for compaction in _running_compactions.copy().values():
        for log in compaction.logs.copy().values():
            if log.group.namespace == namespace and name in (None, log.group.name):
                log.may_be_deleted_directly |= compaction.phase in ("replace", "restore")


def _is_undoing() -> bool:
    compaction, phase = _context.get()
    with suppress(RuntimeError):
        return bool(compaction and phase == "restore" and compaction.task is asyncio.current_task())
    return False


def drop_restored_items(session: TiermemSession, items: list[Any]) -> list[Any]:
    """Return `items` without those that a rollback has already stored in `session`."""
    address = session._get_address()
    if restored := _restored_items.get(address):
        items = [item for item in items if restored.pop(id(item), None) is None]
        if not restored:
            _restored_items.pop(address, None)
    return items


def _is_subset(items: list[Any], requested: list[Any]) -> bool:
    """Compare by identity, because another writer may append an equal item."""
    return bool(items) and set(map(id, items)) <= set(map(id, requested))


def _refuse_late_write(session: TiermemSession) -> None:
    _abandoned_clears.discard(session._get_address())
    raise ConflictError("the call may belong to a compaction that has ended, so it is refused")


@contextmanager
def _log_failure(target: str) -> Iterator[None]:
    try:
        yield
    except Exception as error:
        # The message of an application's exception may contain items.
        _logger.warning(
            "the rollback of a compaction could not restore %s: %s", target, type(error).__name__
        )


def find_compactions(session: TiermemSession) -> list[Compaction]:
    """Return the running compactions that may be calling `session`."""
    running = _running_compactions.copy().values()
    in_context = [c for c in running if c.get_context_phase() == c.phase]
    return in_context or [c for c in running if c.get_context_phase() or c.may_call(session)]


def is_atomic_target(session: TiermemSession) -> bool:
    """Return whether the calling compaction replaces the items of `session` in one commit."""
    return any(c.is_atomic and c.session is session for c in find_compactions(session))


@contextmanager
def track_write(
    session: TiermemSession, items: list[Any] | None = None
) -> Iterator[Compaction | None]:
    """Yield the compaction, if any, that must log an append of `items`, or a deletion if `None`.

    Raises:
        ConflictError: The write belongs to a replacement that has already failed.
    """
    address, (origin, phase) = session._get_address(), _context.get()
    candidates = [c for c in find_compactions(session) if not c.is_atomic or phase == "replace"]
    candidates.sort(key=lambda c: not c.is_replacing(address))
    # Registration precedes the check of the phase, so a rollback in another thread cannot miss it.
    write: Future[None] = Future()
    write.set_running_or_notify_cancel()
    for candidate in candidates:
        candidate.running_writes.append(write)
    token = _is_session_write.set(True)
    try:
        compaction = next((c for c in candidates if c.phase in ("replace", "restore")), None)
        is_late = not compaction and not items and address in _abandoned_clears
        if origin and phase == "replace" and origin.refuses_late_writes:
            if items:
                is_late = items == origin.output_items or _is_subset(items, origin.output_items)
            elif not compaction:
                is_late = origin.may_call(session) or not origin.logs
        if is_late:
            _refuse_late_write(session)
        if origin and phase == origin.phase == "read":
            # `get_items` of the class writes, so its next read is the input.
            origin.logs.pop(address, None)
        if compaction and compaction.phase == "restore":
            compaction.rollback_contexts.add(compaction.get_context_phase())
        yield compaction
    finally:
        _is_session_write.reset(token)
        for candidate in candidates:
            candidate.running_writes.remove(write)
        write.set_result(None)


@contextmanager
def _enter_phase(compaction: Compaction, phase: Phase) -> Iterator[None]:
    compaction.phase, token = phase, _context.set((compaction, phase))
    try:
        yield
    finally:
        compaction.phase = "run"
        _context.reset(token)


async def _run_compaction(wrapper: Any, method: _Method, /, *args: Any, **kwargs: Any) -> None:
    compaction = _running_compactions[id(wrapper)] = Compaction(wrapper)
    try:
        with _enter_phase(compaction, "run"):
            await method(wrapper, *args, **kwargs)
    finally:
        del _running_compactions[id(wrapper)]


async def _read_input(wrapper: Any, method: _Method, /, *args: Any, **kwargs: Any) -> Any:
    compaction = _running_compactions.get(id(wrapper))
    with _enter_phase(compaction or Compaction(wrapper), "read"):
        result = await method(wrapper, *args, **kwargs)
        if compaction:
            await compaction.read_cached_inputs()
        return result


async def _replace_items(wrapper: Any, method: _Method, /, **kwargs: Any) -> None:
    compaction = _running_compactions[id(wrapper)]
    compaction.output_items = compaction.requested_items = list(kwargs["output_items"])
    compaction.previous_items = list(kwargs["previous_items"])
    if not compaction.is_atomic:
        await compaction.check_inputs()
        compaction.is_atomic = compaction.can_replace_atomically()
    with _enter_phase(compaction, "replace"):
        await method(wrapper, **kwargs)


async def _restore_items(wrapper: Any, method: _Method, /, **kwargs: Any) -> None:
    compaction = _running_compactions[id(wrapper)]
    if compaction.is_atomic:
        return
    compaction.is_cleared = kwargs["cleared"]
    compaction.revise_callers(kwargs["error"])
    with _enter_phase(compaction, "restore"):
        if compaction.logs:
            await await_session_mutation(compaction.roll_back(kwargs["previous_items"]))
        else:
            await method(wrapper, **kwargs)


def _wrap_sdk_methods() -> None:
    decorators: dict[str, _Method] = {
        "_run_compaction_locked": _run_compaction,
        "_ensure_compaction_candidates": _read_input,
        "_replace_underlying_session_items": _replace_items,
        "_recover_from_failed_replacement": _restore_items,
    }
    sdk_type = OpenAIResponsesCompactionSession
    if missing := [name for name in decorators if not hasattr(sdk_type, name)]:
        warnings.warn(
            f"{sdk_type.__name__} lacks the methods {missing} in this version of openai-agents, so "
            "a compaction can delete the items of a concurrent writer",
            RuntimeWarning,
            stacklevel=1,
        )
        return
    for name, decorator in decorators.items():
        setattr(sdk_type, name, functools.partialmethod(decorator, getattr(sdk_type, name)))


_wrap_sdk_methods()
_group.deletion_observers.append(_record_deletion)
