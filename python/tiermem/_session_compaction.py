"""Tracks the running compactions of the OpenAI Agents SDK.

Below a session class of the application, a compaction is a sequence of ordinary calls, and no hook
of the SDK reaches the session. Importing this module therefore wraps the steps of
`OpenAIResponsesCompactionSession`. A compaction that involves no `TiermemSession` is unaffected.

This module decides which calls belong to a compaction, and passes them to an `UndoLog`. In doubt,
a deletion is the compaction's and an append is another writer's, so a rollback keeps the items.
"""

from __future__ import annotations

import asyncio
import functools
import logging
import warnings
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from typing import TYPE_CHECKING, Any, Literal, TypeAlias

from agents.memory import OpenAIResponsesCompactionSession, SessionABC
from agents.memory.session import await_session_mutation

from ._errors import ConflictError, TiermemError
from ._operation import Operation, run_async
from ._session_callers import ENCRYPTION_MODULE
from ._session_items import Tail
from ._session_undo import Caller, UndoLog

if TYPE_CHECKING:
    from .openai_agents import TiermemSession

Address: TypeAlias = tuple[object, ...]
Phase: TypeAlias = Literal["run", "read", "replace", "restore"]
_Method: TypeAlias = Callable[..., Awaitable[Any]]

_logger = logging.getLogger("tiermem.openai_agents")


class Compaction:
    """One compaction by the SDK's session `wrapper`.

    Attributes:
        readers: The instances that have read in the context of the compaction.
        requested_items: The argument of `add_items`: the output, or in a rollback the history.
        context_writes: The kinds of write that have arrived in the context of the running phase.
        rollback_contexts: The phases in whose contexts writes have arrived during the rollback.
        task_appends: The appends that only the context of another task attributes to it.
        is_cleared: `clear_session` had returned when the replacement failed.
        refuses_late_writes: It has failed, and a call of the replacement may still be running.
    """

    def __init__(self, wrapper: Any) -> None:
        self.wrapper, self.session = wrapper, _unwrap_session(wrapper)
        has_custom_storage = getattr(type(self.session), "_has_custom_storage", None)
        self.is_atomic = bool(has_custom_storage and not has_custom_storage(self.session))
        self.session_ids = [getattr(s, "session_id", None) for s in (wrapper, self.session)]
        self.phase: Phase = "run"
        self.logs: dict[Address, UndoLog] = {}
        self.readers: list[TiermemSession] = []
        self.output_items: list[Any] = []
        self.requested_items: list[Any] = []
        self.running_writes: list[Future[None]] = []
        self.context_writes: set[Literal["append", "deletion"]] = set()
        self.rollback_contexts: set[Phase | None] = set()
        self.task_appends: list[tuple[asyncio.Task[Any], Caller]] = []
        self.refuses_late_writes = self.is_cleared = False

    def get_context_phase(self) -> Phase | None:
        compaction, phase = _context.get()
        return phase if compaction is self else None

    def get_log(self, session: TiermemSession) -> UndoLog:
        return self.logs.setdefault(session._get_address(), UndoLog(session._group))

    def may_call(self, session: TiermemSession) -> bool:
        """Return whether a call of `session` outside the context may come from this compaction."""
        if self.is_atomic or type(self.session).__module__.startswith("agents."):
            return False
        attributes = list(getattr(self.session, "__dict__", {}).values())
        inner_ids = [
            getattr(a, "session_id", None) for a in attributes if isinstance(a, SessionABC)
        ]
        return (
            session.session_id in self.session_ids + inner_ids
            or session._get_address() in self.logs
        )

    def record_read(self, session: TiermemSession, tail: Tail) -> None:
        is_in_context = self.get_context_phase() == self.phase
        if is_in_context and self.phase in ("run", "read"):
            self.readers.append(session)
        log = self.get_log(session)
        if self.get_context_phase() or not self.context_writes:
            log.read_version = max(log.read_version, tail.version)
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
        return Caller(True)

    def append_items(
        self, session: TiermemSession, items: list[Any], values: list[bytes]
    ) -> Operation[None]:
        log, is_in_context = self.get_log(session), self.get_context_phase() == self.phase
        new_items, requested = items[len(log.skipped_values) :], self.requested_items
        lacks_context = "deletion" not in self.context_writes
        is_output_copy = lacks_context and self.phase == "replace" and new_items == requested != []
        is_requested = is_output_copy or _is_subset(new_items, requested)
        is_own = is_in_context or (is_requested and "append" not in self.context_writes)
        caller = Caller(is_own, self.phase == "restore")
        if is_in_context:
            self.context_writes.add("append")
            if not is_requested and (task := asyncio.current_task()):
                self.task_appends.append((task, caller))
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

    def is_replacing(self, address: Address) -> bool:
        log = self.logs.get(address)
        return self.phase in ("replace", "restore") and bool(log and log.history)

    async def roll_back(self, previous_items: list[Any]) -> None:
        """Restore the state of the session class through its methods, and then the stored items."""
        await self._wait_for_writes()
        logs = [log for log in self.logs.copy().values() if log.history or log.deletion_methods]
        is_class_restored = False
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
            if self.requested_items:
                await self.wrapper.underlying_session.add_items(list(self.requested_items))
                is_class_restored = True
        self.phase = "run"
        if self.rollback_contexts - {None} == {"replace"} and (
            is_class_restored or self.is_cleared
        ):
            # A worker task has the context of the replacement, and will use it for later calls.
            self.refuses_late_writes = False
        await self._wait_for_writes()
        for log in logs:
            with _log_failure(repr(log.group)):
                await run_async(log.undo_writes(is_class_restored))

    def revise_callers(self, error: BaseException) -> None:
        """Attribute the writes of the replacement again, now that it has failed with `error`."""
        for task, caller in self.task_appends:
            # A task that is still running may be a worker that also serves other writers.
            caller.is_compaction = task.done() or task is asyncio.current_task()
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
            is_clear_pending = not self.is_cleared and "clear" not in log.deletion_methods
            if lacks_context and is_abandoned and is_clear_pending and log.history:
                _abandoned_clears.add(address)
        self.context_writes.discard("append")
        self.requested_items = []
        self.refuses_late_writes = not isinstance(error, TiermemError)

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


def _unwrap_session(session: Any) -> Any:
    """Return the first session below `session` whose writes are not those of an SDK wrapper."""
    while True:
        session = getattr(session, "underlying_session", None)
        methods = [getattr(session, name, None) for name in ("add_items", "clear_session")]
        modules = {getattr(method, "__globals__", {}).get("__name__") for method in methods}
        if not modules <= {OpenAIResponsesCompactionSession.__module__, ENCRYPTION_MODULE}:
            return session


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
    with _enter_phase(_running_compactions.get(id(wrapper)) or Compaction(wrapper), "read"):
        return await method(wrapper, *args, **kwargs)


async def _replace_items(wrapper: Any, method: _Method, /, **kwargs: Any) -> None:
    compaction = _running_compactions[id(wrapper)]
    compaction.output_items = compaction.requested_items = list(kwargs["output_items"])
    if not compaction.is_atomic:
        await compaction.check_inputs()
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
