"""Records what the migration has copied, so that a rerun recognizes a deletion on either side.

The ledger is one group of the target namespace, with an object for each thread or item. Its name is
a digest, so the ledger keeps no ID or key that the application has deleted.

Several sources may share a namespace, and even a location. Two runs are known to have had the same
source if the later one has found something there that the earlier one copied.

A copy without an entry is unrecorded: its run kept no ledger, or the ledger has lost it. Its source
is unknown, so no run deletes it.
"""

from __future__ import annotations

import math
from collections.abc import Callable, Collection, Iterable, Mapping
from contextlib import suppress
from typing import Literal, NamedTuple

from ... import _group
from ..._adapter import MAX_COUNT, Backoff, read_ranges, select_prefix, split_list
from ..._client import Client
from ..._errors import ConflictError, NotFoundError, QuotaExceededError
from ..._group import GroupBase
from ..._operation import Operation, run_blocking
from .. import _layout as layout
from .. import _tags as tags

GROUP_NAME = ".tiermem-migration"
RECOPY_INSTRUCTIONS = (
    "delete in the source what must stay deleted, and then delete the group "
    f"{GROUP_NAME!r} to copy the rest again"
)
_PREFIX, _LINK_PREFIX, _UNRECORDED_PREFIX = "m/", "r/", "u/"
_REPORTED_KEY = "reported"
_RESTORE_VERSION_STEP = 1 << 40
"""The least difference between a version from before a restore and one from after it."""
_LOSS_VERSION_STEP = 1 << 32
"""The same for an accepted loss, which affects only the shards that have lost their quorum."""
_MAX_PROBE_PREFIX_BYTES = 1000


class Entry(NamedTuple):
    """The last copied version of a thread or an item.

    Attributes:
        location: The digest of the location of the source.
        run_id: Identifies the run of the migration.
        identity: Data that a thread or item of the same name in another source lacks.
        content: The digest of the version; empty during the copy of a thread or a new item.
        expires: The expiry time of an item in the source; infinite once its copy is known to have
            been deleted before that time.
        pending: The digest of a version of an item whose commit may or may not have happened,
            or of an item in tiermem that has the value of `content`, but other times.
    """

    location: str
    run_id: str
    identity: str
    content: str
    expires: str
    pending: str = ""


def describe_restore_conflict(subject: str) -> str:
    return f"a restore or an accepted data loss may have dropped {subject}; {RECOPY_INSTRUCTIONS}"


def format_entry_name(group_name: str, item_name: str = "") -> str:
    return f"{_PREFIX}{layout.compute_digest(group_name)}/{layout.compute_digest(item_name)}"


def remove_expired_entries(
    group: GroupBase, item_names: Iterable[str], now: float
) -> Operation[None]:
    """Precede a sweep of `item_names`, so that no rerun takes it for a deletion of the items."""
    ledger = GroupBase(group._client, group.namespace, GROUP_NAME)
    names, backoff = [format_entry_name(group.name, name) for name in item_names], Backoff(ledger)
    while True:
        objects = (yield from _group.read(ledger, names, touch=False)).objects.values()
        versions = {s.name: s.version for s in objects if float(s.metadata["expires"]) <= now}
        with suppress(ConflictError):
            if versions:
                yield from _group.commit(ledger, deletes=[*versions], if_object_versions=versions)
            return
        yield from backoff.wait()


class Ledger:
    """The ledger of `namespace` during one run for the source at `location`.

    Attributes:
        deferred: By name, the replacements that must wait for `link_runs`.
    """

    def __init__(self, client: Client, namespace: str, location: str) -> None:
        self.client, self.namespace, self.location = client, namespace, location
        self._group = client.group(namespace, GROUP_NAME)
        self._run_id = layout.create_random_id()
        self._linked_run_ids: set[str] = set()
        self._has_written = False
        self._has_own_ttl = False
        self._entry_versions: dict[str, int] = {}
        self._current_version = 0
        self._shard_versions: dict[str, int] = {}
        self._unrecorded_name, self._has_marked_unrecorded = _UNRECORDED_PREFIX + location, False
        self.absent_copy_names: set[str] = set()
        self.deferred: dict[str, Callable[[], bool]] = {}

    def override_namespace_ttl(self) -> bool:
        """Give the group an infinite TTL unless it has its own, and return whether it exists."""
        if not self._has_own_ttl:
            with suppress(NotFoundError):
                if self._group.get_overrides().ttl is None:
                    self._group.set_ttl(math.inf)
                self._has_own_ttl = True
        return self._has_own_ttl

    def read_entries(self, names: Iterable[str] | None = None) -> dict[str, Entry]:
        """Return the entries `names` that exist, or all entries."""
        if names is None:
            ranges = [select_prefix(_PREFIX)]
            _, (objects,) = run_blocking(read_ranges(self._group, ranges, touch=False))
        else:
            objects = list(self._group.read(list(names), touch=False).objects.values())
        self._entry_versions.update({stored.name: stored.version for stored in objects})
        markers = {stored.name: layout.decode_marker(stored) for stored in objects}
        return {
            name: Entry(**{key: fields[key] for key in Entry._fields if key in fields})
            for name, fields in markers.items()
        }

    def write_entries(
        self, entries: Mapping[str, Entry | None], if_unchanged: Collection[str] = ()
    ) -> None:
        """Store `entries`, and delete those that are `None`.

        Raises:
            ConflictError: One of them is in `if_unchanged`, and has changed since `read_entries`.
        """
        if entries:
            self._has_written = True
        self._commit_entries(entries, if_unchanged)

    def mark_copies_deleted(self, entries: Mapping[str, Entry]) -> None:
        """Store that the copies of `entries` were deleted before their expiry time.

        If the quota refuses that, a run after that time reports them as deleted or swept.
        """
        with suppress(QuotaExceededError):
            self._commit_entries({n: e._replace(expires="inf") for n, e in entries.items()}, ())

    def _commit_entries(
        self, entries: Mapping[str, Entry | None], if_unchanged: Collection[str]
    ) -> None:
        for batch in split_list(list(entries.items()), MAX_COUNT // 2 - 1):
            puts = {name: layout.encode_marker(entry._asdict()) for name, entry in batch if entry}
            deletes = [name for name, entry in batch if not entry]
            versions = {n: self._entry_versions[n] for n, _ in batch if n in if_unchanged}
            # No quota refuses a commit that only deletes.
            if puts:
                puts |= tags.encode_tags([tags.MARKER])
            self._group.commit(puts, deletes=deletes, if_object_versions=versions)
            self.override_namespace_ttl()

    def precedes_restore(self, name: str) -> bool:
        """Return whether the cluster was restored since the entry `name`, which was read.

        Shards are restored from different times, so the entry may then have outlived its copy.
        """
        if not self._current_version:
            # No quota refuses a commit that only deletes.
            self._current_version = self._group.commit(deletes=["absent"]).version
        return self._current_version - self._entry_versions[name] >= _RESTORE_VERSION_STEP

    def may_have_lost_copy(self, name: str, group_name: str, stored_version: int = 0) -> bool:
        """Return whether the entry `name` may have outlived its copy in the group `group_name`.

        Args:
            name: An entry that was read.
            group_name: The group of the thread or the item.
            stored_version: The version of what that group has instead of the copy, if anything.
        """
        if self.precedes_restore(name):
            return True
        version = self._probe_shard_version(group_name)
        return min(version % _RESTORE_VERSION_STEP, version - stored_version) >= _LOSS_VERSION_STEP

    def has_dropped_writes(self, group_name: str) -> bool:
        """Return whether the shard of `group_name` has ever had a restore or an accepted loss."""
        return self._probe_shard_version(group_name) >= _LOSS_VERSION_STEP

    def _probe_shard_version(self, group_name: str) -> int:
        """Return a new version from the shard of `group_name`.

        A commit would create that group or extend its TTL, so it goes to an adjacent temporary one.
        """
        if group_name not in self._shard_versions:
            prefix = group_name.encode()[:_MAX_PROBE_PREFIX_BYTES].decode(errors="ignore")
            probe = self.client.group(self.namespace, f"{prefix}\0{GROUP_NAME}")
            try:
                version = probe.commit(tags.encode_tags([tags.MARKER])).version
                probe.commit(delete_group=True)
            except QuotaExceededError as error:
                if not (version := self._probe_existing_group(group_name)):
                    raise QuotaExceededError(
                        f"the check for a data loss needs a write, so raise the quota: {error}"
                    ) from error
            self._shard_versions[group_name] = version
        return self._shard_versions[group_name]

    def _probe_existing_group(self, group_name: str) -> int:
        """Return a new version of `group_name`, or 0 if that group is absent or has a TTL."""
        group = self.client.group(self.namespace, group_name)
        with suppress(NotFoundError):
            explanation = group.explain()
            if explanation.expiry_delay is None:
                # No quota refuses a commit that only deletes.
                return group.commit(
                    deletes=["absent"], idle_time=explanation.stat.idle_time
                ).version
        return 0

    def detect_restore(self) -> None:
        """Call `mark_unrecorded` once after each restore, which can separate a copy from its entry.

        This must precede the copies, since they replace the entries that show the restore.
        """
        snapshot = self._group.read([self._unrecorded_name], touch=False)
        if marker := snapshot.objects.get(self._unrecorded_name):
            names, self._entry_versions[marker.name] = [marker.name], marker.version
        else:
            names = [n for n, e in self.read_entries().items() if e.location == self.location]
        if any(map(self.precedes_restore, names)):
            self.mark_unrecorded()

    def mark_unrecorded(self) -> None:
        """Store that this source has an unrecorded copy, before that copy gets an entry."""
        if not self._has_marked_unrecorded:
            self._write_unrecorded_marker({})
            self._has_marked_unrecorded = True

    def mark_unrecorded_as_reported(self) -> None:
        self._write_unrecorded_marker({_REPORTED_KEY: "true"})

    def _write_unrecorded_marker(self, fields: Mapping[str, str]) -> None:
        puts = {self._unrecorded_name: layout.encode_marker(fields)}
        self._group.commit(puts | tags.encode_tags([tags.MARKER]))

    def read_unrecorded_state(self) -> Literal["none", "found", "reported"]:
        """Return whether a run has found unrecorded copies of this source, and reported them."""
        snapshot = self._group.read([self._unrecorded_name], touch=False)
        if marker := snapshot.objects.get(self._unrecorded_name):
            return "reported" if _REPORTED_KEY in marker.metadata else "found"
        return "none"

    def create_entry(
        self, matched: Entry | None, identity: str, content: str, expires: str = "inf"
    ) -> Entry:
        """Return an entry. `matched` is its predecessor, if the source still has that identity."""
        if matched:
            self._linked_run_ids.add(matched.run_id)
        run_id = matched.run_id if matched else self._run_id
        return Entry(self.location, run_id, identity, content, expires)

    def link_runs(self) -> None:
        """After the copies, store which runs had this source, and add those linked to them.

        Raises:
            QuotaExceededError: The link is not stored, but it is valid for this run.
        """
        _, (objects,) = run_blocking(
            read_ranges(self._group, [select_prefix(_LINK_PREFIX)], touch=False)
        )
        links = [set(layout.decode_fields(stored)) for stored in objects]
        run_ids = self._linked_run_ids
        while added := [link for link in links if link & run_ids and link - run_ids]:
            run_ids.update(*added)
        self._linked_run_ids = run_ids | {self._run_id}
        if run_ids and (self._has_written or self.deferred):
            data = layout.encode_fields([self._run_id, *run_ids])
            self._group.commit({_LINK_PREFIX + self._run_id: data})

    def select_missing(
        self, entries: Mapping[str, Entry], source_names: Collection[str]
    ) -> dict[str, Entry]:
        """Select the `entries` that may come from this source, but are not in `source_names`."""
        return {
            name: entry
            for name, entry in entries.items()
            if name not in source_names and self.may_be_same_source(entry)
        }

    def may_be_same_source(self, entry: Entry) -> bool:
        return entry.location == self.location or entry.run_id in self._linked_run_ids

    def is_same_source(self, entry: Entry) -> bool:
        return entry.location == self.location and entry.run_id in self._linked_run_ids

    def remove_obsolete(self, entries: Mapping[str, Entry]) -> None:
        """Remove those `entries`, which are absent on both sides, that come from this source."""
        self.write_entries({n: None for n, entry in entries.items() if self.is_same_source(entry)})

    def check_same_source(self, entry: Entry) -> None:
        """Raise an error unless both location and content show that this source had `entry`.

        An emptied source, an excerpt or another database at the same path must delete nothing.
        """
        if not self.is_same_source(entry):
            raise ConflictError(
                "an earlier run copied it and the source lacks it, but that run may have had "
                "another source; delete it in tiermem if it is obsolete"
            )
