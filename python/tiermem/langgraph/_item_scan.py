"""Filters and ranks the items of `TiermemStore` in the client, if the cluster cannot."""

from __future__ import annotations

from collections.abc import Callable

from .. import _group
from .._adapter import Backoff, read_ranges, select_prefix, split_list
from .._group import GroupBase
from .._operation import Operation, run_concurrently
from .._types import ObjectRead
from . import _items as items
from ._items import StoredItem
from ._tags import CONCURRENT_CALL_COUNT


def scan_group(
    group: GroupBase, is_match: Callable[[StoredItem], bool], query: bytes | None
) -> Operation[list[StoredItem]]:
    """Return the matches at one version of `group` in name order, with their scores for `query`."""
    backoff = Backoff(group)
    while True:
        _, (objects,) = yield from read_ranges(group, [select_prefix(items.NAME_PREFIX)])
        decoded = (StoredItem.decode(group.name, s) for s in objects if items.is_item(s))
        matches = list(filter(is_match, decoded))
        if not query or (yield from _score_items(group, matches, query)):
            return matches
        yield from backoff.wait()


def _score_items(group: GroupBase, matches: list[StoredItem], query: bytes) -> Operation[bool]:
    """Return `False` if an item has changed before the read of its embeddings."""
    for item in matches:
        if items.has_old_format(item.stored):
            item.score = items.score_old_item(item, query)
    embedded = [
        m for m in matches if m.stored.kind == "vector" and not items.has_old_format(m.stored)
    ]
    for batch in split_list(embedded, CONCURRENT_CALL_COUNT):
        names = [item.stored.name for item in batch]
        results = yield from run_concurrently([_group.get_search_fields(group, n) for n in names])
        selections = [ObjectRead(name, metadata_only=True) for name in names]
        current = (yield from _group.read(group, selections)).objects
        for item, name, fields in zip(batch, names, results, strict=True):
            if name not in current or current[name].version != item.stored.version:
                return False
            item.score = items.score_embeddings(item, fields.embeddings if fields else [], query)
    return True
