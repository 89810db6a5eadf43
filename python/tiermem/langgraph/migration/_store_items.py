"""Copies the items of one store namespace with their times and vectors, and verifies the copy."""

from __future__ import annotations

import functools
import itertools
import json
import math
import sys
from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple, cast

from ... import _group
from ..._adapter import Namespace, TimeBounds, preserve_age, split_list
from ..._arguments import convert_put
from ..._errors import ConflictError, InvalidArgumentError, LimitExceededError, TiermemError
from ..._group import GroupBase
from ..._operation import Operation, run_blocking
from ..._types import Object, Put
from .. import _expiry as expiry
from .. import _items as items
from .._store_writes import Changes, update_items
from ._ledger import (
    GROUP_NAME,
    RECOPY_INSTRUCTIONS,
    Entry,
    Ledger,
    describe_restore_conflict,
    format_entry_name,
)
from ._source import Source, decode_embedding, decode_time

_SOURCE_KEY = "source"
"""The metadata of a copy has `Ledger.location`. A TTL refresh keeps it, and a put drops it."""


class _Version(NamedTuple):
    """Describes an item. `content` is a digest of all that a refresh of its TTL keeps."""

    updated: float
    expires: float
    content: str

    @classmethod
    def compute(cls, item: Object | Put) -> _Version:
        times = item.metadata or {}
        content = items.compute_content_digest(cast(bytes, item.data), times)
        expires = float(times.get("expires", math.inf))
        if isinstance(item, Object) and item.expiry_time:
            expires = item.expiry_time.timestamp()
        return cls(float(times["updated"]), expires, content)

    def replaces(self, stored: _Version) -> bool:
        """SQLite has whole seconds, so at equal update times other content is the later one."""
        if self.content == stored.content:
            return self.expires > stored.expires
        return self.updated >= stored.updated


class _SkippedItems(NamedTuple):
    """The keys of the items that were not copied.

    Attributes:
        deleted: Deleted in tiermem, and changed in the source.
        lost: Absent in tiermem after a restore of the cluster.
        expired: Absent in tiermem after the expiry time of their copy, so deleted or swept.
        older: Older than their unchanged copy, which may come from the same source.
        conflicting: Different on the two sides, and either may be the later change.
        oversized: Beyond a limit of tiermem. Each element is a key with its error.
    """

    deleted: list[str]
    lost: list[str]
    expired: list[str]
    older: list[str]
    conflicting: list[str]
    oversized: list[str]


def import_items(source: Source, ledger: Ledger, prefix: str) -> bool:
    """Copy the items whose labels, joined by periods, are `prefix`. Return whether any changed."""
    (row,) = source.fetch_rows("SELECT max(updated_at) AS time FROM store WHERE prefix = ?", prefix)
    if row["time"] is None:
        return False
    group = ledger.client.group(ledger.namespace, items.format_group_name(prefix.split(".")))
    target = preserve_age(group, last_access_time=decode_time(row["time"]))
    skipped, is_linked = _SkippedItems([], [], [], [], [], []), prefix in ledger.deferred
    pages = (
        batch
        for page in _read_pages(source, prefix, ledger.location)
        for batch in _split_page(target, page, skipped)
    )
    counts = [_import_page(target, ledger, page, skipped, is_linked) for page in pages]
    if skipped.older and not is_linked:
        ledger.deferred[prefix] = functools.partial(import_items, source, ledger, prefix)
        return any(counts)
    messages = [
        f"the items {skipped.deleted} were deleted in tiermem, but have changed in the source",
        describe_restore_conflict(f"the items {skipped.lost}"),
        f"the items {skipped.expired} were either deleted or swept in tiermem; if the next run "
        f"names them too, {RECOPY_INSTRUCTIONS}",
        f"the items {skipped.older} are older than their copies, which may come from another "
        "source; put the valid values again on either side",
        f"the items {skipped.conflicting} may have changed both in the source and in tiermem; put "
        "the valid value on both sides, and in tiermem with no earlier expiry time",
        f"these items exceed a limit, so change or delete them in the source: {skipped.oversized}",
    ]
    if any(skipped):
        raise ConflictError("; ".join(itertools.compress(messages, skipped)))
    return any(counts)


def _read_pages(source: Source, prefix: str, location: str) -> Iterator[dict[str, Put]]:
    has_vectors = bool(source.list_columns("store_vectors"))
    query = "SELECT * FROM store WHERE prefix = ? AND key {} ? ORDER BY key LIMIT ?"
    rows = source.fetch_rows(query.format(">="), prefix, "", items.PAGE_LENGTH)
    while rows:
        vectors: dict[str, list[bytes]] = {}
        if has_vectors:
            for row in source.fetch_rows(
                "SELECT key, embedding FROM store_vectors WHERE prefix = ? AND key BETWEEN ? AND ? "
                "AND embedding IS NOT NULL ORDER BY field_name",
                *(prefix, rows[0]["key"], rows[-1]["key"]),
            ):
                vector = items.encode_vector(decode_embedding(row["embedding"]))
                vectors.setdefault(row["key"], []).append(vector)
        yield {
            items.format_item_name(row["key"]): _encode_row(
                row, vectors.get(row["key"], []), location
            )
            for row in rows
        }
        rows = source.fetch_rows(query.format(">"), prefix, rows[-1]["key"], items.PAGE_LENGTH)


def _split_page(
    group: GroupBase, puts: dict[str, Put], skipped: _SkippedItems
) -> list[dict[str, Put]]:
    """Divide `puts` into commits, without the items that exceed a limit by themselves."""
    group._client.validate_commit(group._address, [], [items.NAME_PREFIX])
    sizes: dict[str, int] = {}
    for name, put in puts.items():
        try:
            group._client.validate_commit(group._address, [convert_put(name, put, [])], [])
        except (InvalidArgumentError, LimitExceededError) as error:
            skipped.oversized.append(f"{name.removeprefix(items.NAME_PREFIX)}: {error}")
        else:
            embeddings = cast(list[Any], put.embedding or [])
            sizes[name] = len(cast(bytes, put.data)) + sum(array.nbytes for array in embeddings)
    return [{n: puts[n] for n in names} for names in items.split_batches(sizes, sizes.__getitem__)]


def _encode_row(row: dict[str, Any], vectors: list[bytes], location: str) -> Put:
    value = row["value"] if isinstance(row["value"], dict) else json.loads(row["value"])
    created, updated = decode_time(row["created_at"]), decode_time(row["updated_at"])
    expires = decode_time(row["expires_at"]) if row.get("expires_at") else None
    # PostgreSQL rounds a TTL to whole minutes, and a refresh by 0 would expire the item at once.
    times = items.encode_times(created, updated, row.get("ttl_minutes") or None, expires)
    metadata = times | {_SOURCE_KEY: location}
    return items.encode_copied_item(items.encode_value(value), vectors, metadata)


def _sample_time_bounds(ledger: Ledger) -> TimeBounds:
    return run_blocking(Namespace(ledger.client, ledger.namespace).sample_time_bounds())


def _may_have_expired(expiry_time: float, now: TimeBounds) -> bool:
    """Return whether a sweep before `now` may have deleted an item with `expiry_time`."""
    return expiry.has_expired(expiry_time, now) or expiry_time <= now.latest


def _apply_changes(group: GroupBase, found: Mapping[str, Object], changes: Changes) -> None:
    """Commit `changes`, except to the items that the application has changed since `found`."""

    def select_changes(current: Mapping[str, Object]) -> Operation[Changes]:
        yield from ()
        old, new = ({n: s.version for n, s in objects.items()} for objects in (found, current))
        return {name: put for name, put in changes.items() if old.get(name) == new.get(name)}

    run_blocking(update_items(group, list(changes), select_changes))


def _import_page(
    group: GroupBase,
    ledger: Ledger,
    puts: dict[str, Put],
    skipped: _SkippedItems,
    is_linked: bool,
) -> int:
    """Change the items that are absent or outdated in `group`, and return their count.

    Args:
        is_linked: `Ledger.link_runs` has determined which entries come from this source.
    """
    versions = {name: _Version.compute(put) for name, put in puts.items()}
    entry_names = {name: format_entry_name(group.name, name) for name in puts}
    old_entries = ledger.read_entries(entry_names.values())
    found = run_blocking(_group.read(group, puts)).objects
    items.check_items(found.values())
    # `now` must not precede the time of any sweep that has affected `found`.
    now = _sample_time_bounds(ledger)
    changes: dict[str, Put | None] = {}
    entries: dict[str, Entry] = {}
    provisional_entries: dict[str, Entry] = {}
    deleted_copy_entries: dict[str, Entry] = {}
    for name, version in versions.items():
        created = (puts[name].metadata or {})["created"]
        old_entry = old_entries.get(entry_names[name])
        matched = old_entry if old_entry and old_entry.identity == created else None
        entry = ledger.create_entry(matched, created, version.content, repr(version.expires))
        key = name.removeprefix(items.NAME_PREFIX)
        if name in found:
            stored = _Version.compute(found[name])
            if not old_entry and found[name].metadata["created"] == created:
                ledger.mark_unrecorded()
            is_outdated = version.replaces(stored)
            is_older = not is_outdated and version.content != stored.content
            copied = {old_entry.content, old_entry.pending} if old_entry else set()
            if (
                old_entry
                and old_entry.content == version.content != stored.content == old_entry.pending
                and _have_equal_values(puts[name], found[name])
            ):
                # Since the resolution of a conflict, at most a TTL was refreshed.
                is_outdated = version.expires > stored.expires
                entry = entry._replace(pending=stored.content)
            elif version.content != stored.content and stored.content not in copied:
                # The clocks of the two sides may differ, so they do not tell which change is later.
                is_source_unchanged = bool(old_entry and old_entry.content == version.content)
                is_own_copy = found[name].metadata.get(_SOURCE_KEY) == ledger.location
                is_entry_valid = bool(old_entry) and not ledger.may_have_lost_copy(
                    entry_names[name], group.name, found[name].version
                )
                if is_own_copy and (is_outdated or is_source_unchanged):
                    is_outdated = True
                elif (
                    old_entry
                    and is_entry_valid
                    and old_entry.content == version.content != old_entry.pending
                ):
                    if is_outdated:
                        sys.stderr.write(
                            f"warning: store namespace {group.name[:-1]!r}: the item {key!r} has "
                            "changed only in tiermem, so it stays although updated_at is later in "
                            "the source\n"
                        )
                    is_outdated = False
                elif not _have_equal_values(puts[name], found[name]):
                    skipped.conflicting.append(key)
                    continue
                elif is_entry_valid and version.content not in copied:
                    # The stored item counts as a copy, and stays unless it would expire earlier.
                    is_outdated = version.expires > stored.expires
                    entry = entry._replace(pending=stored.content)
                elif version.expires > stored.expires:
                    # Either the application has set a TTL, or the source has extended one.
                    skipped.conflicting.append(key)
                    continue
                else:
                    is_outdated = False
            elif is_older and stored.content in copied and old_entry:
                # Either the source was restored, or another source has the same key.
                is_outdated = is_linked and ledger.is_same_source(old_entry)
                if not is_outdated:
                    if not is_linked or ledger.may_be_same_source(old_entry):
                        skipped.older.append(key)
                    continue
            if is_outdated:
                changes[name] = None if expiry.has_expired(version.expires, now) else puts[name]
        elif expiry.has_expired(version.expires, now):
            continue
        elif old_entry and old_entry.content:
            if ledger.may_have_lost_copy(entry_names[name], group.name):
                skipped.lost.append(key)
            elif entry.content not in (old_entry.content, old_entry.pending):
                skipped.deleted.append(key)
            elif _may_have_expired(float(old_entry.expires), now):
                skipped.expired.append(key)
            else:
                ledger.absent_copy_names.add(entry_names[name])
                if old_entry.expires != "inf":
                    deleted_copy_entries[entry_names[name]] = old_entry
            continue
        else:
            changes[name] = puts[name]
        if entry != old_entry:
            entries[entry_names[name]] = entry
        if changes.get(name):
            provisional = _create_provisional_entry(entry, old_entry, found.get(name))
            provisional_entries[entry_names[name]] = provisional
            entries[entry_names[name]] = entry
        elif name in changes:
            # The source can still refresh an expired item, which must then be copied again.
            entry = entry._replace(content="", pending=stored.content)
            provisional_entries[entry_names[name]] = entries[entry_names[name]] = entry
    if changes:
        ledger.write_entries(provisional_entries, if_unchanged=old_entries)
        _apply_changes(group, found, changes)
        copies = run_blocking(_group.read(group, changes)).objects
        for name, put in changes.items():
            is_outdated = bool(put)
            if name in copies:
                version, stored = versions[name], _Version.compute(copies[name])
                old_content = _Version.compute(found[name]).content if name in found else None
                is_unchanged = old_content == stored.content != version.content
                is_outdated = is_unchanged or version.replaces(stored)
            if is_outdated:
                raise TiermemError(f"the item {name!r} differs after the copy")
    ledger.write_entries(entries)
    ledger.mark_copies_deleted(deleted_copy_entries)
    return len(changes)


def _have_equal_values(put: Put, stored: Object) -> bool:
    return bool(items.decode_value(cast(bytes, put.data)) == items.decode_value(stored.data))


def _create_provisional_entry(
    entry: Entry, old_entry: Entry | None, stored: Object | None
) -> Entry:
    """Return an entry that is valid before and after the item of `entry` replaces `stored`."""
    if not old_entry or not stored:
        return entry._replace(content="", pending=entry.content)
    is_committed = _Version.compute(stored).content == old_entry.pending
    content = old_entry.pending if is_committed else old_entry.content
    # A copy from another source is not this source's to delete.
    content = content if old_entry.location == entry.location else ""
    expires = min(old_entry.expires, entry.expires, key=float)
    return entry._replace(content=content, expires=expires, pending=entry.content)


def _list_source_names(source: Source) -> set[str]:
    """Return the entry names of all items of `source`."""
    rows = (
        source.fetch_rows("SELECT prefix, key FROM store") if source.list_columns("store") else []
    )
    return {format_entry_name(f"{r['prefix']}.", items.format_item_name(r["key"])) for r in rows}


def list_unrecorded_items(source: Source, ledger: Ledger) -> dict[str, str]:
    """Describe for each store namespace the items that have no entry and that the source lacks.

    The application may have put them, so they matter only if the source has had unrecorded copies,
    or if the cluster may have dropped an entry or a deletion.
    """
    names, descriptions = ledger.read_entries().keys() | _list_source_names(source), {}
    now = _sample_time_bounds(ledger)
    for group_name in filter(items.is_group_name, ledger.client.list_groups(ledger.namespace)):
        group = ledger.client.group(ledger.namespace, group_name)
        if keys := [
            stored.name.removeprefix(items.NAME_PREFIX)
            for stored in run_blocking(items.list_descriptions(group))
            if format_entry_name(group_name, stored.name) not in names
            and expiry.is_live(stored, now)
        ]:
            descriptions[group_name[:-1]] = f"the items {keys}, which a run may have copied"
    if descriptions and ledger.read_unrecorded_state() == "none":
        group_names = [GROUP_NAME, *(f"{prefix}." for prefix in descriptions)]
        if not any(map(ledger.has_dropped_writes, group_names)):
            return {}
        ledger.mark_unrecorded()
    return descriptions


def plan_item_deletions(source: Source, ledger: Ledger) -> dict[str, Callable[[], bool]]:
    """Return a deletion for each store namespace with copied items that the source has lost."""
    entries, names = ledger.read_entries(), _list_source_names(source)
    missing_by_group: dict[str, dict[str, Entry]] = {}
    for name, entry in ledger.select_missing(entries, names).items():
        missing_by_group.setdefault(name[: name.rindex("/") + 1], {})[name] = entry
    deletions: dict[str, Callable[[], bool]] = {}
    for group_name in ledger.client.list_groups(ledger.namespace) if missing_by_group else ():
        if missing := missing_by_group.pop(format_entry_name(group_name), None):
            deletions[group_name[:-1]] = functools.partial(
                _delete_items, ledger, group_name, missing
            )
    for missing in missing_by_group.values():
        ledger.remove_obsolete(missing)
    return deletions


def _delete_items(ledger: Ledger, group_name: str, missing: Mapping[str, Entry]) -> bool:
    """Delete the items of the entries `missing`, unless they have changed in tiermem."""
    group = ledger.client.group(ledger.namespace, group_name)
    target = preserve_age(group, idle_time=group.stat().idle_time.total_seconds())
    entries: dict[str, Entry] = {}
    for stored in run_blocking(items.list_descriptions(target)):
        if entry := missing.get(format_entry_name(group_name, stored.name)):
            ledger.check_same_source(entry)
            entries[stored.name] = entry
    conflicts: list[str] = []
    now = _sample_time_bounds(ledger)
    for names in split_list(list(entries), items.PAGE_LENGTH):
        found = run_blocking(_group.read(target, names)).objects
        changes: dict[str, None] = {}
        for name, stored in found.items():
            version, entry = _Version.compute(stored), entries[name]
            # A refresh of the TTL is no change, but the source may have swept the item as expired.
            expires = float(entry.expires)
            is_extended = version.expires > expires and _may_have_expired(expires, now)
            if version.content in (entry.content, entry.pending) and not is_extended:
                changes[name] = None
        _apply_changes(target, found, changes)
        remaining = run_blocking(_group.read(target, names)).objects
        conflicts += [name.removeprefix(items.NAME_PREFIX) for name in remaining]
    if conflicts:
        raise ConflictError(
            f"the items {conflicts} were deleted in the source, but have changed in tiermem"
        )
    ledger.remove_obsolete(missing)
    return bool(entries)
