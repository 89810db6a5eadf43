"""Restores the chain of a Claude transcript after the SDK has dropped or imported a batch.

The SDK drops a batch that it could not append, and continues with the next. Its readers stop at a
missing parent, and depend on the order of the entries.
"""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

_PARENT_KEY = "parentUuid"


def get_string_field(entry: Any, key: str) -> str | None:
    value = entry.get(key)
    return value if value and isinstance(value, str) else None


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
