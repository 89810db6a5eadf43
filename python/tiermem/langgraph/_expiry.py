"""The TTLs of the items of `TiermemStore`.

A new item has an object TTL, which only `find_overdue_items` concerns. A migrated item, or one from
before cluster version 8, has its expiry time in its metadata.

The cluster time is an interval. A TTL starts at its end, and an item is hidden or deleted by its
start, so wrong clocks can only delay an expiry. A TTL that starts while the clocks disagree may end
far in the future. Its item is marked as provisional, so that a later sweep corrects it.
"""

from __future__ import annotations

import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import replace

from .. import _group
from .._adapter import MAX_COUNT, Namespace, TimeBounds, split_list
from .._errors import UnavailableError
from .._operation import Operation
from .._types import Object, ObjectRead, Put
from . import _tags as tags
from ._items import EXPIRY_KEY, StoredItem

_PROVISIONAL_KEY = "provisional"


def get_expiry_time(stored: Object) -> float:
    return float(stored.metadata.get("expires", math.inf))


def get_start_time(stored: Object) -> float:
    """Return the start of the TTL, or infinity if the item has none that a read can restart."""
    ttl_seconds = stored.metadata.get("ttl")
    return math.inf if ttl_seconds is None else get_expiry_time(stored) - float(ttl_seconds)


def can_any_expire(objects: Iterable[Object]) -> bool:
    return any("expires" in stored.metadata for stored in objects)


def is_provisional(stored: Object) -> bool:
    return _PROVISIONAL_KEY in stored.metadata


def has_expired(expiry_time: float, now: TimeBounds) -> bool:
    """Raise `UnavailableError` if the result depends on which clocks are correct."""
    if not now.is_precise and now.earliest < expiry_time <= now.latest:
        raise UnavailableError(
            f"an item expires at Unix time {expiry_time:.0f}, but the clocks of the nodes range "
            f"from {now.earliest:.0f} to {now.latest:.0f}; synchronize them, or start the other "
            "nodes"
        )
    return expiry_time <= now.earliest


def is_live(stored: Object, now: TimeBounds | None) -> bool:
    """Without `now`, no item is known to have expired."""
    return now is None or not has_expired(get_expiry_time(stored), now)


def find_live_item(
    namespace: Namespace, group_name: str, read_items: Callable[[], Operation[list[Object]]]
) -> Operation[Object | None]:
    """Return a live item among the results of `read_items`.

    A time after the read proves that an item is live. Only a time before the read proves that it
    has expired, because another worker may refresh it after the read.
    """
    time_before = namespace.get_cached_time_bounds()
    while objects := (yield from read_items()):
        stored = max(objects, key=get_expiry_time)
        if not can_any_expire([stored]):
            return stored
        if time_before and get_expiry_time(stored) <= time_before.earliest:
            break
        now = yield from namespace.fetch_time_bounds(group_name)
        if is_live(stored, now):
            return stored
        time_before = now
    return None


def find_overdue_items(
    namespace: Namespace, items: Sequence[StoredItem]
) -> Operation[list[StoredItem]]:
    """Return the `items` whose object TTL has ended, but that the cluster has yet to delete.

    Until a TTL has started, each read gets another estimate of its end from the clock of one node.
    So only an end that a second read repeats is certain.
    """
    if not (items := [item for item in items if item.stored.expiry_time]):
        return []
    now = yield from namespace.fetch_time_bounds(items[0].group_name)
    items_by_group: dict[str, list[StoredItem]] = {}
    for item in items:
        if item.stored.expiry_time and item.stored.expiry_time.timestamp() <= now.earliest:
            items_by_group.setdefault(item.group_name, []).append(item)
    overdue = []
    for group_name, candidates in items_by_group.items():
        for batch in split_list(candidates, MAX_COUNT):
            selections = [ObjectRead(item.stored.name, metadata_only=True) for item in batch]
            current = (yield from _group.read(namespace.get_group(group_name), selections)).objects
            overdue += [
                item
                for item in batch
                if current.get(item.stored.name, item.stored).expiry_time == item.stored.expiry_time
            ]
    return overdue


def encode_expiry(ttl_seconds: float, now: TimeBounds) -> dict[str, str]:
    """Return the metadata of a TTL that starts at `now`, which must not be a cached time."""
    metadata = {"expires": repr(now.latest + ttl_seconds)}
    return metadata if now.is_precise else metadata | {_PROVISIONAL_KEY: "1"}


def exceeds_ttl(metadata: Mapping[str, str], now: TimeBounds) -> bool:
    """Return whether the item expires later than if its TTL started at `now`."""
    return float(metadata.get("expires", 0)) > now.latest + float(metadata["ttl"])


def restart_ttls(copies: Mapping[str, Put], now: TimeBounds) -> dict[str, Put]:
    """Return the puts that restart the TTLs. `now` must be sampled after the read of `copies`."""
    puts: dict[str, Put] = {}
    earlier_tags: list[str] = []
    for name, put in copies.items():
        metadata = dict(put.metadata or {})
        old_tag = tags.format_expiry_tag(float(metadata.get("expires", math.inf)))
        if now.can_lower_times or not exceeds_ttl(metadata, now):
            metadata.pop(_PROVISIONAL_KEY, None)
            metadata |= encode_expiry(float(metadata["ttl"]), now)
        if (tag := format_sweep_tag(metadata)) < old_tag:
            earlier_tags.append(tag)
        if (attributes := put.attributes) is not None:
            attributes = {**attributes, EXPIRY_KEY: float(metadata["expires"])}
        puts[name] = replace(put, metadata=metadata, attributes=attributes)
    return puts | tags.encode_tags(sorted(earlier_tags)[:1])


def format_sweep_tag(metadata: Mapping[str, str]) -> str:
    """Return the tag of the first time at which a sweep must visit an item that can expire."""
    return tags.format_expiry_tag(0 if _PROVISIONAL_KEY in metadata else float(metadata["expires"]))
