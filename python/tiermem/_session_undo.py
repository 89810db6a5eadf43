"""The writes to one session while a compaction replaces its items, and their undo log.

An item is identified by its name and object version. It is foreign if it is newer than the input of
the compaction, and the compaction has not appended it. No operation here deletes a foreign item.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, NoReturn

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
    """The origin of a write. `is_compaction` can be revised when the rollback starts."""

    is_compaction: bool
    is_rollback: bool = False


@dataclass(eq=False)
class _Entry:
    """A commit. Its `version` is `None` while the outcome is unknown."""

    caller: Caller
    deleted: list[StoredItem]
    puts: dict[str, bytes]
    version: int | None = None


@dataclass
class UndoLog:
    """The commits of this process to `group` during one compaction.

    Attributes:
        inputs: The newest item, if any, of each read that may have become the input of the model.
        read_version: The greatest group version that the compaction has read.
        history: The items at the start of the replacement, if this is the compacted session.
        deletion_methods: The deleting methods that the compaction has called.
        skipped_values: The foreign items that the compaction has read, and its last clear has kept.
    """

    group: GroupBase
    inputs: list[list[StoredItem]] = field(default_factory=list)
    read_version: int = 0
    history: list[StoredItem] = field(default_factory=list)
    entries: list[_Entry] = field(default_factory=list)
    deletion_methods: set[str] = field(default_factory=set)
    skipped_values: list[bytes] = field(default_factory=list)
    has_conflict: bool = False

    def read_history(self) -> Operation[None]:
        """Raise `ConflictError` if the items differ from the input."""
        self.history = (yield from session_items.read_tail(self.group, None)).objects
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
            return self._wrap_commit(caller, tail.objects)

        return session_items.pop_item(self.group, validate, prepare_commit)

    def clear_items(self, caller: Caller) -> Operation[None]:
        """Delete all items. If the history is already deleted, skip the foreign ones."""
        keeps_group, backoff = (yield from has_overrides(self.group)), Backoff(self.group)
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
        self.skipped_values = [i.data for i in foreign_items if i.version <= self.read_version]
        yield from self._delete_items(self._select_appended(tail.objects))

    def count_foreign_items(self) -> Operation[int | None]:
        """Return `None` if another writer has removed items of the history."""
        items = (yield from session_items.read_tail(self.group, None)).objects
        removed_items = set(self.history).difference(items, self._list_deleted(items))
        return None if removed_items else len(self._select_foreign(items))

    def undo_writes(self, is_class_restored: bool) -> Operation[None]:
        """Append the items that the compaction has deleted, then delete those that it has appended.

        Args:
            is_class_restored: The session class has appended the history. Those items stay if they
                differ from the deleted ones, which the class may be unable to read after its clear,
                or if they cannot be told from the items of another writer.
        """
        if any(entry.version is None for entry in self.entries):
            yield from session_items.increase_version(self.group)
        items = (yield from session_items.read_tail(self.group, None)).objects
        appended_items = self._select_appended(items)
        values = [item.data for item in self._list_deleted(items)]
        if is_class_restored:
            entries = [entry for entry in self.entries if entry.caller.is_rollback and entry.puts]
            own_entries = [entry for entry in entries if entry.caller.is_compaction]
            new_values = {item.data for item in _select_stored(items, own_entries)}
            if new_values.difference(values) or (entries and not own_entries):
                return
        if values != [item.data for item in appended_items]:
            yield from self.append_values(Caller(False, is_rollback=True), values)
            yield from self._delete_items(appended_items)

    def _list_deleted(self, items: list[StoredItem]) -> list[StoredItem]:
        """Return the input that the compaction has deleted, given the current `items`."""
        entries = [entry for entry in self.entries if entry.deleted]
        if not entries and not self.has_conflict and set(self.history).isdisjoint(items):
            # The class may have deleted the group without a `TiermemSession`.
            return self.history
        deleted = {i for entry in entries if entry.caller.is_compaction for i in entry.deleted}
        deleted = deleted.difference(items, self._select_appended(list(deleted)))
        return sorted(item for item in deleted if not self._is_new(item))

    def _check_deletion(self, caller: Caller, tail: Tail) -> list[StoredItem]:
        """Return the foreign items of `tail`. The compaction's first write requires its input."""
        self.inputs = self.inputs or [tail.objects[-1:]]
        is_first_write = not any(entry.caller.is_compaction for entry in self.entries)
        if caller.is_compaction and is_first_write and (tail.objects or self.entries):
            self._check_inputs(tail.objects)
        return self._select_foreign(tail.objects)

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
        return _select_stored(items, [e for e in self.entries if e.caller.is_compaction])

    def _delete_items(self, items: list[StoredItem]) -> Operation[None]:
        backoff = Backoff(self.group)
        while items:
            try:
                versions = {item.name: item.version for item in items[-MAX_COUNT // 2 :]}
                yield from _group.commit(
                    self.group, deletes=list(versions), if_object_versions=versions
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
            self.entries.append(entry := _Entry(caller, deleted, puts))
            try:
                result = yield from _group.commit(group, puts, **arguments)
            except TiermemError as error:
                if not isinstance(error, OutcomeUnknownError):
                    self.entries.remove(entry)
                raise
            entry.version = result.version
            return result

        return commit


def _select_stored(items: list[StoredItem], entries: list[_Entry]) -> list[StoredItem]:
    """Return those `items` that one of `entries` has stored."""
    puts = {(entry.version, *put) for entry in entries for put in entry.puts.items()}
    return [item for item in items if item in puts or (None, item.name, item.data) in puts]
