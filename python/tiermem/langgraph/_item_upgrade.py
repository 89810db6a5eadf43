"""Gives the items of the store formats 1 to 3 their search fields, and keeps all their times."""

from __future__ import annotations

import logging
import re

from .. import _group
from .._adapter import MAX_COUNT, Backoff, select_prefix, split_list
from .._arguments import convert_put
from .._errors import ConflictError, LimitExceededError
from .._group import GroupBase
from .._operation import Operation
from .._own_objects import read_inventory
from .._types import Object, Put, RangeRead
from . import _items as items
from . import _layout as layout

_OLD_INDEX_PREFIX = "x/"
"""Format 2 kept quantized vectors in objects with this prefix."""
_OLD_INDEX_NAME = re.compile(r"x/(s/\d{2}|p/[\w-]{16})")
OLD_INDEX_SELECTION = RangeRead(_OLD_INDEX_PREFIX, limit=1, metadata_only=True)

_logger = logging.getLogger("tiermem")


def is_old_index_object(stored: Object) -> bool:
    if stored.name == _OLD_INDEX_PREFIX:
        return layout.is_marker(stored)
    return _OLD_INDEX_NAME.fullmatch(stored.name) is not None


def delete_old_index(group: GroupBase) -> Operation[None]:
    """Delete the index of format 2 by name, since a range would include a new foreign object."""
    _, objects = yield from read_inventory(group, select_prefix(_OLD_INDEX_PREFIX))
    for names in split_list([s.name for s in objects if is_old_index_object(s)], MAX_COUNT):
        yield from _group.commit(group, deletes=names)


def upgrade_group(group: GroupBase) -> Operation[list[Object]]:
    """It may run beside writers and other upgrades, and can be repeated after an interruption.

    Returns:
        The items that keep their format, because their embeddings exceed the limits of an object.
    """
    yield from delete_old_index(group)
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
