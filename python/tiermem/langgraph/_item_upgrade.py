"""Gives the items of the store formats 1 to 3 their search fields, and keeps all their times."""

from __future__ import annotations

import logging

from .. import _group
from .._adapter import Backoff
from .._arguments import convert_put
from .._errors import ConflictError, LimitExceededError
from .._group import GroupBase
from .._operation import Operation
from .._types import NameRange, Object, Put, RangeRead
from . import _items as items

OLD_INDEX_RANGE = NameRange("x/")
"""Format 2 kept quantized vectors in these objects."""
OLD_INDEX_SELECTION = RangeRead(OLD_INDEX_RANGE.prefix, limit=1, metadata_only=True)


_logger = logging.getLogger("tiermem")


def upgrade_group(group: GroupBase) -> Operation[list[Object]]:
    """It may run beside writers and other upgrades, and can be repeated after an interruption.

    Returns:
        The items that keep their format, because their embeddings exceed the limits of an object.
    """
    if (yield from _group.read(group, ranges=[OLD_INDEX_SELECTION], touch=False)).ranges[0].objects:
        yield from _group.commit(group, delete_ranges=[OLD_INDEX_RANGE])
    cursor: str | None = ""
    oversized: list[Object] = []
    while cursor is not None:
        selection = RangeRead(items.NAME_PREFIX, limit=items.PAGE_LENGTH, cursor=cursor)
        (page,) = (yield from _group.read(group, ranges=[selection], touch=False)).ranges
        oversized += yield from _upgrade_items(group, page.objects)
        cursor = page.next_cursor
    if oversized:
        _logger.warning(
            "the items %s of namespace %s have too many embeddings for the index, so each search "
            "reads that whole namespace; delete them, or put them again with fewer embeddings",
            [stored.name.removeprefix(items.NAME_PREFIX) for stored in oversized],
            items.parse_labels(group.name),
        )
    return oversized


def _is_within_limits(group: GroupBase, name: str, put: Put) -> bool:
    try:
        group._client.validate_commit(group._address, [convert_put(name, put, [])], [])
    except LimitExceededError:
        return False
    return True


def _upgrade_items(group: GroupBase, objects: list[Object]) -> Operation[list[Object]]:
    backoff = Backoff(group)
    while old := {stored.name: stored for stored in objects if items.has_old_format(stored)}:
        puts = {name: items.upgrade_item(stored) for name, stored in old.items()}
        puts = {name: put for name, put in puts.items() if _is_within_limits(group, name, put)}
        try:
            for names in items.split_batches(puts, lambda name: old[name].size):
                versions = {name: old[name].version for name in names}
                batch = {name: puts[name] for name in names}
                yield from _group.commit(group, batch, if_object_versions=versions)
            return [stored for name, stored in old.items() if name not in puts]
        except ConflictError:
            yield from backoff.wait()
            objects = list((yield from _group.read(group, old, touch=False)).objects.values())
    return []
