"""Keeps the TTL refreshes of readers from starving a store batch that replaces their items.

A batch that has lost to a refresh stores the object `NAME`, and deletes it in its commit. Refreshes
require its absence, and wait for a limited time. No result depends on that object.
"""

from __future__ import annotations

import time
from collections.abc import Mapping
from contextlib import suppress

from .. import _group
from .._errors import ConflictError, QuotaExceededError, TierFullError
from .._group import GroupBase
from .._operation import Delay, Operation
from .._types import Object, ObjectRead, Put

NAME = "w"
SELECTION = ObjectRead(NAME, metadata_only=True)

_WAIT_KEY = "wait"
_WAIT_FACTOR = 4
"""A reader waits for this multiple of the duration of the writer's failed attempt."""
_MIN_WAIT_SECONDS, _MAX_WAIT_SECONDS = 1.0, 30.0
_POLL_SECONDS = 0.05


def is_marker(stored: Object) -> bool:
    """Return whether `stored` comes from `request_priority`. A foreign `NAME` disables priority."""
    return stored.name == NAME and not stored.size and _WAIT_KEY in stored.metadata


def has_refresh(before: Mapping[str, Object], after: Mapping[str, Object]) -> bool:
    """Return whether an item has a new version, but the same update time."""
    return any(
        stored.version != old.version and stored.metadata["updated"] == old.metadata["updated"]
        for name, stored in after.items()
        if (old := before.get(name)) and "ttl" in stored.metadata
    )


def request_priority(
    group: GroupBase, attempt_seconds: float, versions: Mapping[str, int]
) -> Operation[None]:
    """Store `NAME`. The conditions `versions` keep a delayed commit from creating the group."""
    seconds = min(max(_WAIT_FACTOR * attempt_seconds, _MIN_WAIT_SECONDS), _MAX_WAIT_SECONDS)
    with suppress(ConflictError, QuotaExceededError, TierFullError):
        put = Put(b"", metadata={_WAIT_KEY: repr(seconds)})
        yield from _group.commit(group, {NAME: put}, if_object_versions=versions)


def wait_for_writer(group: GroupBase, max_seconds: float) -> Operation[Object | None]:
    """Wait until `NAME` is absent, and return it if it existed. A crashed writer leaves it."""
    start_time, last_marker = time.monotonic(), None
    while marker := (yield from _group.read(group, [SELECTION])).objects.get(NAME):
        last_marker = marker
        if not is_marker(marker):
            break
        if time.monotonic() - start_time >= min(float(marker.metadata[_WAIT_KEY]), max_seconds):
            break
        yield Delay(_POLL_SECONDS)
    return last_marker
