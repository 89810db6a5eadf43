"""Orders the checkpoints of a thread although their IDs come from the clocks of many workers.

The other savers take the checkpoint with the greatest ID for the latest, which hides the turn of a
worker whose clock is behind. Here a graph also updates the pointer of the checkpoint namespace with
each checkpoint. A direct call of `put` leaves the pointer alone, because a program that copies a
thread may store its checkpoints in any order.
"""

from __future__ import annotations

from collections.abc import Iterable, Sequence

from .._types import Object, Put
from . import _layout as layout
from ._layout import Record

_ID_KEY = "id"


def encode_pointer(record: Record) -> dict[str, Put]:
    name = layout.format_prefix(layout.POINTERS, record.checkpoint_ns)
    return {name: layout.encode_marker({_ID_KEY: layout.parse_checkpoint_id(record.name)})}


def find_later_id(greatest: Record, pointer: Object | None) -> str | None:
    """Return the ID of a checkpoint that a graph stored after the one with the greatest ID."""
    if pointer is None or pointer.version < greatest.object_version:
        return None
    checkpoint_id = layout.decode_marker(pointer)[_ID_KEY]
    return None if checkpoint_id == layout.parse_checkpoint_id(greatest.name) else checkpoint_id


def sort_records(records: Sequence[Record], markers: Iterable[Object]) -> list[Record]:
    """Sort all `records` of some checkpoint namespaces from the oldest to the latest.

    Args:
        records: The records in name order.
        markers: The pointers of those namespaces, and `SKEW_MARKER` if it exists.
    """
    markers_by_name = {stored.name: stored for stored in markers}
    ranks = {record.name: (layout.parse_checkpoint_id(record.name), 0) for record in records}
    if layout.SKEW_MARKER in markers_by_name:
        _rank_after_parents(records, ranks)
    for checkpoint_ns, greatest in {record.checkpoint_ns: record for record in records}.items():
        pointer = markers_by_name.get(layout.format_prefix(layout.POINTERS, checkpoint_ns))
        if later_id := find_later_id(greatest, pointer):
            name = layout.format_record_name(checkpoint_ns, later_id)
            ranks[name] = ranks[greatest.name][0], len(records)
    return sorted(records, key=lambda record: ranks[record.name])


def _rank_after_parents(records: Sequence[Record], ranks: dict[str, tuple[str, int]]) -> None:
    children: dict[str | None, list[str]] = {}
    for record in records:
        parent_name = record.get_parent_name()
        children.setdefault(parent_name if parent_name in ranks else None, []).append(record.name)
    pending_names = children.get(None, [])
    while pending_names:
        name = pending_names.pop()
        checkpoint_id, depth = ranks[name]
        for child_name in children.get(name, []):
            ranks[child_name] = max(ranks[child_name], (checkpoint_id, depth + 1))
            pending_names.append(child_name)


def select_latest(records: Iterable[Record]) -> Iterable[Record]:
    """Select the last of each checkpoint namespace from the result of `sort_records`."""
    return {record.checkpoint_ns: record for record in records}.values()
