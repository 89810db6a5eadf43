"""Appends the items of a run, without a compaction item that other writers have outdated.

The compaction item of a model hides all earlier items, and repeats what the run has read. It is
therefore stored only if the run is *current*: no other writer has changed the history since the run
has read it. The turn is complete without that item, so it is omitted in case of doubt.
"""

from __future__ import annotations

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from typing import Any

from agents import RunContextWrapper

from ._adapter import Backoff
from ._errors import ConflictError
from ._group import GroupBase
from ._operation import Operation
from ._session_items import Tail, commit_append, read_tail
from ._types import Put

_CALL_KEY = "current-call"
"""The metadata of a call without a result, if its run was current. The value is the call's ID."""
_MAX_CALL_ID_LENGTH = 256
_ATTRIBUTE = "_tiermem_tail_ids"
_MAX_SESSION_COUNT = 64
"""Bounds the state of a context that an application reuses with new session objects."""


def get_tail_id(context: RunContextWrapper[Any], session_key: str) -> int | None:
    """Return the `Tail.compute_id` at which the run of `context` is current, if any."""
    return _get_tail_ids(context).get(session_key)


def set_tail_id(context: RunContextWrapper[Any], session_key: str, tail_id: int | None) -> None:
    # A live `RunState` resumes a shallow copy of the context, which must keep the old value.
    others = [entry for entry in _get_tail_ids(context).items() if entry[0] != session_key]
    vars(context)[_ATTRIBUTE] = dict([*others, (session_key, tail_id)][-_MAX_SESSION_COUNT:])


def _get_tail_ids(context: RunContextWrapper[Any]) -> dict[str, int | None]:
    return vars(context).get(_ATTRIBUTE) or {}


def is_input_read(context: RunContextWrapper[Any], limit: int | None) -> bool:
    """The runner's other reads have a limit, and follow a call of the model."""
    return limit is None or not (context.turn_input or context.usage.requests)


def _get_field(item: object, name: str) -> str:
    value = item.get(name) if isinstance(item, dict) else None
    return value if isinstance(value, str) else ""


def _get_result_id(item: object) -> str:
    is_output = _get_field(item, "type").endswith("_output")
    return _get_field(item, "call_id" if is_output else "approval_request_id")


def _get_call_id(item: object) -> str:
    is_request = _get_field(item, "type") == "mcp_approval_request"
    return "" if _get_result_id(item) else _get_field(item, "id" if is_request else "call_id")


def _resumes_current_calls(tail: Tail, result_ids: set[str]) -> bool:
    """Return whether a current run has stored these calls, and only their results have followed."""
    calls = {stored.metadata.get(_CALL_KEY): stored for stored in tail.objects}
    if not result_ids <= calls.keys():
        return False
    first = min((calls[result_id] for result_id in result_ids), key=lambda stored: stored.name)
    batch_ids = {call_id for call_id, stored in calls.items() if stored.version == first.version}
    later = [p for p in zip(tail.objects, tail.items, strict=True) if p[0].name >= first.name]
    has_removal = int(first.name) + len(later) != tail.next_index
    return not has_removal and all(
        stored.version == first.version or _get_result_id(item) in batch_ids
        for stored, item in later
    )


def append_run_items(
    group: GroupBase, items: Sequence[Any], values: Sequence[Put], tail_id: int | None
) -> Operation[int | None]:
    """Append `values`, which encode `items`, and return the new `tail_id` if the run is current."""
    call_ids, result_ids = (set(map(get, items)) - {""} for get in (_get_call_id, _get_result_id))
    pending_ids, resumed_ids = call_ids - result_ids, result_ids - call_ids
    # No output of a model precedes a user message of the same batch.
    output_start = max(
        (i for i, v in enumerate(items) if _get_field(v, "role") == "user"), default=0
    )
    current_values, outdated_values = [], []
    for index, (item, value) in enumerate(zip(items, values, strict=True)):
        call_id = _get_call_id(item)
        is_pending = call_id in pending_ids and len(call_id) <= _MAX_CALL_ID_LENGTH
        current_values.append(
            replace(value, metadata={_CALL_KEY: call_id}) if is_pending else value
        )
        if index < output_start or _get_field(item, "type") != "compaction":
            outdated_values.append(value)

    backoff = Backoff(group)
    while True:
        if resumed_ids:
            tail = yield from read_tail(group, None)
            is_current = _resumes_current_calls(tail, resumed_ids)
        else:
            tail = yield from read_tail(group, 1, metadata_only=True)
            is_current = tail.compute_id() == tail_id
        with suppress(ConflictError):
            batch = current_values if is_current else outdated_values
            new_tail_id = yield from commit_append(group, tail, batch)
            return new_tail_id if is_current else None
        yield from backoff.wait()
