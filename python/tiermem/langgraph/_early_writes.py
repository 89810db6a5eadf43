"""Restores pending writes that a run has stored before their checkpoint.

A prune deletes such writes, because it cannot tell whether their worker has died. It also rewrites
the fence, so a live run reads that again, and then adds them to the commit of the checkpoint.
"""

from __future__ import annotations

from collections.abc import Sequence

from .._adapter import read_ranges, select_prefix
from .._group import GroupBase
from .._operation import Operation
from .._types import Put
from . import _layout as layout
from . import _pending_writes as pending_writes
from ._layout import Write
from ._lineage import Value, ValueEncoder


def plan_restoration(
    group: GroupBase, record_name: str, run_digest: str, writes: Sequence[tuple[Write, Value]]
) -> Operation[tuple[dict[str, Put], dict[str, int]]]:
    """Return the puts and conditions that store those of `writes` that `group` lacks."""
    if not writes:
        return {}, {}
    prefixes = [pending_writes.format_task_prefix(record_name, w.task_id) for w, _ in writes]
    common = prefixes[0] if len(set(prefixes)) == 1 else layout.format_writes_prefix(record_name)
    _, (objects,) = yield from read_ranges(group, [select_prefix(common)])
    batches = pending_writes.decode_batches(objects)
    stored_keys = {write.get_key() for batch in batches for write in batch.writes}
    encoder = ValueEncoder()
    missing: dict[str, list[Write]] = {}
    for prefix, (write, value) in zip(prefixes, writes, strict=True):
        if write.get_key() not in stored_keys:
            row = write._replace(value=encoder.encode_value(value))
            missing.setdefault(prefix, []).append(row)
    puts, conditions = encoder.encode_log(), {}
    for prefix, rows in missing.items():
        stored = [batch for batch in batches if batch.name.startswith(prefix)]
        batch = pending_writes.add_writes(prefix, stored, run_digest, rows)
        puts[batch.name], conditions[batch.name] = batch.encode(), batch.object_version
    return puts, conditions
