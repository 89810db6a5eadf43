"""The tags by which `delete_for_runs` and `sweep_ttl` find their groups without a scan.

    run/DIGEST      the thread has a checkpoint or a pending write of that run
    expires/TIME    no item of the group expires before that Unix time, and one may expire then

The commit that stores a checkpoint or an item also stores its tag. Format 1 had no tags, so a group
counts as unknown until it has the empty tag, `MARKER`.
"""

from __future__ import annotations

import re
from collections.abc import Callable, Iterable
from contextlib import suppress

from .. import _group
from .._adapter import MAX_COUNT, Namespace, preserve_age, read_ranges, select_prefix, split_list
from .._errors import ConflictError, NotFoundError, QuotaExceededError, TierFullError
from .._group import GroupBase
from .._operation import Operation, run_concurrently
from .._types import TAG_PREFIX, NameRange, Object, ObjectRead, Put
from . import _layout as layout

MARKER = TAG_PREFIX
MARKER_SELECTION = ObjectRead(MARKER, metadata_only=True)
EXPIRY_PREFIX = f"{TAG_PREFIX}expires/"
RUN_PREFIX = f"{TAG_PREFIX}run/"

CONCURRENT_CALL_COUNT = 32

_EXPIRY_NAME = re.compile(re.escape(EXPIRY_PREFIX) + r"\d{12}")


def encode_tags(names: Iterable[str]) -> dict[str, Put]:
    return dict.fromkeys(names, layout.encode_marker({}))


def format_run_tags(run_digests: Iterable[str]) -> set[str]:
    return {RUN_PREFIX + digest for digest in run_digests if digest}


def format_expiry_tag(time: float) -> str:
    return f"{EXPIRY_PREFIX}{int(min(max(time, 0), 10**12 - 1)):012}"


def is_expiry_tag(stored: Object) -> bool:
    return layout.is_marker(stored) and _EXPIRY_NAME.fullmatch(stored.name) is not None


def visit_groups(
    namespace: Namespace,
    bounds: Iterable[tuple[str, str]],
    visit_group: Callable[[GroupBase, bool], Operation[int]],
    is_own_name: Callable[[str], bool] = bool,
) -> Operation[int]:
    """Visit the groups that may have a tag within any inclusive `bounds`, and sum the results.

    The second argument of `visit_group` is whether the group lacks `MARKER`.
    """
    # A group that gets its tags between the two listings is in the first.
    unmarked_names = set((yield from namespace.list_groups(unmarked=True)))
    names, total = set(unmarked_names), 0
    ranges = [
        NameRange(start=first.removeprefix(TAG_PREFIX), end=f"{last.removeprefix(TAG_PREFIX)}\0")
        for first, last in bounds
    ]
    for batch in split_list(ranges, CONCURRENT_CALL_COUNT):
        names.update(*(yield from run_concurrently([namespace.list_groups(tags=r) for r in batch])))
    for group_names in split_list(sorted(filter(is_own_name, names)), CONCURRENT_CALL_COUNT):
        visits = [visit_group(namespace.get_group(n), n in unmarked_names) for n in group_names]
        total += sum((yield from run_concurrently(visits)))
    return total


def backfill_tags(
    group: GroupBase, write_tags: Callable[[GroupBase], Operation[None]]
) -> Operation[None]:
    """Tag a group that nobody is using, unless the commit would extend its TTL or is refused."""
    with suppress(NotFoundError, QuotaExceededError, TierFullError):
        explanation = yield from _group.explain(group)
        if explanation.expiry_delay is None:
            idle_seconds = explanation.stat.idle_time.total_seconds()
            yield from write_tags(preserve_age(group, idle_time=idle_seconds))


def plan_thread_tags(group: GroupBase, group_version: int) -> Operation[dict[str, Put]]:
    """Return the tags that a thread lacks, for a commit that is conditional on `group_version`."""
    if not group_version:
        return encode_tags([MARKER])
    if (yield from _group.read(group, [MARKER_SELECTION], touch=False)).objects:
        return {}
    selection = select_prefix(layout.RECORDS, metadata_only=True)
    _, (objects,) = yield from read_ranges(group, [selection], touch=False)
    records = filter(layout.is_own_object, objects)
    names = format_run_tags(stored.metadata.get(layout.RUN_KEY, "") for stored in records)
    # More tags are left to `write_run_tags`.
    return encode_tags([*names, MARKER]) if len(names) < MAX_COUNT // 2 else {}


def write_run_tags(group: GroupBase) -> Operation[None]:
    """Store the tags of all runs of the thread, and then `MARKER`."""
    _, (objects,) = yield from read_ranges(group, [select_prefix("", metadata_only=True)])
    objects = [s for s in objects if layout.is_own_object(s) and not s.name.startswith(TAG_PREFIX)]
    if not objects:
        return
    tags = format_run_tags(stored.metadata.get(layout.RUN_KEY, "") for stored in objects)
    # Without a condition, these commits would create a thread again that was deleted meanwhile.
    conditions = {stored.name: stored.version for stored in objects[-1:]}
    with suppress(ConflictError):
        for names in split_list([*tags, MARKER], MAX_COUNT // 2):
            yield from _group.commit(group, encode_tags(names), if_object_versions=conditions)
