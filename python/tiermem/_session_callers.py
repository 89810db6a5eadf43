"""Finds the wrappers of the OpenAI Agents SDK among the callers of a `TiermemSession`.

The hooks of the SDK reach only the session that it wraps directly. If a class of the application is
in between, the SDK compacts with `clear_session` and `add_items`, and a crash or another writer
between these calls loses items. Only the call stack shows that such calls belong to a compaction.
This module reads call stacks in order to refuse them. It changes nothing in the SDK.
"""

from __future__ import annotations

import asyncio
import inspect
import sys
from collections.abc import Callable, Iterable, Iterator
from types import FrameType
from typing import Any, NamedTuple, TypeAlias

from agents.memory import openai_responses_compaction_session as sdk_compaction

from ._errors import TiermemError
from ._group import GroupBase

COMPACTION_MODULE = sdk_compaction.__name__
ENCRYPTION_MODULE = "agents.extensions.memory.encrypt_session"

# These are methods of `OpenAIResponsesCompactionSession`. Only a compaction that is not atomic
# calls the last two.
_RUN_METHOD = "_run_compaction_locked"
_READ_INPUT_METHOD = "_ensure_compaction_candidates"
_READ_ROLLBACK_METHOD = "_read_rollback_items"
_REPLACE_METHOD = "_replace_underlying_session_items"

_Calls: TypeAlias = dict[str, dict[str, Any]]
"""The local variables of the functions of one module in a call stack, by function name."""


class CompactionRefusedError(TiermemError):
    """A compaction could not be one commit, so the stored items are unchanged."""


def create_refusal(group: GroupBase, reason: str) -> CompactionRefusedError:
    return CompactionRefusedError(
        f"a compaction of session {group.name!r} cannot be atomic, because {reason}. Pass a "
        "TiermemSession, or an EncryptedSession of one, directly to "
        "OpenAIResponsesCompactionSession, and transform items with TiermemSession(codec=...); or "
        "compact with TiermemSession.replace_items"
    )


class Compaction(NamedTuple):
    """A running compaction by the `OpenAIResponsesCompactionSession` `wrapper`."""

    wrapper: Any
    is_automatic: bool


_refused_replacements: dict[tuple[str, str], tuple[Any, int]] = {}
"""By namespace and session ID, the wrapper whose deletion was refused, and its generation then.

The SDK increments the generation when the replacement and its rollback have ended.
"""


def find_pop_validator() -> Callable[[Any], None] | None:
    """Return the function with which a calling `EncryptedSession.pop_item` checks its key."""
    return _find_callers(ENCRYPTION_MODULE).get("pop_item", {}).get("authenticate")


def find_compaction() -> Compaction | None:
    """Return the compaction, if any, among the callers in the current task."""
    variables = _find_callers(COMPACTION_MODULE).get(_RUN_METHOD)
    return Compaction(variables["self"], variables["is_automatic"]) if variables else None


def check_read(group: GroupBase, limit: int | None) -> None:
    """Refuse a read with which the SDK prepares a compaction that is not atomic."""
    calls = _find_callers(COMPACTION_MODULE)
    if _READ_INPUT_METHOD in calls and (variables := calls.get(_RUN_METHOD)):
        # The SDK also reads after each turn, only to decide whether a compaction is due.
        is_due = not variables["is_automatic"] or variables.get("should_compact")
        if is_due and not variables["requires_snapshot"]:
            raise _create_wrapper_refusal(group, variables["self"])
    # A search of all tasks is too slow for every read, so it needs the limit that the SDK passes.
    is_sdk_limit = limit == sdk_compaction._ALL_SESSION_ITEMS_LIMIT
    if wrapper := _find_wrapper(_list_calls() if is_sdk_limit else [calls], _READ_ROLLBACK_METHOD):
        raise _create_wrapper_refusal(group, wrapper)


def check_deletion(group: GroupBase) -> None:
    """Refuse a clear or pop while the SDK replaces the items of any class of the application.

    That class may have passed the call to another task or thread, and may use any session ID.
    """
    if wrapper := _find_wrapper(_list_calls(), _REPLACE_METHOD):
        _refused_replacements[group.namespace, group.name] = wrapper, wrapper._mutation_generation
        raise _create_wrapper_refusal(group, wrapper)


def check_append(group: GroupBase) -> None:
    """Refuse an append during the rollback of a refused deletion, which would repeat the items."""
    if refused := _refused_replacements.get((group.namespace, group.name)):
        wrapper, generation = refused
        if wrapper._mutation_generation == generation:
            raise _create_wrapper_refusal(group, wrapper)
        _refused_replacements.pop((group.namespace, group.name), None)


def _create_wrapper_refusal(group: GroupBase, wrapper: Any) -> CompactionRefusedError:
    class_name = type(_find_application_session(wrapper)).__name__
    return create_refusal(group, f"the SDK clears and appends through the class {class_name}")


def _find_wrapper(stacks: Iterable[_Calls], method: str) -> Any:
    """Return the wrapper, if any, whose compaction runs `method` on a class of the application."""
    wrappers = (calls[method]["self"] for calls in stacks if {method, _RUN_METHOD} <= calls.keys())
    return next((w for w in wrappers if _find_application_session(w) is not None), None)


def _find_application_session(session: Any) -> Any:
    """Return the first session below the wrappers of the SDK, or `None` for a store of the SDK."""
    while type(session).__module__.startswith("agents."):
        session = getattr(session, "underlying_session", None)
    return session


def _find_callers(module: str) -> _Calls:
    return _select_calls(_walk_callers(inspect.currentframe()), module)


def _list_calls() -> Iterator[_Calls]:
    """Yield the calls of the compaction module in each thread and each suspended task."""
    loops = {asyncio.get_running_loop()}
    for innermost_frame in sys._current_frames().values():
        frames = list(_walk_callers(innermost_frame))
        yield _select_calls(frames, COMPACTION_MODULE)
        loops.update(_find_event_loops(frames))
    for loop in loops:
        for task in asyncio.all_tasks(loop):
            yield _select_calls(_walk_awaited(task.get_coro()), COMPACTION_MODULE)


def _find_event_loops(frames: list[FrameType]) -> list[asyncio.AbstractEventLoop]:
    """Return the loops that run in a thread. One of uvloop has no frame, but its runner has."""
    runner_variables = _select_calls(reversed(frames), "asyncio.runners").get("run", {})
    candidates = [
        _select_calls(frames, "asyncio.base_events").get("run_forever", {}).get("self"),
        getattr(runner_variables.get("self"), "_loop", None),
    ]
    return [loop for loop in candidates if loop is not None]


def _select_calls(frames: Iterable[FrameType], module: str) -> _Calls:
    return {f.f_code.co_name: f.f_locals for f in frames if f.f_globals.get("__name__") == module}


def _walk_callers(frame: FrameType | None) -> Iterator[FrameType]:
    while frame:
        yield frame
        frame = frame.f_back


def _walk_awaited(coroutine: Any) -> Iterator[FrameType]:
    while frame := getattr(coroutine, "cr_frame", None):
        yield frame
        coroutine = coroutine.cr_await
