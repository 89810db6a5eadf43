"""Finds the wrappers of the OpenAI Agents SDK among the callers of a `TiermemSession`.

The hooks of the SDK reach only the session that it wraps directly. If a class of the application is
in between, the SDK compacts with `clear_session` and `add_items`, and a crash or another writer
between these calls loses items. Only the call stack shows that such calls belong to a compaction.
This module inspects running calls in order to refuse them. Only `create_omission_callback` changes
state of the SDK.
"""

from __future__ import annotations

import gc
import inspect
import itertools
import sys
import weakref
from collections.abc import Awaitable, Callable, Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field
from types import FrameType
from typing import Any, NamedTuple, TypeAlias

from agents import Session
from agents.items import InputItem
from agents.memory import openai_responses_compaction_session as sdk_compaction

from ._errors import TiermemError
from ._group import GroupBase
from ._session_exchange import ModelExchange

COMPACTION_MODULE = sdk_compaction.__name__
ENCRYPTION_MODULE = "agents.extensions.memory.encrypt_session"

# These are methods of `OpenAIResponsesCompactionSession`. Only a compaction that is not atomic
# calls the last two.
_RUN_METHOD = "_run_compaction_locked"
_READ_METHODS = ("get_items", "_ensure_compaction_candidates")
_READ_ROLLBACK_METHOD = "_read_rollback_items"
_REPLACE_METHOD = "_replace_underlying_session_items"

# The functions of the runner that read and append are in the second module since SDK 0.32.
_RUNNER_MODULES = ("agents.run_internal.session_persistence", "agents.run_internal.session_storage")

_SESSION_METHODS = {"get_items", "add_items", "pop_item", "clear_session"}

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
    """A running compaction by the `OpenAIResponsesCompactionSession` `wrapper`.

    Attributes:
        is_due: False while the SDK only counts items to decide on an automatic compaction.
        response_id: The response that a manual compaction summarizes in place of the stored items,
            or that precedes an automatic one.
        model_exchange: For an automatic one, the input and output items of the response.
        decryptors: Of each calling `EncryptedSession`, innermost first, the function that decrypts
            an item. It returns `None` for an expired one.
        outer_settings: The settings with which an `EncryptedSession` around `wrapper` reads.
    """

    wrapper: Any
    is_automatic: bool
    is_due: bool
    is_forced: bool
    response_id: str | None
    model_exchange: ModelExchange
    decryptors: list[Callable[[Any], Any]]
    outer_settings: Any


@dataclass
class RunHistory:
    """The history that the run of `context` has read or stored, which ends at `tail_id`.

    Attributes:
        tail_id: `None` once another writer has changed that history, or if the run has not read it.
        is_context_reused: Whether another run has read the session `key` with the same context.
    """

    context: weakref.ref[Any] | None = None
    key: tuple[str, str] = ("", "")
    tail_id: int | None = None
    is_context_reused: bool = False

    def set_tail_id(self, tail_id: int | None) -> None:
        """Also record `tail_id` in the context, whose shallow copy a live `RunState` resumes."""
        self.tail_id = tail_id
        if self.context and (context := self.context()):
            # The copy of a reused context does not identify its run. Copies share the old dict.
            entry = {self.key: None if self.is_context_reused else tail_id}
            context._tiermem_tail_ids = _get_tail_ids(context) | entry


def _get_tail_ids(context: object) -> dict[tuple[str, str], int | None]:
    return getattr(context, "_tiermem_tail_ids", {})


_run_histories: ContextVar[dict[tuple[str, str], RunHistory]] = ContextVar("run_histories")
"""By namespace and session ID. A nested or concurrent run has its own task, and thus its value."""


@dataclass
class PopPermit:
    """The one pop that a call of the `pop_item` of a delegating class may make.

    Attributes:
        refusal: The error of a second pop. It revokes the permit, because the caller gets no item.
        undo_actions: Has one element after the pop, until a thread takes it.
    """

    refusal: CompactionRefusedError | None = None
    undo_actions: list[Callable[[], Awaitable[None]]] = field(default_factory=list)

    async def raise_refusal(self) -> None:
        """Undo the pop and raise `refusal`, if the permit has been revoked."""
        if self.refusal:
            try:
                undo_pop = self.undo_actions.pop()
            except IndexError:
                raise self.refusal from None
            await undo_pop()
            raise self.refusal


_refused_replacements: dict[tuple[str, str], list[tuple[Any, int]]] = {}
"""By namespace and session ID, each possible caller of a refused deletion, with its generation.

The SDK increments the generation when the replacement and its rollback have ended.
"""


def find_pop_validator() -> Callable[[Any], None] | None:
    """Return the function with which a calling `EncryptedSession.pop_item` checks its key."""
    return _find_callers(ENCRYPTION_MODULE).get("pop_item", {}).get("authenticate")


def is_lookup_by_encryption() -> bool:
    """Return whether an `EncryptedSession` is looking up an attribute that it does not have."""
    return "__getattr__" in _find_callers(ENCRYPTION_MODULE)


def is_wrapped_by_encryption(session: object) -> bool:
    """Return whether an `EncryptedSession` wraps `session` through classes of the application.

    Such a class has `session` as an attribute, is a caller in the current task, or runs its own
    `replace_items` in any task. The search reads the whole heap, because nothing refers from a
    wrapped session to its wrapper.
    """
    if not (module := sys.modules.get(ENCRYPTION_MODULE)):
        return False
    classes = [module.EncryptedSession]
    for encryption_class in classes:
        classes += encryption_class.__subclasses__()
    pending = [value for value in gc.get_referrers(*classes) if type(value) in classes]
    frames = (frame for frame in _iterate_frames() if "self" in frame.f_code.co_varnames)
    target_ids = {id(session), *(id(frame.f_locals.get("self")) for frame in frames)}
    visited_ids = set(map(id, pending))
    while pending:
        for value in list(getattr(pending.pop(), "__dict__", {}).values()):
            is_session = any(hasattr(type(value), name) for name in ("add_items", "__getattr__"))
            if is_session and id(value) not in visited_ids:
                if id(value) in target_ids or (
                    _is_delegating_session(value) and _find_method_frame(value, "replace_items")
                ):
                    return True
                visited_ids.add(id(value))
                pending.append(value)
    return False


def find_compaction() -> Compaction | None:
    """Return the compaction, if any, among the callers in the current task."""
    if not (variables := _find_callers(COMPACTION_MODULE).get(_RUN_METHOD)):
        return None
    is_automatic = variables["is_automatic"]
    is_due = not is_automatic or bool(variables.get("should_compact"))
    wrapper, is_forced = variables["self"], bool((variables["args"] or {}).get("force"))
    uses_response = is_automatic or variables["resolved_mode"] == "previous_response_id"
    response_id = wrapper._response_id if uses_response else None
    digests, reasoning_id_policy = variables["model_exchange"]
    exchange = ModelExchange(digests, reasoning_id_policy, wrapper._ignore_ids_for_matching)
    decryptors = [
        frame.f_locals["self"]._unwrap
        for frame in _iterate_frames()
        if frame.f_globals.get("__name__") == ENCRYPTION_MODULE
        and frame.f_code.co_name == "_get_compaction_snapshot"
    ]
    settings = getattr(wrapper, "session_settings", None) if variables.get("read_items") else None
    return Compaction(
        wrapper, is_automatic, is_due, is_forced, response_id, exchange, decryptors, settings
    )


def begin_run_history(group: GroupBase) -> RunHistory | None:
    """Return a new history if the caller is the runner, and reads the input of a model."""
    variables = _find_runner_calls().get("_session_get_items", {})
    if not variables.get("for_run_input") or variables["wrapper"] is None:
        return None
    context, key = variables["wrapper"], (group.namespace, group.name)
    history = RunHistory(weakref.ref(context), key, is_context_reused=key in _get_tail_ids(context))
    history.set_tail_id(None)
    histories = {k: h for k, h in _run_histories.get({}).items() if h.context and h.context()}
    _run_histories.set(histories | {key: history})
    return history


def find_run_append(group: GroupBase, item_count: int) -> tuple[RunHistory, set[int]]:
    """Return the history of the appending run, and the indexes of its model's compaction items."""
    calls = _find_runner_calls()
    if not (variables := calls.get("_append_session_batch") or calls.get("_session_add_items")):
        return RunHistory(), set()
    context, key = variables["wrapper"], (group.namespace, group.name)
    history = _run_histories.get({}).get(key)
    if context is None:
        history = RunHistory()
    elif not (history and history.context and history.context() is context):
        history = RunHistory(weakref.ref(context), key, _get_tail_ids(context).get(key))
    # These are the items before an encryption. A compaction item of the input has no other copy.
    items = variables["items"] if len(variables["items"]) == item_count else []
    input_items = _list_input_items(calls)
    input_contents = [i.get("encrypted_content") for i in input_items if isinstance(i, dict)]
    return history, {
        index
        for index, item in enumerate(items)
        if item.get("type") == "compaction" and item.get("encrypted_content") not in input_contents
    }


def _list_input_items(calls: _Calls) -> list[Any]:
    """Return the items that the application has passed to the appending run at any time."""
    save_call = calls.get("save_result_to_session", {})
    # For a response that was held back until an approval, `original_input` is the model's output.
    inputs = [] if save_call.get("settling_held_batch") else [save_call.get("original_input")]
    run_items = list(save_call.get("new_items", ()))
    if state := calls.get("resume_pending_session_write", {}).get("run_state"):
        # A handoff can move the output of a model into the input of the state.
        outputs = [item for response in state._model_responses for item in response.output]
        # A new streamed run appends a handoff before its state has the response.
        outputs += [item.raw_item for item in run_items if not isinstance(item, InputItem)]
        contents = [
            i.get("encrypted_content")
            if isinstance(i, dict)
            else getattr(i, "encrypted_content", None)
            for i in outputs
        ]
        items = state._original_input if isinstance(state._original_input, list) else []
        inputs.append(
            [i for i in items if isinstance(i, dict) and i.get("encrypted_content") not in contents]
        )
        run_items += state._generated_items
    inputs.append([item.raw_item for item in run_items if isinstance(item, InputItem)])
    return [item for items in inputs if isinstance(items, list) for item in items]


def create_omission_callback(indexes: set[int]) -> Callable[[], None]:
    """Return a function that removes the items at `indexes` from the pending write of the caller.

    After an interrupted append, a resumed run continues only if the history ends with that batch.
    """
    calls = _find_runner_calls() if indexes else {}
    if not (pending := calls.get("resume_pending_session_write", {}).get("pending")):
        return lambda: None
    kept_items = [item for index, item in enumerate(pending["items"]) if index not in indexes]
    return lambda: pending.update(items=kept_items)


def _find_runner_calls() -> _Calls:
    """Return the innermost calls of the runner's persistence, by function name."""
    frames = [f for f in _iterate_frames() if f.f_globals.get("__name__") in _RUNNER_MODULES]
    return {frame.f_code.co_name: frame.f_locals for frame in reversed(frames)}


def check_read(group: GroupBase, limit: int | None) -> None:
    """Refuse a read by a wrapper that cannot compact atomically, even if no compaction is due.

    The class in between may cache the result and defer its writes, so this read can be the last
    call that reveals the wrapper. A rollback may read, because it has to restore the history.
    """
    calls = _find_callers(COMPACTION_MODULE)
    methods = (*_READ_METHODS, _READ_ROLLBACK_METHOD) if _RUN_METHOD in calls else _READ_METHODS
    for wrapper in (calls[method]["self"] for method in methods if method in calls):
        if wrapper._compaction_scope is None:
            raise _create_wrapper_refusal(group, wrapper)
    # A read in another task or thread may be unrelated, so it also needs the limit of the SDK.
    if limit == sdk_compaction._ALL_SESSION_ITEMS_LIMIT:
        for wrapper in _list_wrappers(_READ_ROLLBACK_METHOD):
            if wrapper not in _list_wrappers(_REPLACE_METHOD):
                raise _create_wrapper_refusal(group, wrapper)


def check_deletion(group: GroupBase) -> None:
    """Refuse a clear or pop while the SDK replaces the items of any class of the application.

    That class may have passed the call to another task or thread, and may use any session ID.
    """
    if wrappers := _list_wrappers(_REPLACE_METHOD):
        replacements = [(wrapper, wrapper._mutation_generation) for wrapper in wrappers]
        _refused_replacements[group.namespace, group.name] = replacements
        raise _create_wrapper_refusal(group, wrappers[0])


def check_deletion_call(group: GroupBase, method_name: str) -> PopPermit | None:
    """Also refuse a call with which a session class deletes more than its own caller requested.

    The class may be replaying the clear of a compaction that has ended. So it may delete while its
    `clear_session` runs, and pop one item for each call of its `pop_item`.

    Returns:
        The permit of such a pop. A second pop gets the revoked permit of a completed first one.
    """
    check_deletion(group)
    permit = None
    for session, function_name in _list_calling_sessions():
        if _find_method_frame(session, "clear_session"):
            continue
        pop_frame = _find_method_frame(session, method_name) if method_name == "pop_item" else None
        used_permit: PopPermit | None = None
        if pop_frame is None:
            position = f"outside its own {method_name}"
        elif used_permit := pop_frame.f_locals.get(_get_pop_marker(group)):
            position = "after that call of its pop_item has popped one"
        else:
            permit = pop_frame.f_locals[_get_pop_marker(group)] = permit or PopPermit()
            continue
        refusal = CompactionRefusedError(
            f"{type(session).__name__} deletes items of session {group.name!r} in "
            f"{function_name}, {position}, which may be part of a compaction that is not atomic. "
            "Call TiermemSession.replace_items with if_version instead"
        )
        if used_permit:
            used_permit.refusal = refusal
            if used_permit.undo_actions:
                return used_permit
        raise refusal
    return permit


def permit_pop_retry(group: GroupBase) -> None:
    """Let the calling session classes repeat a pop that has failed."""
    for frame in _iterate_frames():
        if _get_pop_marker(group) in frame.f_locals:
            frame.f_locals[_get_pop_marker(group)] = None


def check_append(group: GroupBase) -> None:
    """Refuse an append during the rollback of a refused deletion, which would repeat the items."""
    if replacements := _refused_replacements.get((group.namespace, group.name)):
        for wrapper, generation in replacements:
            if wrapper._mutation_generation == generation:
                raise _create_wrapper_refusal(group, wrapper)
        _refused_replacements.pop((group.namespace, group.name), None)


def _create_wrapper_refusal(group: GroupBase, wrapper: Any) -> CompactionRefusedError:
    class_name = type(_find_application_session(wrapper)).__name__
    return create_refusal(group, f"the SDK clears and appends through the class {class_name}")


def _get_pop_marker(group: GroupBase) -> str:
    """Return a key for `f_locals`, whose entries end with their call. No variable has this name."""
    return f"<has popped from {(group.namespace, group.name)!r}>"


def _list_calling_sessions() -> list[tuple[Any, str]]:
    """Return each delegating session in the call stack, with the name of its innermost function."""
    sessions: dict[int, tuple[Any, str]] = {}
    for frame in _iterate_frames():
        if "self" in frame.f_code.co_varnames + frame.f_code.co_freevars:
            session = frame.f_locals.get("self")
            if _is_delegating_session(session):
                sessions.setdefault(id(session), (session, frame.f_code.co_name))
    return list(sessions.values())


def _find_method_frame(session: Any, method_name: str) -> FrameType | None:
    """Return an unfinished call of the method of `session`, preferably in the current task."""
    method = inspect.unwrap(getattr(session, method_name, object))
    if not hasattr(method, "__code__"):
        return None
    for frame in itertools.chain(_iterate_frames(), _iterate_coroutine_frames(method)):
        if frame.f_code is method.__code__ and frame.f_locals.get("self", session) is session:
            return frame
    return None


def _list_wrappers(method: str) -> list[Any]:
    """Return the wrappers that run `method` on an application's class, in any task or thread."""
    function = inspect.unwrap(getattr(sdk_compaction.OpenAIResponsesCompactionSession, method))
    wrappers = [frame.f_locals["self"] for frame in _iterate_coroutine_frames(function)]
    return [wrapper for wrapper in wrappers if _find_application_session(wrapper) is not None]


def _iterate_coroutine_frames(function: Any) -> Iterator[FrameType]:
    """Yield the unfinished calls of the asynchronous `function`, in any task or thread.

    Each call is a coroutine that refers to the code object. Walking the tasks instead would miss a
    call that an asynchronous generator or a custom awaitable has made.
    """
    # The search reads the whole heap. It is skipped if the only references are that of `function`
    # and the argument of `getrefcount`.
    if sys.getrefcount(function.__code__) == 2:
        return
    referrers = gc.get_referrers(function.__code__)
    if sys.version_info < (3, 11):  # A coroutine refers to the code only through its frame.
        referrers = gc.get_referrers(*referrers)
    frames = [referrer.cr_frame for referrer in referrers if inspect.iscoroutine(referrer)]
    yield from (frame for frame in frames if frame and frame.f_code is function.__code__)


def _find_application_session(wrapper: Any) -> Any:
    """Return the first session, if any, below `wrapper` whose methods are not those of the SDK."""
    session = wrapper.underlying_session
    while session is not None and all(_is_sdk_method(session, name) for name in _SESSION_METHODS):
        session = getattr(session, "underlying_session", None)
    return session


def _is_delegating_session(value: Any) -> bool:
    """Return whether `value` is an application's session that the SDK would clear to compact."""
    return (
        all(hasattr(type(value), name) for name in ("get_items", "add_items", "clear_session"))
        and not all(_is_sdk_method(value, name) for name in _SESSION_METHODS)
        and getattr(value, "_compaction_scope", None) is None
    )


def _is_sdk_method(session: object, name: str) -> bool:
    """Return whether a class of the SDK implements the method. `Session` only declares it."""
    owner = next((base for base in type(session).__mro__ if name in vars(base)), Session)
    return owner is not Session and owner.__module__.startswith("agents.")


def _find_callers(module: str) -> _Calls:
    """Return the calls of `module` in the current call stack, the outermost one for each name."""
    frames = (frame for frame in _iterate_frames() if frame.f_globals.get("__name__") == module)
    return {frame.f_code.co_name: frame.f_locals for frame in frames}


def _iterate_frames() -> Iterator[FrameType]:
    """Yield the callers outside this module, innermost first."""
    frame = inspect.currentframe()
    while frame:
        if frame.f_globals is not globals():
            yield frame
        frame = frame.f_back
