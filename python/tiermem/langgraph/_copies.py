"""Copies a thread. Two histories are never merged.

The target must be empty, or its fence must prove that it has only data of the same source. Such an
earlier copy keeps the old checkpoints that the source has pruned. `overwrite` accepts any target,
and keeps only its foreign objects. The invariants of `_layout` hold after each commit of a large
copy, and its fence refuses reads and runs until the last one.
"""

from __future__ import annotations

from contextlib import suppress
from dataclasses import replace
from typing import cast

from .._adapter import Backoff, CommitSequence
from .._errors import ConflictError, NotFoundError
from .._group import GroupBase
from .._operation import Operation
from .._own_objects import read_inventory, select_own_ranges
from .._types import NameRange, Put
from . import _layout as layout
from . import _maintenance as maintenance
from . import _order as order
from . import _pending_writes as pending_writes
from . import _tags as tags
from . import _transcripts as transcripts
from ._fence import Fence
from ._maintenance import Change, LogMover, StoredThread


def copy_thread(
    source_group: GroupBase, target_group: GroupBase, overwrite: bool
) -> Operation[None]:
    """Write one version of `source_group` to `target_group`."""
    with CommitSequence(f"the copy to thread {target_group.name!r}") as sequence:
        yield from _run_attempts(source_group, target_group, overwrite, sequence)


def _run_attempts(
    source_group: GroupBase, target_group: GroupBase, overwrite: bool, sequence: CommitSequence
) -> Operation[None]:
    backoff = Backoff(target_group)
    while True:
        # In this order of reads, no older version of the source replaces a concurrent copy.
        target = yield from maintenance.read_thread(target_group, is_source=False)
        source = yield from maintenance.read_thread(source_group, is_source=True)
        source.fence.check_complete(source_group.name)
        if not source.records and not source.batches:
            if overwrite:
                raise NotFoundError(f"{source_group!r} is empty, so {target_group!r} is unchanged")
            return
        order.check_latest(source_group.name, source.list_visible_records(), source.markers)
        source = _omit_unreferenced_data(source)
        identity = source.fence.compute_identity(source_group.name)
        version = target.fence.group_version
        old_ranges: list[NameRange] = []
        if overwrite:
            _, objects = yield from read_inventory(target_group)
            old_ranges = select_own_ranges(objects, layout.is_own_object)
            # As after a deletion, the new incarnation stops the runs of the replaced thread.
            target = StoredThread(Fence(None, 0, version), [], [], set(), [], [], [], [], set())
        pruned = _select_pruned_data(source, target)
        if reason := _find_conflict(source, identity, target, pruned):
            raise ConflictError(
                f"thread {source_group.name!r} was not copied to {target_group.name!r}, which "
                f"{reason}; copy to a new thread, or pass overwrite=True to replace the target"
            )
        fence = target.fence.create_successor(copy_source=identity)
        fence = fence._replace(copy_id=layout.create_random_id(), is_incomplete=False)
        changes = _plan_copy(source, target, pruned)
        first_length = maintenance.get_batch_length() - max(len(old_ranges), 1)
        with suppress(ConflictError):
            if len(changes) > first_length:
                first = [
                    *fence._replace(is_incomplete=True).encode().items(),
                    *changes[:first_length],
                ]
                version = yield from maintenance.commit_changes(
                    target_group, first, version, old_ranges
                )
                changes, old_ranges, sequence.has_committed = changes[first_length:], [], True
            changes += fence.encode().items()
            yield from maintenance.commit_changes(target_group, changes, version, old_ranges)
            return
        yield from backoff.wait()


def _omit_unreferenced_data(thread: StoredThread) -> StoredThread:
    """Omit the values and transcript entries to which no record of `thread` refers."""
    used_values = maintenance.collect_value_names(thread.records)
    changes = dict(transcripts.plan_deletion(thread.records, thread.entries))
    entries = [
        replace(stored, data=cast(bytes, put.data))
        for stored in thread.entries
        if (put := changes.get(stored.name, Put(stored.data)))
    ]
    values = [stored for stored in thread.values if stored.name in used_values]
    return replace(thread, values=values, entries=entries)


def _select_pruned_data(source: StoredThread, target: StoredThread) -> StoredThread:
    """Select the records of `target` that `source` lacks, with their writes and values."""
    names = {r.name for r in target.records} - {r.name for r in source.records}
    records = [record for record in target.records if record.name in names]
    batches = [batch for batch in target.batches if batch.get_record_name() in names]
    channels = maintenance.collect_channels(records, batches)
    log_ids = {log_id for channel in channels for log_id in channel.list_log_ids()}
    chunks = [stored for stored in target.chunks if layout.parse_log_id(stored.name) in log_ids]
    hidden_names = target.hidden_names & (names | {batch.name for batch in batches})
    return _omit_unreferenced_data(
        replace(target, records=records, batches=batches, chunks=chunks, hidden_names=hidden_names)
    )


def _find_conflict(
    source: StoredThread, identity: str, target: StoredThread, pruned: StoredThread
) -> str | None:
    """Describe why `target` is not provably an earlier version of the source `identity`."""
    if (target.records or target.batches) and target.fence.copy_source != identity:
        return "is neither empty nor an unchanged copy of it"
    names = {record.name for record in source.records}
    latest_ranks = {r.checkpoint_ns: r.get_rank() for r in source.list_visible_records()}
    for record in pruned.records:
        rank = record.get_rank()
        if record.get_parent_name() in names or rank > latest_ranks.get(record.checkpoint_ns, rank):
            return f"has the checkpoint {rank.checkpoint_id!r} on a branch that the source lacks"
    entry_data = {stored.name: stored.data for stored in target.entries}
    if pruned.entries and any(entry_data.get(s.name, s.data) != s.data for s in source.entries):
        return "has different entries in the same transcript"
    return None


def _plan_copy(source: StoredThread, target: StoredThread, pruned: StoredThread) -> list[Change]:
    """Return the changes after which `target` has exactly the data of `source` and `pruned`."""
    batches = [
        batch
        for stored in pending_writes.group_by_record(source.batches).values()
        for batch in pending_writes.resolve_unnumbered(stored)
    ]
    # A record that a prune of the source has hidden still has its history in the target.
    visible_names = {record.name for record in target.list_visible_records()}
    changes = maintenance.encode_hidden_markers(source.hidden_names - visible_names)
    changes += [
        (stored.name, Put(b"", metadata=stored.metadata))
        for stored in source.markers
        if stored.name in (layout.SKEW_MARKER, layout.SUBGRAPH_RANK)
    ]
    # The tags precede the data, so that `delete_runs` finds an interrupted copy.
    run_tags = maintenance.collect_run_tags(
        source.records + pruned.records, batches + pruned.batches
    )
    changes += tags.encode_tags([tags.MARKER, *run_tags]).items()
    value_names = {stored.name for stored in target.values}
    changes += [(s.name, Put(s.data)) for s in source.values if s.name not in value_names]
    changes += [(stored.name, Put(stored.data)) for stored in source.entries]
    # Both threads may append to a log, so the copy needs its own.
    mover = LogMover(source.chunks, source.records, batches, moves_all=True)
    changes += mover.puts.items()
    changes += [(batch.name, mover.move_batch(batch).encode()) for batch in batches]
    changes += [(record.name, mover.move_record(record).encode()) for record in source.records]
    records = pruned.list_visible_records() + source.list_visible_records()
    changes += order.encode_pointers(records).items()
    used_names = {name for name, _ in changes} | {stored.name for stored in source.values}
    used_names.update(_list_object_names(pruned))
    old_names = [*_list_object_names(target), *target.run_tags]
    return changes + [(name, None) for name in old_names if name not in used_names]


def _list_object_names(thread: StoredThread) -> list[str]:
    """Name the writes, values and hidden markers, each before the objects to which it refers."""
    names = [batch.name for batch in reversed(thread.batches)]
    names += [stored.name for stored in reversed(thread.values + thread.chunks + thread.entries)]
    return names + [layout.HIDDEN + name for name in thread.hidden_names]
