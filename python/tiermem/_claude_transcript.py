"""Restores the chain of a Claude transcript after the SDK has dropped or imported a batch.

The SDK drops a batch that it could not append, and continues with the next. Its readers stop at a
missing parent, and depend on the order of the entries.
"""

from __future__ import annotations

import hashlib
import itertools
import json
from collections.abc import Iterable, Sequence
from typing import Any, TypeAlias

_PARENT_KEY = "parentUuid"

_Key: TypeAlias = str | int
"""The `uuid` of an entry, or without one the index of its first copy."""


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
    latest_entries: dict[_Key, Any] = {}
    batch_ends: dict[bytes, int] = {}
    retried_ends: dict[int, int] = {}
    for data in batches:
        batch = json.loads(data)
        identified = {uuid: entry for entry in batch if (uuid := get_string_field(entry, "uuid"))}
        latest_entries.update(identified.items())
        if data in batch_ends:
            retried_ends[len(entries)] = batch_ends[data]
            continue
        batch_starts += [len(entries)] * len(batch)
        entries += batch
        if identified:
            batch_ends[data] = len(entries) - 1
    uuids = [get_string_field(entry, "uuid") for entry in entries]
    keys: list[_Key] = [uuid or index for index, uuid in enumerate(uuids)]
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
    return [entries_by_key[key] for key in _order_keys(keys, entries, batch_starts, retried_ends)]


def _order_keys(
    keys: list[_Key], entries: list[Any], batch_starts: list[int], retried_ends: dict[int, int]
) -> list[_Key]:
    """Return each key once, in the order of the appends, with imported entries in their gaps.

    A batch is an import if it repeats an unchanged entry with a `uuid`. Readers take the last title
    and the last leaf, so its new entries must precede the turns that followed their gap. A batch
    that directly follows an import continues it if it is older than a stored entry.

    Args:
        retried_ends: By the start of a batch that follows a repeated batch, the last index of that.
    """
    import_end_key: _Key | None = None
    ordered_keys: list[_Key] = []
    stored_entries: dict[_Key, Any] = {}
    for start, group in itertools.groupby(range(len(keys)), batch_starts.__getitem__):
        if start in retried_ends:
            import_end_key = keys[retried_ends[start]]
        batch = {keys[index]: entries[index] for index in group}
        repeated_keys = {key for key, entry in batch.items() if stored_entries.get(key) == entry}
        is_import = any(isinstance(key, str) for key in repeated_keys)
        new_keys: list[_Key] = []
        last_repeated_key: _Key | None = None
        if import_end_key is not None and not is_import:
            is_import = _continues_import(list(batch.values()), stored_entries)
            last_repeated_key = import_end_key if is_import else None
        import_end_key = next(reversed(batch)) if is_import else None
        for key in batch:
            if key not in stored_entries:
                new_keys.append(key)
            elif is_import and key in repeated_keys:
                if new_keys:
                    index = ordered_keys.index(key)
                    ordered_keys[index:index] = new_keys
                new_keys, last_repeated_key = [], key
        index = len(ordered_keys)
        if new_keys and last_repeated_key is not None:
            later_indexes = range(ordered_keys.index(last_repeated_key) + 1, index)
            index = next((i for i in later_indexes if isinstance(ordered_keys[i], str)), index)
        ordered_keys[index:index] = new_keys
        stored_entries.update(batch)
    return ordered_keys


def _continues_import(batch: list[Any], stored_entries: dict[_Key, Any]) -> bool:
    """Return whether `batch` is older than the newest of `stored_entries`.

    An entry that only names a leaf is as old as that leaf. Timestamps sort as text.
    """
    leaves = [stored_entries.get(get_string_field(e, "leafUuid") or "", {}) for e in batch]
    times = _list_timestamps(batch + leaves)
    return bool(times) and max(times) < max(_list_timestamps(stored_entries.values()), default="")


def _list_timestamps(entries: Iterable[Any]) -> list[str]:
    return [time for entry in entries if (time := get_string_field(entry, "timestamp"))]


def encode_leaf(entries: Sequence[Any], previous_leaf: str) -> str:
    """Identify the last `uuid` of `entries`, which follow the entry that `previous_leaf` names."""
    uuids = (get_string_field(entry, "uuid") for entry in reversed(entries))
    uuid = next(filter(None, uuids), None)
    return _digest_uuid(uuid) if uuid else previous_leaf


def continues_leaf(entries: Sequence[Any], leaf: str) -> bool:
    """Return whether `entries` extend a transcript for which `encode_leaf` has returned `leaf`."""
    first = next((e for e in entries if get_string_field(e, "uuid") and _PARENT_KEY in e), None)
    return first is None or _digest_uuid(get_string_field(first, _PARENT_KEY)) == leaf


def _digest_uuid(uuid: str | None) -> str:
    return hashlib.sha256(json.dumps(uuid).encode()).hexdigest()[:32] if uuid else ""


def sort_after_parents(entries: Sequence[Any]) -> list[Any]:
    """Move each entry that precedes its parent behind that, and keep the order otherwise."""
    pending_uuids = {get_string_field(entry, "uuid") for entry in entries}
    children: dict[str | None, list[Any]] = {}
    result: list[Any] = []
    for entry, parent in zip(entries, _list_parents(entries), strict=True):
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


def _list_parents(entries: Sequence[Any]) -> list[str | None]:
    """Return the parent of each entry, or its logical parent if that does not descend from it.

    In a fork, the logical parent of a compaction boundary is a preserved message behind it.
    """
    uuids = [get_string_field(entry, "uuid") for entry in entries]
    parents = [get_string_field(entry, _PARENT_KEY) for entry in entries]
    parents_by_uuid = dict(zip(uuids, parents, strict=True))
    for index, (uuid, entry) in enumerate(zip(uuids, entries, strict=True)):
        if not parents[index] and (parent := get_string_field(entry, "logicalParentUuid")):
            ancestors: set[str] = set()
            ancestor: str | None = parent
            while ancestor and ancestor not in ancestors:
                ancestors.add(ancestor)
                ancestor = parents_by_uuid.get(ancestor)
            if uuid not in ancestors:
                parents[index] = parents_by_uuid[uuid] = parent
    return parents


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
