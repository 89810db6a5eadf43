"""The writes to one session while a compaction replaces its items, and their undo log.

An item is identified by its name and object version. It is foreign if it is newer than the input of
the compaction, and the compaction has not appended it. No operation here deletes a foreign item.
"""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, NamedTuple, NoReturn

from . import _group
from . import _session_items as session_items
from ._adapter import MAX_COUNT, Backoff, has_overrides
from ._errors import ConflictError, LimitExceededError, OutcomeUnknownError, TiermemError
from ._group import GroupBase
from ._operation import Operation
from ._session_items import StoredItem, Tail
from ._types import CommitResult


@dataclass
class Caller:
    """The origin of a write. `is_compaction` can be revised when the rollback starts.

    Attributes:
        is_ambiguous: Only the context of another task attributes the append to the compaction.
    """

    is_compaction: bool
    is_rollback: bool = False
    is_ambiguous: bool = False


@dataclass(eq=False)
class _Entry:
    """A commit. Its `version` exceeds `previous_version`, or is `None` while it is unknown."""

    caller: Caller
    deleted: list[StoredItem]
    puts: dict[str, bytes]
    previous_version: int
    version: int | None = None


class ClassRollback(NamedTuple):
    """The rollback has passed `items` to the session class, which has then returned `view`."""

    items: list[Any]
    view: list[Any]


@dataclass
class UndoLog:
    """The commits of this process to `group` during one compaction.

    Attributes:
        inputs: The newest item, if any, of each read that may have become the input of the model.
        read_version: The greatest group version that the compaction has read.
        deleted_version: The greatest version of an item that a commit has tried to delete.
        history: The items at the start of the replacement, if this is the compacted session.
        deletion_methods: The deleting methods that the compaction has called.
        skipped_values: The foreign items that the compaction has read, and its last clear has kept.
        initial_items: The decoded `history`, or the items that the first deletion has read.
        may_be_deleted_directly: The class may have deleted items without a `TiermemSession`.
        is_used_in_context: A call has arrived in the context of the compaction.
        has_rollback_append: An append has started during the rollback.
        view_count: The item count, if the class has read all items for `ClassRollback.view`.
        is_buffered: The class holds the history in a buffer, and will append it later.
        read_items: By `id`, the items that reads and pops have returned, with their objects.
        has_requested_append: An append is known to have contained requested items.
        partial_copies: The appends whose items together equal a prefix of the requested items.
        repair: The caller of the append that has replaced the class's version of the history, and
            the values of that version.
        needs_uncached_read: `repair` may stay only if the class then reads the stored items.
    """

    group: GroupBase
    inputs: list[list[StoredItem]] = field(default_factory=list)
    read_version: int = 0
    deleted_version: int = 0
    history: list[StoredItem] = field(default_factory=list)
    entries: list[_Entry] = field(default_factory=list)
    deletion_methods: set[str] = field(default_factory=set)
    skipped_values: list[bytes] = field(default_factory=list)
    has_conflict: bool = False
    initial_items: list[Any] = field(default_factory=list)
    may_be_deleted_directly: bool = False
    is_used_in_context: bool = False
    has_rollback_append: bool = False
    view_count: int | None = None
    is_buffered: bool = False
    read_items: dict[int, tuple[Any, StoredItem]] = field(default_factory=dict)
    has_requested_append: bool = False
    partial_copies: list[tuple[Caller, int]] = field(default_factory=list)
    repair: tuple[Caller, list[bytes]] | None = None
    needs_uncached_read: bool = False

    def read_history(self) -> Operation[None]:
        """Raise `ConflictError` if the items differ from the input."""
        tail = yield from session_items.read_tail(self.group, None)
        self.history, self.initial_items = tail.objects, tail.items
        self._check_inputs(self.history)

    def append_values(self, caller: Caller, values: list[bytes]) -> Operation[None]:
        """Append `values`. A rollback uses as many commits as their limits require."""
        try:
            if values:
                yield from session_items.append_values(
                    self.group, values, self._wrap_commit(caller, [])
                )
        except LimitExceededError:
            if not caller.is_rollback or not (middle := len(values) // 2):
                raise
            yield from self.append_values(caller, values[:middle])
            yield from self.append_values(caller, values[middle:])

    def record_items(self, tail: Tail) -> None:
        for item, stored in zip(tail.items, tail.objects, strict=True):
            self.read_items[id(item)] = item, stored

    def find_deleters(self, items: list[Any], values: list[bytes]) -> list[Caller | None]:
        """For each item that is written back unchanged, return the caller that has deleted it.

        The result is `None` for any other item, and for one that may be foreign.
        """
        callers = {item: entry.caller for entry in self.entries for item in entry.deleted}
        own_entries = [e for e in self.list_own_entries() if not e.caller.is_ambiguous]
        own_items = set(_select_stored(list(callers), own_entries))
        deleters = {
            (key, stored.data): callers[stored]
            for key, (_, stored) in self.read_items.copy().items()
            if stored in callers and (stored in own_items or not self._is_new(stored))
        }
        return [deleters.get((id(item), value)) for item, value in zip(items, values, strict=True)]

    def record_partial_copy(self, caller: Caller, items: list[Any], requested: list[Any]) -> None:
        start = sum(item_count for _, item_count in self.partial_copies)
        if items and items == requested[start : start + len(items)]:
            self.partial_copies.append((caller, len(items)))

    def attribute_partial_copies(self, requested_count: int) -> None:
        """Attribute them to the compaction if they are the only copy of all requested items."""
        copy_count = sum(item_count for _, item_count in self.partial_copies)
        if copy_count == requested_count and not self.has_requested_append:
            for caller, _ in self.partial_copies:
                caller.is_compaction = True
        self.partial_copies, self.has_requested_append = [], False

    def strip_skipped_values(
        self, caller: Caller, values: list[bytes], requested: list[Any]
    ) -> list[bytes]:
        """Remove `skipped_values` from an append of a class that was asked to add `requested`.

        Raises:
            ConflictError: The class does not write them back unchanged, or has ignored a conflict.
        """
        skipped, self.skipped_values = self.skipped_values, []
        if skipped:
            extra_counts = Counter(values) - Counter(session_items.encode_items(requested))
            if values[: len(skipped)] != skipped or Counter(skipped) - extra_counts:
                self._raise_conflict()
        if self.has_conflict and not caller.is_rollback:
            self._raise_conflict()
        return values[len(skipped) :]

    def pop_item(
        self, caller: Caller, validate: Callable[[Any], None] | None
    ) -> Operation[Any | None]:
        def prepare_commit(tail: Tail) -> session_items.Commit:
            if self._check_deletion(caller, tail):
                self._raise_conflict(caller.is_compaction)
            self.record_items(tail)
            return self._wrap_commit(caller, tail.objects)

        return session_items.pop_item(self.group, validate, prepare_commit)

    def clear_items(self, caller: Caller, has_output: bool) -> Operation[None]:
        """Delete all items. If the history is already deleted, skip the foreign ones.

        If an output follows, the empty group stays, so a compaction in another process does not
        take this deletion for that of its own session class.
        """
        is_replacement = has_output and caller.is_compaction and bool(self.history)
        keeps_group = is_replacement or (yield from has_overrides(self.group))
        backoff = Backoff(self.group)
        while True:
            tail = yield from session_items.read_tail(self.group, None)
            if foreign_items := self._check_deletion(caller, tail):
                break
            with suppress(ConflictError):
                commit = self._wrap_commit(caller, tail.objects)
                yield from session_items.clear_version(
                    self.group, tail.version, keeps_group, commit
                )
                return
            yield from backoff.wait()
        if not caller.is_compaction or not self._is_new(tail.objects[0]):
            self._raise_conflict(caller.is_compaction)
        skipped_items = [item for item in foreign_items if item.version <= self.read_version]
        if skipped_items and not caller.is_rollback:
            # The items that precede a foreign one stay too, which keeps their order.
            skipped_items = [item for item in tail.objects if item <= skipped_items[-1]]
        self.skipped_values = [item.data for item in skipped_items]
        items = set(self._select_appended(tail.objects)).difference(skipped_items)
        yield from self._delete_items(caller, sorted(items))

    def list_own_entries(self) -> list[_Entry]:
        return [entry for entry in self.entries if entry.caller.is_compaction]

    def list_appended_values(self) -> list[bytes]:
        return [value for entry in self.list_own_entries() for value in entry.puts.values()]

    def count_foreign_items(self) -> Operation[int | None]:
        """Return `None` if another writer has removed items of the history."""
        tail = yield from session_items.read_tail(self.group, None)
        removed_items = set(self.history).difference(tail.objects, self._list_deleted(tail))
        return None if removed_items else len(self._select_foreign(tail.objects))

    def undo_writes(self, rollback: ClassRollback | None) -> Operation[None]:
        """Replace the items that the compaction has appended by those that it has deleted.

        Args:
            rollback: `None` unless `add_items` of the session class has accepted the history.
        """
        if any(entry.version is None for entry in self.entries):
            yield from session_items.increase_version(self.group)
        tail = yield from session_items.read_tail(self.group, None)
        items = tail.objects
        appended_items = self._select_appended(items)
        values = [item.data for item in self._list_deleted(tail)]
        appended_values = [item.data for item in appended_items]
        caller = Caller(False, is_rollback=True)
        if rollback:
            entries = [entry for entry in self.entries if entry.caller.is_rollback and entry.puts]
            own_entries = [entry for entry in entries if entry.caller.is_compaction]
            if entries and not own_entries:
                # The append of the class cannot be told from that of another writer.
                return
            new_values = [item.data for item in _select_stored(items, own_entries)]
            if set(new_values).difference(values):
                kept_count = len(items) - len(appended_items)
                if not self._can_replace(new_values, len(values), kept_count, rollback):
                    return
                self.repair = caller, appended_values
            elif self.is_buffered:
                values = []
        if values != appended_values:
            yield from self._replace_items(caller, appended_items, values)

    def revert_repair(self) -> Operation[None]:
        """Store the class's version of the history again."""
        if self.repair:
            caller, values = self.repair
            items = (yield from session_items.read_tail(self.group, None)).objects
            entries = [entry for entry in self.entries if entry.caller is caller]
            stored_items = _select_stored(items, entries)
            if entries and len(stored_items) == sum(len(entry.puts) for entry in entries):
                yield from self._replace_items(caller, stored_items, values)

    def _can_replace(
        self, new_values: list[bytes], deleted_count: int, kept_count: int, rollback: ClassRollback
    ) -> bool:
        """Return whether the original items may replace `new_values`, which the class has added."""
        is_verifiable = self.view_count is not None and bool(rollback.view)
        extra_count = len(new_values) - (deleted_count or kept_count)
        if extra_count > max(len(rollback.view) - (self.view_count or 0), 0):
            # The class had items that were not stored, and that `get_items` does not generate.
            return False
        # Only a read through the class detects that its clear has changed an offset or an encoding.
        is_encoded = new_values != session_items.encode_items(rollback.items)
        self.needs_uncached_read = (
            extra_count > 0
            or (self.may_be_deleted_directly and not deleted_count)
            or (is_encoded and len(new_values) == deleted_count)
        )
        return is_verifiable or not self.needs_uncached_read

    def _replace_items(
        self, caller: Caller, items: list[StoredItem], values: list[bytes]
    ) -> Operation[None]:
        """Append `values` and delete `items`, in one commit if its limits permit that."""
        backoff = Backoff(self.group)
        with suppress(LimitExceededError):
            while items:
                tail = yield from session_items.read_tail(self.group, None)
                names = [item.name for item in set(items).intersection(tail.objects)]
                if self.repair and len(names) < len(items):
                    # Another writer has removed items of the restored history.
                    return
                commit = self._wrap_commit(caller, [])
                if (yield from session_items.swap_items(self.group, tail, names, values, commit)):
                    return
                yield from backoff.wait()
        yield from self.append_values(caller, values)
        yield from self._delete_items(caller, items)

    def _list_deleted(self, tail: Tail) -> list[StoredItem]:
        """Return the input that the compaction has deleted, given the current `tail`."""
        items = tail.objects
        entries = [entry for entry in self.entries if entry.deleted]
        is_unlogged = self._may_be_cleared(tail) and not entries and not self.has_conflict
        if is_unlogged and set(self.history).isdisjoint(items):
            return self.history
        deleted = {i for entry in entries if entry.caller.is_compaction for i in entry.deleted}
        deleted = deleted.difference(items, self._select_appended(list(deleted)))
        return sorted(item for item in deleted if not self._is_new(item))

    def _check_deletion(self, caller: Caller, tail: Tail) -> list[StoredItem]:
        """Return the foreign items of `tail`. The compaction's first write requires its input."""
        self.inputs = self.inputs or [tail.objects[-1:]]
        is_first_write = not self.list_own_entries()
        self.initial_items = self.initial_items or tail.items
        is_cleared_directly = self._may_be_cleared(tail) and not (tail.objects or self.entries)
        if caller.is_compaction and is_first_write and not is_cleared_directly:
            self._check_inputs(tail.objects)
        if not (caller.is_compaction or self.history or self.is_used_in_context):
            # The session may only share its ID with the compacted one.
            return []
        return self._select_foreign(tail.objects)

    def _may_be_cleared(self, tail: Tail) -> bool:
        """Return whether the class may have cleared directly, or through another process."""
        return self.may_be_deleted_directly or not tail.version

    def _check_inputs(self, items: list[StoredItem]) -> None:
        if any(newest != items[-1:] for newest in self.inputs):
            self._raise_conflict()

    def _raise_conflict(self, is_compaction: bool = True) -> NoReturn:
        self.has_conflict |= is_compaction
        raise ConflictError(
            f"another writer changed {self.group!r} during the compaction, so the call is refused"
        )

    def _is_new(self, item: StoredItem) -> bool:
        return all(item.version > newest.version for newest in self.inputs[0])

    def _select_foreign(self, items: list[StoredItem]) -> list[StoredItem]:
        new_items = list(filter(self._is_new, items))
        return new_items and sorted(set(new_items).difference(self._select_appended(new_items)))

    def _select_appended(self, items: list[StoredItem]) -> list[StoredItem]:
        return _select_stored(items, self.list_own_entries())

    def _delete_items(self, caller: Caller, items: list[StoredItem]) -> Operation[None]:
        backoff = Backoff(self.group)
        while items:
            try:
                versions = {item.name: item.version for item in items[-MAX_COUNT // 2 :]}
                yield from self._wrap_commit(caller, items[-len(versions) :])(
                    self.group, {}, deletes=list(versions), if_object_versions=versions
                )
                items = items[: -len(versions)]
            except ConflictError:
                yield from backoff.wait()
                tail = yield from session_items.read_tail(self.group, None)
                items = sorted(set(items).intersection(tail.objects))

    def _wrap_commit(self, caller: Caller, deleted: list[StoredItem]) -> session_items.Commit:
        """Return a function that logs a commit before it sends it."""

        def commit(
            group: GroupBase, puts: dict[str, bytes], **arguments: Any
        ) -> Operation[CommitResult]:
            self.deleted_version = max([self.deleted_version, *(i.version for i in deleted)])
            previous_version = max([self.deleted_version, *(i.version for i in self.history[-1:])])
            self.entries.append(entry := _Entry(caller, deleted, puts, previous_version))
            try:
                result = yield from _group.commit(group, puts, **arguments)
            except TiermemError as error:
                if not isinstance(error, OutcomeUnknownError):
                    self.entries.remove(entry)
                raise
            entry.version = result.version
            return result

        return commit


def contains_items(items: list[Any], expected: list[Any]) -> bool:
    """Return whether `items` has each of `expected`, at least as often."""
    remaining = list(items)
    try:
        for item in expected:
            remaining.remove(item)
    except ValueError:
        return False
    return True


def _select_stored(items: list[StoredItem], entries: list[_Entry]) -> list[StoredItem]:
    """Return those `items` that one of `entries` has stored."""
    previous_versions = {
        put: entry.previous_version
        for entry in reversed(entries)
        if entry.version is None
        for put in entry.puts.items()
    }
    puts = {(entry.version, *put) for entry in entries for put in entry.puts.items()}
    return [
        item
        for item in items
        if item in puts or item.version > previous_versions.get((item.name, item.data), math.inf)
    ]
