"""Deletes the objects of an adapter from a group that may also have foreign ones.

An adapter lists, changes and deletes only what it has written. No stored format marks each object,
so an adapter recognizes its own by their name, kind and metadata, which a read gets without data.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import replace
from typing import NamedTuple

from . import _group
from ._adapter import Backoff, has_overrides, select_prefix
from ._errors import ConflictError, TiermemError
from ._group import GroupBase
from ._operation import Operation
from ._types import NameRange, Object, RangeRead

EMPTY_RANGE = NameRange(start="\0", end="\0")
"""Its deletion changes the version of a group. Unlike an empty commit, it creates no group."""

_ALL_OBJECTS = select_prefix("")


class ForeignObjectError(TiermemError):
    """Another program has written an object under a name that the adapter needs."""

    @classmethod
    def create(cls, stored: Object) -> ForeignObjectError:
        return cls(
            f"object {stored.name!r} was written by another program or adapter, so this adapter "
            "neither reads nor changes it; use another name or namespace"
        )


class Inventory(NamedTuple):
    """The descriptions of objects in name order.

    Attributes:
        version: The group version of the first page. All pages are of that version if a later
            commit succeeds with it as `if_version`.
    """

    version: int
    objects: list[Object]


def read_inventory(group: GroupBase, selection: RangeRead = _ALL_OBJECTS) -> Operation[Inventory]:
    """Describe all objects of `selection`, without a touch."""
    selection = replace(selection, metadata_only=True)
    snapshot = yield from _group.read(group, ranges=[selection], touch=False)
    inventory = Inventory(snapshot.version, snapshot.ranges[0].objects)
    while cursor := snapshot.ranges[0].next_cursor:
        next_page = replace(selection, cursor=cursor)
        snapshot = yield from _group.read(group, ranges=[next_page], touch=False)
        inventory.objects.extend(snapshot.ranges[0].objects)
    return inventory


def select_own_ranges(
    objects: Iterable[Object], is_own: Callable[[Object], bool], end: str = ""
) -> list[NameRange]:
    """Cover exactly the own `objects`, which are all objects from the first of them to `end`."""
    ranges: list[NameRange] = []
    start = ""
    for stored in objects:
        if is_own(stored):
            start = start or stored.name
        elif start:
            ranges.append(NameRange(start=start, end=stored.name))
            start = ""
    return [*ranges, NameRange(start=start, end=end)] if start else ranges


def commit_deletion(
    group: GroupBase,
    inventory: Inventory,
    is_own: Callable[[Object], bool],
    *,
    keeps_group: bool = False,
) -> Operation[None]:
    """Delete the own objects, and the group if it has no others. Any other commit is a conflict.

    Also without own objects there is a commit, which makes a delayed first commit fail.
    """
    if not (inventory.version and keeps_group) and all(map(is_own, inventory.objects)):
        yield from _group.commit(group, delete_group=True, if_version=inventory.version)
    else:
        ranges = select_own_ranges(inventory.objects, is_own) or [EMPTY_RANGE]
        yield from _group.commit(group, delete_ranges=ranges, if_version=inventory.version)


def delete_objects(
    group: GroupBase, is_own: Callable[[Object], bool], *, keeps_overrides: bool = False
) -> Operation[None]:
    """Repeat `commit_deletion` until it succeeds. `keeps_overrides` keeps a TTL or a target."""
    keeps_group, backoff = keeps_overrides and (yield from has_overrides(group)), Backoff(group)
    while True:
        inventory = yield from read_inventory(group)
        with suppress(ConflictError):
            return (yield from commit_deletion(group, inventory, is_own, keeps_group=keeps_group))
        yield from backoff.wait()
