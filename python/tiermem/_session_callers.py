"""Finds the wrappers of the OpenAI Agents SDK among the callers of a session method.

Their hooks reach only the session that they wrap directly, and none says what a manual compaction
has read. Without that information, a session cannot refuse the calls that would lose items. The
wrappers await its methods in the same task, so their frames are on the stack.
"""

from __future__ import annotations

import inspect
from collections.abc import Callable, Iterator, Mapping
from typing import Any

_COMPACTION_MODULE = "agents.memory.openai_responses_compaction_session"
_ENCRYPTION_MODULE = "agents.extensions.memory.encrypt_session"
_REPLACE_STEP = "_replace_underlying_session_items"
_RESTORE_STEP = "_restore_underlying_session_items"


def _list_caller_variables(module: str, function: str) -> Iterator[Mapping[str, Any]]:
    frame = inspect.currentframe()
    while frame:
        if frame.f_code.co_name == function and frame.f_globals.get("__name__") == module:
            yield frame.f_locals
        frame = frame.f_back


def _find_compaction_step(function: str) -> Mapping[str, Any]:
    return next(_list_caller_variables(_COMPACTION_MODULE, function), {})


def find_pop_validator() -> Callable[[Any], None] | None:
    """Return the function with which a calling `EncryptedSession.pop_item` checks its key."""
    return next(_list_caller_variables(_ENCRYPTION_MODULE, "pop_item"), {}).get("authenticate")


def is_reading_compaction_input() -> bool:
    """Return whether a compaction is reading the items that its output will replace."""
    is_later_read = any(map(_find_compaction_step, ("_read_rollback_items", _REPLACE_STEP)))
    return bool(_find_compaction_step("_run_compaction_locked")) and not is_later_read


def find_replacement_items() -> list[Any] | None:
    """Return the output of a compaction that is calling `clear_session` and then `add_items`."""
    return _find_compaction_step(_REPLACE_STEP).get("output_items")


def is_restoring_items() -> bool:
    """Return whether a compaction is undoing those two calls after a failure."""
    return bool(_find_compaction_step(_RESTORE_STEP))


def is_undoing_failed_clear() -> bool:
    """Return whether a compaction is in the rollback that follows an error of `clear_session`."""
    return bool(_find_compaction_step(f"{_RESTORE_STEP}_after_failed_clear"))


def has_only_sdk_wrappers(session: object) -> bool:
    """Return whether each call of a replacement or its rollback becomes one call of `session`."""
    step = _find_compaction_step(_REPLACE_STEP) or _find_compaction_step(_RESTORE_STEP)
    wrapper = getattr(step.get("self"), "underlying_session", None)
    while wrapper is not session:
        methods = [getattr(wrapper, name, None) for name in ("add_items", "clear_session")]
        modules = {getattr(method, "__globals__", {}).get("__name__") for method in methods}
        if not modules <= {_COMPACTION_MODULE, _ENCRYPTION_MODULE}:
            return False
        wrapper = getattr(wrapper, "underlying_session", None)
    return True
