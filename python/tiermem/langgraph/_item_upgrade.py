"""Gives the items of the store formats 1 to 3 their search fields, and keeps all their times."""

from __future__ import annotations

from .. import _group
from .._adapter import Backoff
from .._errors import ConflictError
from .._group import GroupBase
from .._operation import Operation
from .._types import NameRange, Object, RangeRead
from . import _items as items

OLD_INDEX_RANGE = NameRange("x/")
"""Format 2 kept quantized vectors in these objects."""
OLD_INDEX_SELECTION = RangeRead(OLD_INDEX_RANGE.prefix, limit=1, metadata_only=True)


def upgrade_group(group: GroupBase) -> Operation[None]:
    """It may run beside writers and other upgrades, and can be repeated after an interruption."""
    if (yield from _group.read(group, ranges=[OLD_INDEX_SELECTION], touch=False)).ranges[0].objects:
        yield from _group.commit(group, delete_ranges=[OLD_INDEX_RANGE])
    cursor: str | None = ""
    while cursor is not None:
        selection = RangeRead(items.NAME_PREFIX, limit=items.PAGE_LENGTH, cursor=cursor)
        (page,) = (yield from _group.read(group, ranges=[selection], touch=False)).ranges
        yield from _upgrade_items(group, page.objects)
        cursor = page.next_cursor


def _upgrade_items(group: GroupBase, objects: list[Object]) -> Operation[None]:
    backoff = Backoff(group)
    while old := {stored.name: stored for stored in objects if items.has_old_format(stored)}:
        puts = {name: items.upgrade_item(stored) for name, stored in old.items()}
        try:
            for names in items.split_batches(old, lambda name: old[name].size):
                versions = {name: old[name].version for name in names}
                batch = {name: puts[name] for name in names}
                yield from _group.commit(group, batch, if_object_versions=versions)
            return
        except ConflictError:
            yield from backoff.wait()
            objects = list((yield from _group.read(group, old, touch=False)).objects.values())
