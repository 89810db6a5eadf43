"""Restores the chain of a Claude transcript after the SDK has dropped or imported a batch.

The SDK drops a batch that it could not append, and continues with the next. Its readers stop at a
missing parent, and depend on the order of the entries.
"""

from __future__ import annotations

import json
from collections.abc import Sequence
from typing import Any

_PARENT_KEY = "parentUuid"


def get_string_field(entry: Any, key: str) -> str | None:
    value = entry.get(key)
    return value if value and isinstance(value, str) else None


def merge_batches(batches: Sequence[bytes]) -> list[Any]:
    """Return each entry of the JSON lists `batches` once. The last entry with a `uuid` wins.

    A batch with a `uuid` that equals an earlier one is a retry. Otherwise, an entry without a
    `uuid` is a repetition only if it has the same position beside a repeated entry with one.
    """
    entries: list[Any] = []
    batch_starts: list[int] = []
    latest_entries: dict[str | int, Any] = {}
    identified_batches: set[bytes] = set()
    for data in batches:
        batch = json.loads(data)
        identified = {uuid: entry for entry in batch if (uuid := get_string_field(entry, "uuid"))}
        latest_entries.update(identified.items())
        if data not in identified_batches:
            batch_starts += [len(entries)] * len(batch)
            entries += batch
        if identified:
            identified_batches.add(data)
    uuids = [get_string_field(entry, "uuid") for entry in entries]
    keys: list[str | int] = [uuid or index for index, uuid in enumerate(uuids)]
    uuid_indexes: dict[str, int] = {}
    repeated_indexes: set[int] = set()
    for index, uuid in enumerate(uuids):
        if not uuid:
            continue
        earlier_index, uuid_indexes[uuid] = uuid_indexes.get(uuid), index
        if earlier_index is None or entries[earlier_index] != entries[index]:
            continue
        for step in (-1, 1):
            new, old = index + step, earlier_index + step
            while (
                0 <= old < batch_starts[index] <= new < len(entries)
                and keys[new] == new
                and old not in repeated_indexes
                and entries[new] == entries[old]
            ):
                keys[new] = keys[old]
                repeated_indexes.add(old)
                new, old = new + step, old + step
    entries_by_key = dict(zip(keys, entries, strict=True)) | latest_entries
    # The last title or tag wins, so entries without a `uuid` need the order of their last copies.
    last_indexes = {key: index for index, key in enumerate(keys) if not uuids[index]}
    if sorted(last_indexes.values()) != list(last_indexes.values()):
        keys = [key for index, key in enumerate(keys) if last_indexes.get(key, index) == index]
    return [entries_by_key[key] for key in dict.fromkeys(keys)]


def sort_after_parents(entries: Sequence[Any]) -> list[Any]:
    """Move each entry that precedes its parent behind that, and keep the order otherwise."""
    pending_uuids = {get_string_field(entry, "uuid") for entry in entries}
    children: dict[str | None, list[Any]] = {}
    result: list[Any] = []
    for entry in entries:
        parent = get_string_field(entry, _PARENT_KEY) or get_string_field(
            entry, "logicalParentUuid"
        )
        if parent and parent in pending_uuids:
            children.setdefault(parent, []).append(entry)
            continue
        stack = [entry]
        while stack:
            result.append(stack.pop())
            uuid = get_string_field(result[-1], "uuid")
            pending_uuids.discard(uuid)
            stack += reversed(children.pop(uuid, []))
    # The remaining entries have a cycle among their ancestors.
    return result + [entry for siblings in children.values() for entry in siblings]


def link_across_gaps(entries: Sequence[Any]) -> None:
    """Give each entry whose parent is missing the preceding entry of its chain as its parent."""
    uuids = {get_string_field(entry, "uuid") for entry in entries}
    last_uuids: dict[bool, str] = {}
    for entry in entries:
        if _PARENT_KEY in entry and (uuid := get_string_field(entry, "uuid")):
            parent, is_sidechain = (
                get_string_field(entry, _PARENT_KEY),
                bool(entry.get("isSidechain")),
            )
            if parent and parent not in uuids:
                entry[_PARENT_KEY] = last_uuids.get(is_sidechain, parent)
            last_uuids[is_sidechain] = uuid
