"""Finds the best items of one group of `TiermemStore`. The index changes no result.

All reads of a search are from one version of the group, so it sees a batch entirely or not at all.
"""

from __future__ import annotations

import bisect
import itertools
import math
import operator
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import Any

from .. import _group
from .._adapter import MAX_COUNT, Namespace, TimeBounds, read_ranges, select_prefix, split_list
from .._operation import Operation
from .._types import Object, RangeRead, Snapshot
from . import _expiry as expiry
from . import _items as items
from . import _vector_index as vector_index
from ._items import PAGE_LENGTH, StoredItem

_OPTIMISTIC_ATTEMPT_COUNT = 3


class _GroupChangedError(Exception):
    """A commit came between two reads of one attempt."""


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
    """One search for the first `result_count` items of a group that are live at `now`.

    Without `now`, it fetches the time once it has read an item that can expire.
    """

    def __init__(
        self,
        namespace: Namespace,
        group_name: str,
        query: bytes | None,
        matches_filter: Callable[[Any], bool] | None,
        result_count: int,
        now: TimeBounds | None,
    ) -> None:
        self._namespace, self._group = namespace, namespace.get_group(group_name)
        self._query, self._matches_filter = query, matches_filter
        self._result_count, self._now = result_count, now
        self._found: list[StoredItem] = []
        self._read_names: set[str] = set()
        self._version: int | None = None
        self._prefetched: dict[str, Object | None] = {}

    def find_items(self) -> Operation[list[StoredItem]]:
        for _ in range(_OPTIMISTIC_ATTEMPT_COUNT):
            # The candidates of a failed attempt usually spare the next one its second read.
            names = sorted(self._read_names)[: MAX_COUNT - 1]
            self._found, self._read_names, self._version = [], set(), None
            with suppress(_GroupChangedError):
                yield from self._run_attempt(names)
                return self._found
        self._found = []
        yield from self._read_all_items()
        return self._found

    def _run_attempt(self, candidate_names: Sequence[str]) -> Operation[None]:
        if self._query:
            selection = select_prefix(vector_index.PREFIX)
            snapshot = yield from self._read_version(candidate_names, [selection])
            self._prefetched = {name: snapshot.objects.get(name) for name in candidate_names}
            objects = snapshot.ranges[0].objects
            while cursor := snapshot.ranges[0].next_cursor:
                snapshot = yield from self._read_version([], [replace(selection, cursor=cursor)])
                objects += snapshot.ranges[0].objects
            if objects and vector_index.get_build_cursor(objects[0]) is None:
                yield from self._read_candidates(vector_index.compute_bounds(objects, self._query))
                if self._get_threshold() == -math.inf:
                    yield from self._read_items_without_vectors()
                return
        page_length = PAGE_LENGTH if self._query or self._matches_filter else self._result_count
        selection = RangeRead(items.NAME_PREFIX, limit=min(page_length, PAGE_LENGTH))
        while True:
            (page,) = (yield from self._read_version([], [selection])).ranges
            if self._add_page(page.objects) or not page.next_cursor:
                return
            selection = replace(selection, cursor=page.next_cursor, limit=PAGE_LENGTH)

    def _read_version(
        self, names: Sequence[str], ranges: Sequence[RangeRead]
    ) -> Operation[Snapshot]:
        """Read from the version of the attempt. Raises `_GroupChangedError`."""
        snapshot = yield from _group.read(self._group, names, ranges=ranges)
        if self._version not in (None, snapshot.version):
            raise _GroupChangedError
        self._version = snapshot.version
        pages = (page.objects for page in snapshot.ranges)
        objects = list(itertools.chain(snapshot.objects.values(), *pages))
        if self._now is None and expiry.can_any_expire(objects):
            self._now = yield from self._namespace.fetch_time_bounds(self._group.name)
            if min(map(expiry.get_expiry_time, objects)) <= self._now.earliest:
                # Another worker may have refreshed that item between the read and `self._now`.
                yield from self._read_version([], [])
        return snapshot

    def _read_all_items(self) -> Operation[None]:
        """Read the group in one call, with ranges that each fill half a page."""
        descriptions = yield from items.list_descriptions(self._group)
        if expiry.can_any_expire(descriptions):
            self._now = yield from self._namespace.fetch_time_bounds(self._group.name)
        names = [stored.name for stored in descriptions]
        bounds = names[MAX_COUNT // 2 :: MAX_COUNT // 2]
        ranges = [
            replace(select_prefix(items.NAME_PREFIX), start=start, end=end)
            for start, end in zip(["", *bounds], [*bounds, ""], strict=True)
        ]
        for objects in (yield from read_ranges(self._group, ranges))[1]:
            self._add_page(objects)

    def _add_page(self, objects: Iterable[Object]) -> bool:
        """Add the matches among `objects`, and return whether no later name can be a result."""
        for stored in objects:
            if expiry.is_live(stored, self._now):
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
            self._add_page(filter(None, map(self._prefetched.get, unread)))
            if missing_names := sorted(unread - self._prefetched.keys()):
                self._add_page((yield from self._read_version(missing_names, [])).objects.values())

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
            (page,) = (yield from self._read_version([], [selection])).ranges
            names = [stored.name for stored in page.objects if stored.name not in self._read_names]
            batch_length = PAGE_LENGTH if self._matches_filter else self._result_count
            for batch in split_list(names, batch_length):
                yield from self._read_items(batch)
                if len(self._found) == self._result_count:
                    return
            if not page.next_cursor:
                return
            selection = replace(selection, cursor=page.next_cursor)
