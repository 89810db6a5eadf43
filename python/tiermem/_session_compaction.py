"""Tracks the running compactions of the OpenAI Agents SDK.

Below a session class of the application, a compaction is a sequence of ordinary calls, and no hook
of the SDK reaches the session. Importing this module therefore wraps the steps of
`OpenAIResponsesCompactionSession`. A compaction that involves no `TiermemSession` is unaffected.

The rule: a clear in the context of a replacement begins a transaction, which buffers the later
calls and commits when the replacement succeeds. The SDK's rollback changes only that buffer.

A call outside the context matches a step by its session ID. It may come from another writer, so it
commits at once: a clear requires the version that the compaction has read, and needs a rollback.
"""

from __future__ import annotations

import functools
import operator
import warnings
from collections.abc import Awaitable, Callable, Iterator, Sequence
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
    """A call of `clear_session` during a replacement."""

    address: Address
    is_in_context: bool
    outcome: Literal["unknown", "committed", "refused"] = "unknown"


@dataclass
class Transaction:
    """The encoded items that replace the history when they are passed to `commit`."""

    commit: Callable[[list[bytes]], Awaitable[None]] | None = None
    values: list[bytes] = field(default_factory=list)


@dataclass
class Compaction:
    """One compaction by the SDK's session `wrapper`.

    Attributes:
        inputs: The end of each read that may have become the input of the model.
        added_values: The encoded items of the output that were appended without a transaction.
    """

    wrapper: Any
    inputs: dict[Address, list[Tail]] = field(default_factory=dict)
    clears: list[Clear] = field(default_factory=list)
    added_values: dict[Address, list[bytes]] = field(default_factory=dict)
    transactions: dict[Address, Transaction] = field(default_factory=dict)
    state: Literal["open", "succeeded", "failed"] = "open"

    def check_open(self) -> None:
        if self.state != "open":
            raise ConflictError("the call belongs to a compaction that has ended, so it is refused")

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
    """A running method of `compaction`, which adds `output_items`. "run" encloses the others."""

    compaction: Compaction
    phase: Phase
    output_items: Sequence[Any]

    def is_in_context(self) -> bool:
        return _context_step.get() is self

    def record_read(self, address: Address, tail: Tail) -> None:
        """Keep a read of the input, or else the first read of the session by the compaction."""
        inputs = self.compaction.inputs
        if self.phase == "read" or (self.is_in_context() and address not in inputs):
            end = tail._replace(names=tail.names[-1:], items=[])
            inputs.setdefault(address, []).append(end)

    def record_append(self, address: Address, items: list[Any], values: list[bytes]) -> None:
        """Keep the `values` of those `items` that come from the replacement, for its rollback."""
        # After a clear in the context, an equal item outside it may be that of another writer.
        is_same = operator.is_ if address in self.compaction.transactions else operator.eq
        self.compaction.added_values.setdefault(address, []).extend(
            value
            for item, value in zip(items, values, strict=True)
            if self.is_in_context() or any(is_same(item, output) for output in self.output_items)
        )


_context_step: ContextVar[Step | None] = ContextVar("compaction_step", default=None)

_running_steps: dict[int, Step] = {}
"""The innermost step by the `id` of its wrapper, which runs one compaction at a time."""


def find_calling_compaction() -> Compaction | None:
    """Return the compaction whose running or failed replacement has started the current call."""
    step = _context_step.get()
    if step and step.phase in ("replace", "restore") and step.compaction.state != "succeeded":
        return step.compaction
    return None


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
        with _enter_step(self, phase):
            return await method(self, *args, **kwargs)

    return run_step


def _commit_on_success(method: _Method) -> _Method:
    @functools.wraps(method)
    async def replace_items(self: Any, **kwargs: Any) -> None:
        with _enter_step(self, "replace", kwargs["output_items"]):
            compaction = _running_steps[id(self)].compaction
            try:
                await method(self, **kwargs)
            except BaseException:
                compaction.state = "failed"
                raise
            compaction.state, transactions = "succeeded", compaction.transactions
            try:
                # A conflict in a session that was read must also keep the history of its mirrors.
                for address in sorted(transactions, key=lambda key: key not in compaction.inputs):
                    if commit := transactions[address].commit:
                        await commit(transactions[address].values)
            except Exception as error:
                # The session class may have other state, such as a cache.
                compaction.state = "open"
                try:
                    await self._restore_underlying_session_items(kwargs["previous_items"], error)
                finally:
                    compaction.state = "failed"
                raise

    return replace_items


def _restrict_rollback(method: _Method) -> _Method:
    """The SDK's rollback would also undo the changes of other writers."""

    @functools.wraps(method)
    async def restore_items(
        self: object, previous_items: list[Any], *args: Any, **kwargs: Any
    ) -> None:
        with _enter_step(self, "restore", previous_items):
            compaction = _running_steps[id(self)].compaction
            clears = compaction.list_own_clears()
            if {clear.outcome for clear in clears} == {"refused"}:
                return
            addresses = compaction.inputs.keys() | {clear.address for clear in clears}
            for address in addresses - {c.address for c in clears if not c.is_in_context}:
                compaction.transactions.setdefault(address, Transaction())
            if compaction.inputs and (current_items := kwargs.get("surviving_items")):
                # The SDK pops what follows the common prefix, but the compaction has added nothing.
                previous_items, kwargs["surviving_items"] = list(previous_items), []
                for item in current_items:
                    with suppress(ValueError):
                        previous_items.remove(item)
            await method(self, previous_items, *args, **kwargs)

    return restore_items


def _wrap_sdk_methods() -> None:
    decorators: dict[str, Callable[[_Method], _Method]] = {
        "_run_compaction_locked": functools.partial(_track_step, "run"),
        "_ensure_compaction_candidates": functools.partial(_track_step, "read"),
        "_replace_underlying_session_items": _commit_on_success,
        "_restore_underlying_session_items": _restrict_rollback,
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
