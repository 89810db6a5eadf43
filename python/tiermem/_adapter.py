"""What the framework adapters share: group handles, paged reads and the format version."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import replace

from . import _group
from ._arguments import check_string, create_type_error
from ._client import ClientBase
from ._errors import TiermemError
from ._group import GroupBase
from ._operation import Operation, run_call
from ._types import Object, RangeRead

MAX_COUNT = 10_000
"""The limit for the operations of a commit, the selections of a read and the length of a page."""

_FORMAT_VERSION = 1


class Namespace:
    """The tiermem namespace of an adapter. Either kind of client serves both kinds of call."""

    def __init__(self, client: ClientBase, name: str) -> None:
        if not isinstance(client, ClientBase):
            raise create_type_error("client", "tiermem.Client or tiermem.AsyncClient", client)
        self._client = client
        self._name = check_string("namespace", name)

    def get_group(self, name: str) -> GroupBase:
        return GroupBase(self._client._native, self._name, name)

    def list_groups(self, prefix: str = "") -> Operation[list[str]]:
        listing = self._client._select_groups(self._name, prefix)
        names: list[str] = []
        cursor = ""
        while True:
            page, cursor = yield from run_call(listing(cursor))
            names += page
            if not cursor:
                return names


def add_format_version(data: bytes) -> bytes:
    return bytes([_FORMAT_VERSION]) + data


def strip_format_version(item: Object) -> bytes:
    if item.data[:1] != bytes([_FORMAT_VERSION]):
        raise TiermemError(
            f"object {item.name!r} has format version {item.data[:1].hex() or 'none'}, but this "
            f"adapter reads version {_FORMAT_VERSION:02x}; upgrade tiermem or use another namespace"
        )
    return item.data[1:]


def read_ranges(
    group: GroupBase, ranges: Sequence[RangeRead], *, touch: bool = True
) -> Operation[tuple[int, list[list[Object]]]]:
    """Return the group version and all pages of each range at that version.

    A commit between two pages restarts the read.
    """
    while True:
        snapshot = yield from _group.read(group, ranges=ranges, touch=touch)
        version = snapshot.version
        for selection, page in zip(ranges, snapshot.ranges, strict=True):
            cursor = page.next_cursor
            while cursor and snapshot.version == version:
                next_page = replace(selection, cursor=cursor)
                later = yield from _group.read(group, ranges=[next_page], touch=touch)
                page.objects += later.ranges[0].objects
                cursor, version = later.ranges[0].next_cursor, later.version
        if snapshot.version == version:
            return version, [page.objects for page in snapshot.ranges]


def select_prefix(prefix: str, *, metadata_only: bool = False) -> RangeRead:
    """Select the names with `prefix` in pages of the maximum length."""
    return RangeRead(prefix, limit=MAX_COUNT, metadata_only=metadata_only)
