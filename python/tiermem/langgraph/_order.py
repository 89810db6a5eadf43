"""Orders the checkpoints of a thread although their IDs come from the clocks of many workers.

The rank of a checkpoint is its epoch and then its ID. A graph continues the epoch of the thread, or
starts the next one if its IDs would not exceed the stored ranks. The pointer of a checkpoint
namespace names the latest checkpoint and bounds all ranks. A commit that moves it is conditional on
its version. A direct call of `put` starts no epoch, because a program that copies a thread may
store its checkpoints in any order.

Formats 1 and 2 have only the epoch 0. Their latest checkpoint is that with the greatest ID, unless
a pointer was stored after it and names none of its ancestors. `check_latest` refuses that choice if
the stored data admits another one.
"""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from .._errors import ConflictError
from .._types import Object, ObjectRead, Put, RangeRead, Snapshot
from . import _layout as layout
from ._fence import Fence
from ._layout import Rank, Record

_ID_KEY = "id"


class Pointer(NamedTuple):
    """An upper bound of the ranks of a checkpoint namespace, valid at `object_version`."""

    rank: Rank
    object_version: int


class ThreadState(NamedTuple):
    """What a commit to one checkpoint namespace depends on.

    Attributes:
        max_rank: The greatest rank of this namespace, the root graph and the last subgraph.
    """

    fence: Fence
    pointer: Pointer
    latest_id: str | None
    max_rank: Rank

    @staticmethod
    def select_objects(checkpoint_ns: str) -> tuple[list[ObjectRead], list[RangeRead]]:
        names = {_format_pointer_name(checkpoint_ns), _format_pointer_name("")}
        names |= {layout.FENCE, layout.SUBGRAPH_RANK}
        prefixes = [layout.format_prefix(layout.RECORDS, ns) for ns in sorted({"", checkpoint_ns})]
        greatest = [RangeRead(p, reverse=True, limit=1, metadata_only=True) for p in prefixes]
        return [ObjectRead(name, metadata_only=True) for name in names], greatest

    @classmethod
    def decode(cls, checkpoint_ns: str, snapshot: Snapshot) -> ThreadState:
        """Decode the result of `select_objects`, whose ranges are the last of `snapshot`."""
        stored = snapshot.objects.get(_format_pointer_name(checkpoint_ns))
        rank, latest_id = _decode_rank(stored), None
        for greatest in snapshot.ranges[-1].objects:
            rank = max(rank, Rank.decode(greatest))
            latest_id = _find_latest_id(greatest.name, greatest.version, stored)
        others = [snapshot.objects.get(n) for n in (_format_pointer_name(""), layout.SUBGRAPH_RANK)]
        has_records = any(page.objects for page in snapshot.ranges[-2 if checkpoint_ns else -1 :])
        return cls(
            Fence.decode(snapshot.version, snapshot.objects.values(), has_records=has_records),
            Pointer(rank, stored.version if stored else 0),
            latest_id,
            max(rank, *map(_decode_rank, others)),
        )


def _format_pointer_name(checkpoint_ns: str) -> str:
    return layout.format_prefix(layout.POINTERS, checkpoint_ns)


def _decode_rank(marker: Object | None) -> Rank:
    fields = layout.decode_marker(marker) if marker else {}
    return Rank(int(fields.get(layout.EPOCH_KEY, 0)), fields.get(_ID_KEY, ""))


def _encode_rank(rank: Rank) -> Put:
    fields = {layout.EPOCH_KEY: str(rank.epoch), _ID_KEY: rank.checkpoint_id}
    return layout.encode_marker(fields, layout.FORMAT_VERSION)


def _find_latest_id(greatest_name: str, greatest_version: int, pointer: Object | None) -> str:
    if pointer and (_has_epoch(pointer) or pointer.version >= greatest_version):
        return _decode_rank(pointer).checkpoint_id
    return layout.parse_checkpoint_id(greatest_name)


def plan_pointer_move(pointer: Pointer, record: Record) -> tuple[dict[str, Put], dict[str, int]]:
    """Return the puts and conditions that make `record` the latest if its rank is the greatest."""
    if record.get_rank() <= pointer.rank:
        return {}, {}
    name = _format_pointer_name(record.checkpoint_ns)
    names = [name, layout.SUBGRAPH_RANK] if record.checkpoint_ns else [name]
    return dict.fromkeys(names, _encode_rank(record.get_rank())), {name: pointer.object_version}


def encode_pointers(records: Iterable[Record]) -> dict[str, Put]:
    """Return a pointer to the last of the sorted `records` of each checkpoint namespace."""
    ranks_by_name: dict[str, list[Rank]] = {}
    for record in records:
        name = _format_pointer_name(record.checkpoint_ns)
        ranks_by_name.setdefault(name, []).append(record.get_rank())
    return {
        name: _encode_rank(max(ranks).create_successor(ranks[-1].checkpoint_id))
        for name, ranks in ranks_by_name.items()
    }


def sort_records(records: Sequence[Record], markers: Iterable[Object]) -> list[Record]:
    """Sort all `records` of some checkpoint namespaces from the oldest to the latest.

    Args:
        records: The records in name order.
        markers: The pointers of those namespaces, and `SKEW_MARKER` if it exists.
    """
    markers_by_name = {stored.name: stored for stored in markers}
    keys = {record.name: (record.get_rank(), 0) for record in records}
    if layout.SKEW_MARKER in markers_by_name:
        _rank_after_parents(records, keys)
    for checkpoint_ns, greatest in {record.checkpoint_ns: record for record in records}.items():
        pointer = markers_by_name.get(_format_pointer_name(checkpoint_ns))
        latest_id = _find_latest_id(greatest.name, greatest.object_version, pointer)
        name = layout.format_record_name(checkpoint_ns, latest_id)
        # An import renews the version of an outdated pointer.
        if name != greatest.name and not _has_epoch(pointer):
            name = greatest.name if _is_ancestor(records, name, greatest.name) else name
        keys[name] = max(_decode_rank(pointer), greatest.get_rank()), len(records)
    return sorted(records, key=lambda record: keys[record.name])


def _has_epoch(pointer: Object | None) -> bool:
    return pointer is not None and layout.EPOCH_KEY in pointer.metadata


def has_legacy_order(greatest: Record, snapshot: Snapshot) -> bool:
    """Return whether only `check_latest` can determine the latest record beside `greatest`."""
    pointer = snapshot.objects.get(_format_pointer_name(greatest.checkpoint_ns))
    if pointer is None:
        return greatest.format_version < layout.FORMAT_VERSION
    return not _has_epoch(pointer) and _decode_rank(pointer) != greatest.get_rank()


def list_latest_candidates(
    records: Sequence[Record], markers: Iterable[Object]
) -> dict[str, list[str]]:
    """Return by checkpoint namespace the IDs of those sorted `records` that may be the latest."""
    markers_by_name = {stored.name: stored for stored in markers}
    records_by_ns: dict[str, list[Record]] = {}
    for record in records:
        records_by_ns.setdefault(record.checkpoint_ns, []).append(record)
    ids_by_ns = {}
    for checkpoint_ns, ns_records in records_by_ns.items():
        pointer = markers_by_name.get(_format_pointer_name(checkpoint_ns))
        candidates = [ns_records[-1], *_find_alternatives(ns_records, pointer)]
        ids_by_ns[checkpoint_ns] = [layout.parse_checkpoint_id(r.name) for r in candidates]
    return ids_by_ns


def check_latest(thread_id: str, records: Sequence[Record], markers: Iterable[Object]) -> None:
    """Raise `ConflictError` if a checkpoint namespace has several candidates for its latest."""
    for checkpoint_ns, ids in list_latest_candidates(records, markers).items():
        if len(ids) > 1:
            raise ConflictError(
                f"an earlier release did not record which of the checkpoints {ids} is the latest "
                f"of thread {thread_id!r} with checkpoint_ns={checkpoint_ns!r}; pass the config "
                "of the correct one to set_latest_checkpoint"
            )


def _find_alternatives(records: Sequence[Record], pointer: Object | None) -> list[Record]:
    """Return the `records` of one checkpoint namespace that may be later than the last one."""
    latest = records[-1]
    if latest.format_version == layout.FORMAT_VERSION:
        return []
    target_name = layout.format_record_name(
        latest.checkpoint_ns, _decode_rank(pointer).checkpoint_id
    )
    if pointer and any(record.name == target_name for record in records):
        # With equal versions, a direct put of `greatest` may have followed the last run.
        greatest = max(records, key=lambda record: record.name)
        is_unordered = not _has_epoch(pointer) and pointer.version == greatest.object_version
        return [greatest] * (is_unordered and not _is_ancestor(records, greatest.name, latest.name))
    # A later record with a lower ID may come from a run with a slow clock, or from a direct put.
    # A version that several records share comes from a rewrite, after which any leaf may be later.
    parent_names = {record.get_parent_name() for record in records}
    is_rewritten = any(record.object_version == latest.object_version for record in records[:-1])
    return [
        record
        for record in records[:-1]
        if record.name not in parent_names
        if is_rewritten
        or record.object_version > latest.object_version
        or (latest.name in parent_names and _is_ancestor(records, latest.name, record.name))
    ]


def _is_ancestor(records: Sequence[Record], ancestor_name: str, name: str | None) -> bool:
    parent_names = {record.name: record.get_parent_name() for record in records}
    while name and name != ancestor_name:
        name = parent_names.pop(name, None)
    return name == ancestor_name


def _rank_after_parents(records: Sequence[Record], keys: dict[str, tuple[Rank, int]]) -> None:
    children: dict[str | None, list[str]] = {}
    for record in records:
        parent_name = record.get_parent_name()
        children.setdefault(parent_name if parent_name in keys else None, []).append(record.name)
    pending_names = children.get(None, [])
    while pending_names:
        name = pending_names.pop()
        rank, depth = keys[name]
        for child_name in children.get(name, []):
            keys[child_name] = max(keys[child_name], (rank, depth + 1))
            pending_names.append(child_name)


def select_latest(records: Iterable[Record]) -> Iterable[Record]:
    """Select the last of each checkpoint namespace from the result of `sort_records`."""
    return {record.checkpoint_ns: record for record in records}.values()
