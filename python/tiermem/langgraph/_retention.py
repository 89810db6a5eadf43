"""Decides which checkpoints and pending writes outlive a prune or a deletion of runs, without I/O.

A deleted object that another one depends on is hidden, and goes with its last dependent.
"""

from __future__ import annotations

from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from . import _order as order
from ._layout import Record
from ._pending_writes import WriteBatch


class Retained(NamedTuple):
    """What remains of a thread, in the original order."""

    records: list[Record]
    batches: list[WriteBatch]
    hidden_names: set[str]


def select_retained(
    records: Sequence[Record],
    batches: Sequence[WriteBatch],
    hidden_names: Collection[str],
    run_digests: Collection[str] | None,
) -> Retained:
    """Delete the runs `run_digests`, or all but the latest checkpoints if that is `None`."""

    def is_deleted(stored: Record | WriteBatch) -> bool:
        return stored.name in hidden_names or stored.run_digest in (run_digests or ())

    dependencies = _collect_dependencies(records)
    visible = [record for record in records if not is_deleted(record)]
    selected = list(order.select_latest(visible)) if run_digests is None else visible
    names = {record.name for record in selected}
    names.update(name for name, _ in find_delta_ancestors(records, selected))
    retained = Retained([record for record in records if record.name in names], [], set())
    children: dict[str | None, list[str]] = {}
    for record in retained.records:
        children.setdefault(record.get_parent_name(), []).append(record.name)
    removed_names = dependencies.keys() - names
    retained.hidden_names.update(r.name for r in retained.records if is_deleted(r))
    retained.hidden_names.update(_find_incomplete(removed_names, children, dependencies))
    for batch in reversed(batches):
        if (record_name := batch.get_record_name()) in removed_names:
            continue
        if record_name not in names and not batch.may_precede_record:
            continue
        if is_deleted(batch):
            channels = {write.channel for write in batch.writes}
            is_replayed = any(dependencies[n] & channels for n in children.get(record_name, []))
            if not is_replayed and batch.get_next_name() not in names:
                continue
            retained.hidden_names.add(batch.name)
        names.add(batch.name)
        retained.batches.append(batch)
    retained.batches.reverse()
    return retained


def find_unattributed_writes(
    records: Iterable[Record], retained: Retained, run_digests: Collection[str]
) -> list[str]:
    """Name the parents of the records of `run_digests` that keep writes without a run ID."""
    continued = {record.get_parent_name() for record in records if record.run_digest in run_digests}
    names = {batch.get_record_name() for batch in retained.batches if not batch.run_digest}
    return sorted((names & continued) - retained.hidden_names)


def _collect_dependencies(records: Sequence[Record]) -> dict[str, set[str]]:
    """Return for each record name the channels whose value depends on its parent."""
    delta_channels: dict[str, set[str]] = {}
    for record in records:
        delta_channels.setdefault(record.checkpoint_ns, set()).update(record.delta_steps)
    return {
        record.name: set(filter(record.needs_history, delta_channels[record.checkpoint_ns]))
        for record in records
    }


def find_delta_ancestors(
    records: Sequence[Record], selected: Iterable[Record]
) -> set[tuple[str, str]]:
    """Return each record name and channel whose snapshot or writes one of `selected` replays."""
    records_by_name = {record.name: record for record in records}
    dependencies = _collect_dependencies(records)
    ancestors: set[tuple[str, str]] = set()
    for start in selected:
        for channel in dependencies[start.name]:
            record = start
            while not record.has_value(channel):
                parent = records_by_name.get(record.get_parent_name() or "")
                if parent is None or (parent.name, channel) in ancestors:
                    break
                ancestors.add((parent.name, channel))
                record = parent
    return ancestors


def _find_incomplete(
    removed_names: Iterable[str],
    children: Mapping[str | None, list[str]],
    dependencies: Mapping[str, set[str]],
) -> Iterable[str]:
    """Yield the ancestors that one delta channel needs, but that lose the history of another."""
    pending = [(name, dependencies[name]) for p in removed_names for name in children.get(p, [])]
    while pending:
        name, channels = pending.pop()
        if channels:
            yield name
            pending += [(child, channels & dependencies[child]) for child in children.get(name, [])]
