"""Decides which checkpoints and pending writes outlive a prune or a deletion of runs, without I/O.

A deleted object that another one depends on is hidden, and goes with its last dependent.
"""

from __future__ import annotations

from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from langgraph.checkpoint.serde.base import SerializerProtocol
from langgraph.checkpoint.serde.types import INTERRUPT

from . import _order as order
from ._layout import Record, format_record_name
from ._pending_writes import WriteBatch
from ._values import deserialize_value

_TRIGGER_PREFIX = "branch:to:"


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
    dependencies: Mapping[str, set[str]],
) -> Retained:
    """Delete the runs `run_digests`, or all but the latest checkpoints if that is `None`."""

    def is_deleted(stored: Record | WriteBatch) -> bool:
        return stored.name in hidden_names or stored.run_digest in (run_digests or ())

    visible = [record for record in records if not is_deleted(record)]
    selected = list(order.select_latest(visible)) if run_digests is None else visible
    names = {record.name for record in selected}
    names.update(name for name, _ in find_delta_ancestors(records, selected, dependencies))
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


def find_unattributed_batches(
    serde: SerializerProtocol,
    records: Sequence[Record],
    batches: Iterable[WriteBatch],
    retained: Retained,
    run_digests: Collection[str],
) -> set[str]:
    """Name the retained batches that the runs may have stored on a checkpoint that they continued.

    If one batch of a checkpoint has the ID of a run, so have all that the run stored there.
    Unanswered interrupts alone come from another run, since an interrupted run stores no child.
    """
    unknown = [
        b for b in retained.batches if b.has_unknown_run() and b.name not in retained.hidden_names
    ]
    if not unknown:
        return set()
    continued = {
        (name, record.run_digest)
        for record in records
        if record.run_digest in run_digests
        for name in [record.get_parent_name(), *_list_enclosing_names(serde, record, records)]
    }
    continued -= {(batch.get_record_name(), batch.run_digest) for batch in batches}
    record_names = {name for name, _ in continued} - retained.hidden_names
    record_names &= {
        b.get_record_name() for b in unknown for w in b.writes if w.channel != INTERRUPT
    }
    return {batch.name for batch in unknown if batch.get_record_name() in record_names}


def _list_enclosing_names(
    serde: SerializerProtocol, record: Record, records: Iterable[Record]
) -> list[str]:
    """Name the checkpoints whose tasks may have run the subgraph of `record`.

    A run stores its answer to an interrupt of a subgraph on those checkpoints too.
    """
    if not record.checkpoint_ns:
        return []
    try:
        parent_ids = deserialize_value(serde, record.metadata).get("parents") or {}
    except Exception:  # Maintenance does not require the serializer that stored the thread.
        depth = record.checkpoint_ns.count("|")
        return [
            r.name for r in records if not r.checkpoint_ns or r.checkpoint_ns.count("|") < depth
        ]
    return [format_record_name(*address) for address in parent_ids.items()]


def collect_dependencies(
    serde: SerializerProtocol, records: Sequence[Record], batches: Iterable[WriteBatch]
) -> dict[str, set[str]]:
    """Return for each record name the channels whose value depends on its parent."""
    delta_channels: dict[str, set[str]] = {}
    records_by_ns: dict[str, list[Record]] = {}
    for record in records:
        records_by_ns.setdefault(record.checkpoint_ns, []).append(record)
        delta_channels.setdefault(record.checkpoint_ns, set()).update(record.delta_steps)
    for checkpoint_ns, channel in _find_replayable_channels(records, batches):
        if channel not in delta_channels[checkpoint_ns] and not any(
            _excludes_delta_channel(serde, record, channel)
            for record in records_by_ns[checkpoint_ns]
        ):
            delta_channels[checkpoint_ns].add(channel)
    return {
        record.name: set(filter(record.needs_history, delta_channels[record.checkpoint_ns]))
        for record in records
    }


def _find_replayable_channels(
    records: Sequence[Record], batches: Iterable[WriteBatch]
) -> set[tuple[str, str]]:
    """Return the checkpoint namespace and name of each possible delta channel without counters.

    `update_state` stores no counters before LangGraph 1.2.13. Its record has no value for a delta
    channel, although the parent has a write to it or a value of the same version.
    """
    records_by_name = {record.name: record for record in records}
    written = {(b.get_record_name(), write.channel) for b in batches for write in b.writes}
    return {
        (record.checkpoint_ns, name)
        for record in records
        if not record.delta_steps
        and (parent := records_by_name.get(record.get_parent_name() or ""))
        for name, channel in record.channels.items()
        if not channel.has_value() and not name.startswith(_TRIGGER_PREFIX)
        if (parent.name, name) in written
        or (parent.has_value(name) and parent.channels[name].version == channel.version)
    }


def _excludes_delta_channel(serde: SerializerProtocol, record: Record, channel: str) -> bool:
    """Return whether a superstep stored `record` with neither value nor counter of `channel`."""
    if not record.needs_history(channel):
        return False
    try:
        metadata = deserialize_value(serde, record.metadata)
    except Exception:  # Maintenance does not require the serializer that stored the thread.
        return False
    counters = metadata.get("counters_since_delta_snapshot") or {}
    return metadata.get("source") == "loop" and channel not in counters


def find_delta_ancestors(
    records: Sequence[Record], selected: Iterable[Record], dependencies: Mapping[str, set[str]]
) -> set[tuple[str, str]]:
    """Return each record name and channel whose snapshot or writes one of `selected` replays."""
    records_by_name = {record.name: record for record in records}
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
