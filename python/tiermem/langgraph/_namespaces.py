"""Lists the namespaces of `TiermemStore` in the order of their labels, without listing all groups.

The cluster orders group names by their characters. The order of the labels differs only where a
character below the separator, such as "-", extends a label: "a-b." precedes "a.", but ("a",)
precedes ("a-b",). If a page ends within such names, the shorter label gets its own listing.
"""

from __future__ import annotations

import heapq

from .._adapter import Namespace
from .._operation import Operation
from . import _items as items

_SEPARATOR = "."


class NamespaceListing:
    """The position of one listing of the groups with `prefix`."""

    def __init__(self, namespace: Namespace, prefix: str) -> None:
        self._namespace = namespace
        self._listed_names: set[str] = set()
        self._listed_prefixes = {prefix}
        self._labels: list[tuple[str, ...]] = []
        # A lower bound of the further labels, the prefix and the cursor of each unfinished listing.
        self._listings: list[tuple[tuple[str, ...], str, str]] = [((), prefix, "")]

    def read_next(self) -> Operation[tuple[str, ...] | None]:
        """Return the labels of the next group, or `None` at the end."""
        while self._listings and (not self._labels or self._listings[0][0] <= self._labels[0]):
            _, prefix, cursor = heapq.heappop(self._listings)
            yield from self._read_page(prefix, cursor)
        return heapq.heappop(self._labels) if self._labels else None

    def _read_page(self, prefix: str, cursor: str) -> Operation[None]:
        names, cursor = yield from self._namespace.list_group_page(prefix, cursor)
        for name in filter(items.is_group_name, set(names) - self._listed_names):
            heapq.heappush(self._labels, items.parse_labels(name))
        self._listed_names.update(names)
        if not cursor:
            return
        last_name = names[-1] if names else prefix
        heapq.heappush(self._listings, (tuple(last_name.split(_SEPARATOR)), prefix, cursor))
        for index in range(len(prefix), len(last_name)):
            shorter = last_name[:index] + _SEPARATOR
            if last_name[index] < _SEPARATOR and shorter not in self._listed_prefixes:
                self._listed_prefixes.add(shorter)
                heapq.heappush(self._listings, (items.parse_labels(shorter), shorter, ""))
