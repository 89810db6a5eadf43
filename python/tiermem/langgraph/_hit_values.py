"""Reads the values of search hits that do not fit in one response."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from typing import Any

from .. import _group, _native
from .._adapter import Namespace
from .._group import create_object
from .._operation import Operation
from .._types import Object
from . import _items as items
from ._items import StoredItem


class HitValues:
    """Caches values by object version, so that a repeated search reads only the changed ones."""

    def __init__(self, namespace: Namespace, matches_filter: Callable[[Any], bool]) -> None:
        self._namespace, self._matches_filter = namespace, matches_filter
        # By group, name and version. The object is `None` if the filter excludes its value.
        self._objects: dict[tuple[str, str, int], Object | None] = {}

    def read_matches(self, hits: Sequence[_native.SearchHit]) -> Operation[list[StoredItem] | None]:
        """Return the `hits` that match the filter, or `None` if one has changed since."""
        descriptions = [(hit[0], create_object(hit[2])) for hit in hits]
        keys = [(group_name, stored.name, stored.version) for group_name, stored in descriptions]
        missing: dict[str, list[Object]] = {}
        for key, (group_name, stored) in zip(keys, descriptions, strict=True):
            if key not in self._objects:
                missing.setdefault(group_name, []).append(stored)
        for group_name, objects in missing.items():
            group = self._namespace.get_group(group_name)
            for batch in items.split_batches(objects, lambda stored: stored.size):
                snapshot = yield from _group.read(group, [stored.name for stored in batch])
                for stored in snapshot.objects.values():
                    is_match = items.is_item(stored) and self._matches_filter(
                        StoredItem.decode(group_name, stored).value
                    )
                    key = group_name, stored.name, stored.version
                    self._objects[key] = stored if is_match else None
        if not all(key in self._objects for key in keys):
            return None
        return [
            StoredItem.decode(hit[0], match, hit[3])
            for hit, key in zip(hits, keys, strict=True)
            if (match := self._objects[key])
        ]
