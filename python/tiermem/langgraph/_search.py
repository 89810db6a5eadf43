"""Finds the best items of one group of `TiermemStore`. The index changes no result."""

from __future__ import annotations

import bisect
import math
import operator
from collections.abc import Callable, Iterable
from dataclasses import replace
from typing import Any

from .. import _group
from .._adapter import read_ranges, select_prefix, split_list
from .._group import GroupBase
from .._operation import Operation
from .._types import Object, RangeRead
from . import _items as items
from . import _vector_index as vector_index
from ._items import PAGE_LENGTH, StoredItem


def keep_best(candidates: list[StoredItem], result_count: int) -> None:
    """Order `candidates` by falling score and then by name, and drop the excess."""
    candidates.sort(
        key=lambda item: (
            math.inf if item.score is None else -item.score,
            item.group_name,
            item.stored.name,
        )
    )
    del candidates[result_count:]


class GroupSearch:
    """One search for the first `result_count` items of `group` that are live at `now`."""

    def __init__(
        self,
        group: GroupBase,
        query: bytes | None,
        matches_filter: Callable[[Any], bool] | None,
        result_count: int,
        now: float,
    ) -> None:
        self._group, self._query, self._matches_filter = group, query, matches_filter
        self._result_count, self._now = result_count, now
        self._found: list[StoredItem] = []
        self._read_names: set[str] = set()

    def find_items(self) -> Operation[list[StoredItem]]:
        if self._query:
            ranges = [select_prefix(vector_index.PREFIX)]
            _, (objects,) = yield from read_ranges(self._group, ranges)
            if objects and vector_index.get_build_cursor(objects[0]) is None:
                yield from self._read_candidates(vector_index.compute_bounds(objects, self._query))
                if self._get_threshold() == -math.inf:
                    yield from self._read_items_without_vectors()
                return self._found
        page_length = PAGE_LENGTH if self._query or self._matches_filter else self._result_count
        yield from items.visit_pages(self._group, self._add_page, page_length, metadata_only=False)
        return self._found

    def _add_page(self, objects: Iterable[Object]) -> bool:
        """Add the matches among `objects`, and return whether no later name can be a result."""
        for stored in objects:
            if items.is_live(stored, self._now):
                item = StoredItem.decode(self._group.name, stored)
                if not self._matches_filter or self._matches_filter(item.value):
                    item.score = item.compute_score(self._query) if self._query else None
                    self._found.append(item)
        keep_best(self._found, self._result_count)
        return not self._query and len(self._found) == self._result_count

    def _get_threshold(self) -> float:
        """Return the score below which an item cannot become a result."""
        score = self._found[-1].score if len(self._found) == self._result_count else None
        return -math.inf if score is None else score

    def _read_items(self, names: Iterable[str]) -> Operation[None]:
        if unread := set(names) - self._read_names:
            self._read_names |= unread
            self._add_page((yield from _group.read(self._group, sorted(unread))).objects.values())

    def _read_candidates(self, bounds: vector_index.ScoreBounds) -> Operation[None]:
        """Read items by falling upper bound, until no other can reach the results.

        The first read suffices, unless the filter or a TTL excludes some of the best items.
        """

        def count_rows(min_score: float) -> int:
            return bisect.bisect_right(bounds.upper_bounds, -min_score, key=operator.neg)

        lower_bounds: dict[str, float] = {}
        for name, lower_bound in zip(bounds.names, bounds.lower_bounds, strict=True):
            lower_bounds.setdefault(name, lower_bound)
            if len(lower_bounds) == self._result_count:
                break
        position, batch_length = 0, count_rows(min(lower_bounds.values(), default=0))
        while position < (row_count := count_rows(self._get_threshold())):
            end = min(position + min(batch_length, PAGE_LENGTH), row_count)
            yield from self._read_items(bounds.names[position:end])
            position, batch_length = end, 4 * batch_length

    def _read_items_without_vectors(self) -> Operation[None]:
        """Fill the results in name order with the items that the index lacks."""
        selection = RangeRead(items.NAME_PREFIX, limit=PAGE_LENGTH, metadata_only=True)
        while True:
            (page,) = (yield from _group.read(self._group, ranges=[selection])).ranges
            names = [stored.name for stored in page.objects if stored.name not in self._read_names]
            batch_length = PAGE_LENGTH if self._matches_filter else self._result_count
            for batch in split_list(names, batch_length):
                yield from self._read_items(batch)
                if len(self._found) == self._result_count:
                    return
            if not page.next_cursor:
                return
            selection = replace(selection, cursor=page.next_cursor)
