"""Finds the best items of `TiermemStore` with searches of the cluster."""

from __future__ import annotations

import heapq
import math
from collections.abc import Mapping
from typing import Any

from .. import _group, _native, _search
from .._adapter import MAX_COUNT, Backoff, Namespace, TimeBounds
from .._arguments import convert_json
from .._errors import InvalidArgumentError, LimitExceededError
from .._group import create_object
from .._operation import Operation, run_call
from .._types import Object
from . import _expiry as expiry
from . import _item_upgrade as item_upgrade
from . import _items as items
from ._filters import compile_filter
from ._hit_values import HitValues
from ._item_scan import scan_group
from ._items import StoredItem

# A larger filter could exceed the limits of the cluster, so only the client evaluates it.
_MAX_FILTER_DEPTH, _MAX_FILTER_VALUE_COUNT = 24, 900
_MAX_HIT_COUNT = 100_000


class _OffsetLimitError(Exception):
    """The next page of a search without a query would start beyond `_MAX_HIT_COUNT`."""


class ItemSearch:
    """One search of the groups with `prefix`. It sees one version of each group.

    Raises:
        InvalidArgumentError: `fields` is no valid filter.
    """

    def __init__(self, namespace: Namespace, prefix: str, fields: Mapping[str, Any] | None) -> None:
        self._namespace, self._prefix = namespace, prefix
        self._matches_filter = compile_filter(fields or {})
        self._conditions: dict[str, Any] = {}
        if fields and items.is_exact_json(fields, _MAX_FILTER_DEPTH, _MAX_FILTER_VALUE_COUNT):
            self._conditions["$or"] = [{items.VALUE_KEY: fields}, {items.VALUE_KEY: None}]
        self._upgraded_groups: set[str] = set()
        self._excluded: set[tuple[str, str, int]] = set()
        self._oversized_items: dict[str, list[Object]] = {}
        self._page_length, self._max_page_length = MAX_COUNT, _MAX_HIT_COUNT
        # Once it is set, the cluster returns the hits without their values.
        self._hit_values: HitValues | None = None

    def find_items(
        self, query: bytes | None, result_count: int, now: TimeBounds | None
    ) -> Operation[list[StoredItem]]:
        """Return the first `result_count` matches that are not known to have expired at `now`."""
        if not result_count:
            return []
        has_current_time = False
        while True:
            try:
                return (yield from self._search_cluster(query, result_count, now))
            except _OffsetLimitError:
                break
            except InvalidArgumentError as error:
                # The object with other dimensions may be foreign, expired, or fail the filter.
                if "dimensions" not in str(error):
                    raise
            if has_current_time:
                break
            now, has_current_time = (yield from self._namespace.sample_time_bounds()), True
        return (yield from self._scan_groups(query, result_count, now))

    def _scan_groups(
        self, query: bytes | None, result_count: int, now: TimeBounds | None
    ) -> Operation[list[StoredItem]]:
        matches: list[StoredItem] = []
        for name in (yield from self._namespace.list_groups(self._prefix)):
            if items.is_group_name(name) and (query or len(matches) < result_count):
                group = self._namespace.get_group(name)
                matches += yield from scan_group(group, lambda m: self._is_match(m, now), query)
        return heapq.nsmallest(result_count, matches, key=_get_rank)

    def _search_cluster(
        self, query: bytes | None, result_count: int, now: TimeBounds | None
    ) -> Operation[list[StoredItem]]:
        request = _search.create_request(
            (self._namespace.name, None, self._prefix),
            vector=items.decode_vector(query) if query else None,
            name_prefix=items.NAME_PREFIX,
        )
        request["include_unranked"] = request["list_partial_groups"] = True
        is_live = {"$not": {items.EXPIRY_KEY: {"$lte": now.earliest}}} if now else {}
        if conditions := self._conditions | is_live:
            request["filter_json"] = convert_json("filter", conditions)
        hit_count = result_count
        while True:
            hits, has_more_hits = yield from self._fetch_hits(request, hit_count)
            if (yield from self._reread_oversized_items()):
                continue
            # The cluster selects every item whose value is not among its attributes.
            matches = [item for item in hits if self._is_match(item, now)]
            if len(matches) >= result_count or not has_more_hits:
                others = self._rank_oversized_items(query, now)
                return list(heapq.merge(matches, others, key=_get_rank))[:result_count]
            hit_count *= 4

    def exclude_items(self, excluded: list[StoredItem]) -> None:
        self._excluded.update(map(_identify_item, excluded))

    def is_live(self, item: StoredItem, now: TimeBounds | None) -> bool:
        return _identify_item(item) not in self._excluded and expiry.is_live(item.stored, now)

    def _is_match(self, item: StoredItem, now: TimeBounds | None) -> bool:
        return self._matches_filter(item.value) and self.is_live(item, now)

    def _rank_oversized_items(
        self, query: bytes | None, now: TimeBounds | None
    ) -> list[StoredItem]:
        """Return the matches among the items that the cluster cannot search."""
        matches = [
            item
            for group_name, objects in self._oversized_items.items()
            for stored in objects
            if self._is_match(item := StoredItem.decode(group_name, stored), now)
        ]
        for item in matches:
            item.score = items.score_old_item(item, query) if query else None
        return sorted(matches, key=_get_rank)

    def _reread_oversized_items(self) -> Operation[bool]:
        """Return whether one has been replaced or deleted, so that the hits may be outdated."""
        has_changed = False
        for group_name, objects in self._oversized_items.items():
            names = [stored.name for stored in objects]
            snapshot = yield from _group.read(self._namespace.get_group(group_name), names)
            # Only a refresh of its TTL rewrites an item in an earlier format.
            objects[:] = filter(items.has_old_format, snapshot.objects.values())
            has_changed |= len(objects) < len(names)
        return has_changed

    def _fetch_hits(
        self, request: _native.SearchArguments, hit_count: int
    ) -> Operation[tuple[list[StoredItem], bool]]:
        """Return at least the matches among `hit_count` hits, and whether more hits may follow."""
        backoff = Backoff(self._namespace.get_group(self._prefix))
        while True:
            request["metadata_only"] = self._hit_values is not None
            try:
                hits = yield from self._fetch_pages(request, hit_count)
            except LimitExceededError:
                if self._hit_values or request["offset"] > _MAX_HIT_COUNT:
                    raise
                self._omit_values()
                continue
            if hits is None:
                # A single page cannot conflict, but the cluster reserves memory by its length.
                if self._page_length == self._max_page_length and not self._hit_values:
                    self._omit_values()
                self._page_length = self._max_page_length
            elif not self._hit_values:
                decoded = [
                    StoredItem.decode(hit[0], stored, hit[3])
                    for hit in hits
                    if items.is_group_name(hit[0])
                    and items.is_item(stored := create_object(hit[2]))
                ]
                return decoded, len(hits) >= hit_count
            else:
                own_hits = [hit for hit in hits if items.is_group_name(hit[0])]
                if (matches := (yield from self._hit_values.read_matches(own_hits))) is not None:
                    return matches, len(hits) >= hit_count
            yield from backoff.wait()

    def _omit_values(self) -> None:
        """Without their values, more hits fit in one page."""
        self._hit_values = HitValues(self._namespace, self._matches_filter)
        self._page_length, self._max_page_length = MAX_COUNT, _MAX_HIT_COUNT

    def _fetch_pages(
        self, request: _native.SearchArguments, hit_count: int
    ) -> Operation[list[_native.SearchHit] | None]:
        """Return `None` if a commit has come between two pages, which overlap by one hit."""
        hits: list[_native.SearchHit] = []
        versions: dict[str, int] = {}
        while len(hits) < hit_count:
            request["offset"] = offset = max(len(hits) - 1, 0)
            if offset > _MAX_HIT_COUNT and not len(request["vector"]):
                raise _OffsetLimitError
            page = yield from self._fetch_page(request, hit_count - offset)
            if hits and hits[-1:] != page[:1]:
                return None
            if any(versions.setdefault(hit[0], hit[1]) != hit[1] for hit in page):
                return None
            hits[offset:] = page
            if len(page) < request["limit"]:
                break
        return hits

    def _fetch_page(
        self, request: _native.SearchArguments, max_length: int
    ) -> Operation[list[_native.SearchHit]]:
        """Set the limit of `request`, and send it until no group has items of an earlier format."""
        while True:
            request["limit"] = min(max_length, self._page_length)
            try:
                _, hits, partial_groups = yield from run_call(self._namespace.search(request))
            except LimitExceededError:
                if request["limit"] < 4:
                    raise
                self._page_length = self._max_page_length = request["limit"] // 2
                continue
            start = len(self._namespace.group_prefix)
            names = {name[start:] for name in partial_groups if items.is_group_name(name[start:])}
            if not (names := names - self._upgraded_groups):
                return [(hit[0][start:], *hit[1:]) for hit in hits]
            for name in sorted(names):
                group = self._namespace.get_group(name)
                if oversized := (yield from item_upgrade.upgrade_group(group)):
                    self._oversized_items[name] = oversized
                self._upgraded_groups.add(name)


def _identify_item(item: StoredItem) -> tuple[str, str, int]:
    return item.group_name, item.stored.name, item.stored.version


def _get_rank(item: StoredItem) -> tuple[float, str, str]:
    """Return the key by which the cluster orders its hits."""
    return math.inf if item.score is None else -item.score, item.group_name, item.stored.name
