"""Decides whether the source or the target of a copy has continued without the other."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from langgraph.checkpoint.serde.base import SerializerProtocol
from langgraph.checkpoint.serde.types import RESUME

from . import _order as order
from ._fingerprints import decode_items
from ._layout import Record
from ._lineage import Value
from ._log import Log
from ._trees import restore_value
from ._values import deserialize_value

_NULL_TASK_ID = "00000000-0000-0000-0000-000000000000"
"""Its `RESUME` write is the last input, and not a list of answers."""


class WriteKey(NamedTuple):
    """Identifies a pending write in a thread and in its copies."""

    record_name: str
    batch_name: str
    run_digest: str
    task_id: str
    write_index: int
    channel: str


def find_unknown_heads(records: Sequence[Record], other_records: Sequence[Record]) -> list[Record]:
    """Return the latest `records` that are neither among `other_records` nor a parent of one."""
    known_names = {name for r in other_records for name in (r.name, r.get_parent_name())}
    return [record for record in order.select_latest(records) if record.name not in known_names]


def has_new_heads(source: Sequence[Record], target: Sequence[Record]) -> bool:
    """Return whether `target` lacks a latest record of `source` that it cannot have pruned."""
    oldest = {record.checkpoint_ns: record.get_rank() for record in reversed(target)}
    return any(
        head.checkpoint_ns not in oldest or head.get_rank() > oldest[head.checkpoint_ns]
        for head in find_unknown_heads(source, target)
    )


def has_new_writes(
    serde: SerializerProtocol,
    writes: Mapping[WriteKey, Value],
    other_writes: Mapping[WriteKey, Value],
) -> bool:
    """Return whether `writes` have a key, a task result or an answer that `other_writes` lack."""
    for key, value in writes.items():
        if key not in other_writes:
            return True
        if value == other_writes[key]:
            continue
        if key.write_index >= 0:
            return True
        has_answers = key.channel == RESUME and key.task_id != _NULL_TASK_ID
        if has_answers and not _is_prefix(serde, value, other_writes[key]):
            return True
    return False


def _is_prefix(serde: SerializerProtocol, answers: Value, other_answers: Value) -> bool:
    try:
        prefix, sequence = (
            restore_value(decode_items(serde, Log(items=value), range(len(value))))
            if isinstance(value, list)
            else deserialize_value(serde, value)
            for value in (answers, other_answers)
        )
        return bool(prefix == sequence[: len(prefix)])
    except Exception:  # The serializer and the `__eq__` of an answer may raise any exception.
        return False
