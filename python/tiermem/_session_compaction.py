"""Tracks the running compactions of the OpenAI Agents SDK.

Below a session class of the application, a compaction is a sequence of ordinary calls, and no hook
of the SDK reaches the session. Importing this module therefore wraps the steps of
`OpenAIResponsesCompactionSession`. A compaction that involves no `TiermemSession` is unaffected.

The rule: while a compaction replaces the items of a session, a clear requires the version that the
compaction has read. A call matches a step by its session ID, in any task or thread, or by its
context, which also proves that it comes from the compaction and not from another writer.
Each write commits before it returns, and a rollback first waits for those that are running.
"""

from __future__ import annotations

import asyncio
import functools
import warnings
from collections.abc import Awaitable, Callable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any, Literal, TypeAlias

from agents.memory import OpenAIResponsesCompactionSession

from ._errors import ConflictError
from ._session_callers import ENCRYPTION_MODULE
from ._session_items import Tail

Address: TypeAlias = tuple[object, ...]
Phase: TypeAlias = Literal["run", "read", "replace", "restore"]
_Method: TypeAlias = Callable[..., Awaitable[Any]]


@dataclass
class Clear:
    """A call of `clear_session` during a replacement. An atomic replacement defers it."""

    address: Address
    is_in_context: bool
    outcome: Literal["unknown", "committed", "refused", "deferred"] = "unknown"


@dataclass
class Compaction:
    """One compaction by the SDK's session `wrapper`.

    Attributes:
        inputs: The end of each read that may have become the input of the model.
        added_values: The encoded items that the replacement has tried to add.
        own_address: The address of `unwrap_session()`, if that instance has read in the context.
        skips_rollback: `own_address` is unchanged, or another writer has cleared it.
        pop_versions: The version that the latest accepted pop of the replacement has read.
    """

    wrapper: Any
    inputs: dict[Address, list[Tail]] = field(default_factory=dict)
    clears: list[Clear] = field(default_factory=list)
    added_values: dict[Address, list[bytes]] = field(default_factory=dict)
    own_address: Address | None = None
    skips_rollback: bool = False
    pop_versions: dict[Address, int] = field(default_factory=dict)

    def get_expected_versions(self, address: Address) -> set[int]:
        if address in self.pop_versions:
            return {self.pop_versions[address]}
        return {tail.version for tail in self.inputs.get(address, [])}

    def check_pop(self, address: Address, tail: Tail) -> None:
        """Check a pop of `tail` that precedes the replacement's clear and appends.

        Raises:
            ConflictError: The session has changed before the first pop, or the item is no input.
        """
        inputs = self.inputs.get(address)
        outcomes = {clear.outcome for clear in self.list_own_clears() if clear.address == address}
        if not inputs or "committed" in outcomes or self.added_values.get(address):
            return
        if address in self.pop_versions:
            has_conflict = tail.newest_version > inputs[0].version
        else:
            has_conflict = self.get_expected_versions(address) != {tail.version}
        if has_conflict:
            self.clears.append(Clear(address, True, "refused"))
            raise ConflictError(
                "another writer changed the session during the compaction, so it is not stored"
            )
        self.pop_versions[address] = tail.version

    def has_emptied_inputs(self) -> bool:
        """Return whether each stored item must come from another writer."""
        return not any(self.added_values.values()) and all(
            Clear(address, True, "committed") in self.clears for address in self.inputs
        )

    def list_own_clears(self) -> list[Clear]:
        """If the context reaches the session, the clears outside it come from other writers."""
        return [clear for clear in self.clears if clear.is_in_context] or self.clears

    def unwrap_session(self) -> Any:
        """Return the first session below `wrapper` whose writes are not those of an SDK wrapper."""
        session = self.wrapper
        while True:
            session = getattr(session, "underlying_session", None)
            methods = [getattr(session, name, None) for name in ("add_items", "clear_session")]
            modules = {getattr(method, "__globals__", {}).get("__name__") for method in methods}
            if not modules <= {OpenAIResponsesCompactionSession.__module__, ENCRYPTION_MODULE}:
                return session


@dataclass(eq=False)
class Step:
    """A running method of `compaction`. The phase "run" encloses the others."""

    compaction: Compaction
    phase: Phase
    output_items: Sequence[Any]
    writes: list[Future[None]] = field(default_factory=list)
    has_failed: bool = False
    has_raised_conflict: bool = False
    late_deletions: set[Address] = field(default_factory=set)

    def is_in_context(self) -> bool:
        return _context_step.get() is self

    def record_read(self, session: object, address: Address, tail: Tail) -> None:
        """Keep a read of the input, or else the first read of the session by the compaction."""
        inputs = self.compaction.inputs
        if self.is_in_context() and session is self.compaction.unwrap_session():
            if self.phase in ("run", "read"):
                self.compaction.own_address = address
            elif self.phase == "restore" and address == self.compaction.own_address:
                self.compaction.skips_rollback |= 0 < tail.version == inputs[address][0].version
        if self.phase == "read" or (self.is_in_context() and address not in inputs):
            end = tail._replace(names=tail.names[-1:], items=[])
            inputs.setdefault(address, []).append(end)

    def record_append(self, address: Address, items: list[Any], values: list[bytes]) -> None:
        """Keep the `values` of those `items` that come from the replacement, for its rollback."""
        has_context = any(clear.is_in_context for clear in self.compaction.clears)
        output_ids = set(map(id, self.output_items))
        self.compaction.added_values.setdefault(address, []).extend(
            value
            for item, value in zip(items, values, strict=True)
            if self.is_in_context()
            or (id(item) in output_ids if has_context else item in self.output_items)
        )

    def is_replacement_write(self, address: Address, items: list[Any] | None) -> bool:
        """Return whether an append of `items`, or a deletion if `None`, is part of this step.

        The context is no proof: a worker task that the step has started keeps it for later calls.
        An append after a late deletion is exempt, because its refusal could empty the session.
        """
        if items is not None:
            if address in self.late_deletions:
                return False
            return not set(map(id, items)).isdisjoint(map(id, self.output_items))
        inputs, clears = self.compaction.inputs, self.compaction.clears
        if self.has_raised_conflict and Clear(address, True, "refused") in clears:
            return False
        return (address in inputs or not inputs) and Clear(address, True, "committed") not in clears


_context_step: ContextVar[Step | None] = ContextVar("compaction_step", default=None)

_running_steps: dict[int, Step] = {}
"""The innermost step by the `id` of its wrapper, which runs one compaction at a time."""


def find_steps(session_id: str, phase: Phase | None = None) -> list[Step]:
    """Return the running steps, of `phase` or any, that may be calling the session `session_id`."""

    def is_match(step: Step) -> bool:
        wrapper = step.compaction.wrapper
        inner_id = getattr(wrapper.underlying_session, "session_id", None)
        is_sdk_storage = type(step.compaction.unwrap_session()).__module__.startswith("agents.")
        has_same_id = session_id in (wrapper.session_id, inner_id)
        return step.is_in_context() or (has_same_id and not is_sdk_storage)

    return [s for s in _running_steps.copy().values() if phase in (None, s.phase) and is_match(s)]


@contextmanager
def track_write(address: Address, items: list[Any] | None = None) -> Iterator[None]:
    """Make the rollback of the calling replacement wait for an append of `items`, or a deletion.

    Raises:
        ConflictError: The write belongs to a replacement that has already failed.
    """
    step = _context_step.get()
    if not step or step.phase != "replace":
        yield
        return
    # Registration precedes the check, so a rollback in another thread cannot miss the write.
    write: Future[None] = Future()
    write.set_running_or_notify_cancel()
    step.writes.append(write)
    try:
        if step.has_failed and step.is_replacement_write(address, items):
            raise ConflictError("the call belongs to a compaction that has ended, so it is refused")
        if step.has_failed and items is None:
            step.late_deletions.add(address)
        yield
    finally:
        step.writes.remove(write)
        write.set_result(None)


@contextmanager
def _enter_step(wrapper: object, phase: Phase, output_items: Sequence[Any] = ()) -> Iterator[None]:
    outer = _running_steps.get(id(wrapper))
    step = Step(outer.compaction if outer else Compaction(wrapper), phase, output_items)
    _running_steps[id(wrapper)], token = step, _context_step.set(step)
    try:
        yield
    finally:
        if outer:
            _running_steps[id(wrapper)] = outer
        else:
            del _running_steps[id(wrapper)]
        _context_step.reset(token)


def _track_step(phase: Phase, method: _Method) -> _Method:
    @functools.wraps(method)
    async def run_step(self: object, *args: Any, **kwargs: Any) -> Any:
        with _enter_step(self, phase, kwargs.get("output_items", ())):
            return await method(self, *args, **kwargs)

    return run_step


def _track_rollback(method: _Method) -> _Method:
    """A shielded task or a thread continues a write after the cancellation of its caller."""

    @functools.wraps(method)
    async def run_rollback(self: object, *args: Any, **kwargs: Any) -> None:
        if step := _running_steps.get(id(self)):
            step.has_failed = True
            step.has_raised_conflict = any(isinstance(arg, ConflictError) for arg in args)
            for write in step.writes.copy():
                await asyncio.wrap_future(write)
        with _enter_step(self, "restore"):
            await method(self, *args, **kwargs)

    return run_rollback


def _restrict_rollback(method: _Method) -> _Method:
    """The SDK's rollback would also undo the changes of other writers."""

    @_track_rollback
    @functools.wraps(method)
    async def restore_items(
        self: object, previous_items: list[Any], *args: Any, **kwargs: Any
    ) -> None:
        compaction = _running_steps[id(self)].compaction
        outcomes = {clear.outcome for clear in compaction.list_own_clears()}
        if outcomes and outcomes <= {"refused", "deferred"} and not compaction.pop_versions:
            return
        # The SDK passes `surviving_items` only if `clear_session` has failed.
        current_items = kwargs.get("surviving_items")
        if current_items is not None and compaction.skips_rollback:
            return
        if compaction.inputs and current_items:
            # The SDK pops what follows the common prefix, but the compaction has added nothing.
            previous_items, kwargs["surviving_items"] = list(previous_items), []
            for item in [] if compaction.has_emptied_inputs() else current_items:
                with suppress(ValueError):
                    previous_items.remove(item)
        await method(self, previous_items, *args, **kwargs)

    return restore_items


def _wrap_sdk_methods() -> None:
    decorators: dict[str, Callable[[_Method], _Method]] = {
        "_run_compaction_locked": functools.partial(_track_step, "run"),
        "_ensure_compaction_candidates": functools.partial(_track_step, "read"),
        "_replace_underlying_session_items": functools.partial(_track_step, "replace"),
        "_restore_underlying_session_items": _restrict_rollback,
        "_restore_underlying_session_items_after_failed_clear": _track_rollback,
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
        setattr(sdk_type, name, decorator(getattr(sdk_type, name)))


_wrap_sdk_methods()
