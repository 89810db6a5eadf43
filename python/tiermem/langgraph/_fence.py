"""The fence of a thread: one object on whose version every commit is conditional.

It holds the incarnation of the thread, a random ID that lasts from its creation to its deletion. A
run has the whole state in memory, and may store it only in the incarnation from which it read it.

The first commit of each run, update, prune or copy rewrites the fence. A live writer then reads it
again and continues, whereas a delayed commit of a dead writer fails.
"""

from __future__ import annotations

from collections.abc import Iterable
from typing import NamedTuple

from .._errors import ConflictError
from .._types import Object, Put
from . import _layout as layout

_INCARNATION_KEY, _IMPORT_KEY, _COPY_KEY = "incarnation", "import", "copy"
_COPY_ID_KEY, _INCOMPLETE_KEY = "copy-id", "incomplete"
_DELETION_SOURCE = "deletion"


class Fence(NamedTuple):
    """The fence at `group_version`.

    Attributes:
        incarnation: `None` for an absent thread, and empty for one created in format 1 or 2.
        object_version: 0 if the thread has no fence yet.
        is_import: Only the migration has written to the thread.
        copy_source: The `compute_identity` of the thread whose copy this is. A commit of a writer
            clears it. Earlier releases stored "unchanged" or "continued", which name no source.
        copy_id: A random ID of the latest copy to this thread. A run that has read another one, or
            none, would hide the copied checkpoints.
        is_incomplete: The last commit of a large copy is missing.
    """

    incarnation: str | None
    object_version: int
    group_version: int
    is_import: bool = False
    copy_source: str = ""
    copy_id: str = ""
    is_incomplete: bool = False

    @classmethod
    def decode(cls, group_version: int, objects: Iterable[Object], *, has_records: bool) -> Fence:
        """A group with neither a fence nor records has no thread, whatever else it has."""
        for stored in objects:
            if stored.name == layout.FENCE:
                fields = layout.decode_marker(stored)
                origin = _IMPORT_KEY in fields, fields.get(_COPY_KEY, "")
                copy = fields.get(_COPY_ID_KEY, ""), _INCOMPLETE_KEY in fields
                return cls(fields[_INCARNATION_KEY], stored.version, group_version, *origin, *copy)
        return cls("" if has_records else None, 0, group_version)

    def create_successor(self, *, is_import: bool = False, copy_source: str = "") -> Fence:
        """Return the content for a rewrite, with a new incarnation if the thread is absent."""
        incarnation = layout.create_random_id() if self.incarnation is None else self.incarnation
        return self._replace(incarnation=incarnation, is_import=is_import, copy_source=copy_source)

    def create_deletion_fence(self) -> Fence:
        """Return the content that precedes the deletion of a busy thread.

        Its incarnation stops the runs. Any other writer rewrites it, to clear `copy_source`.
        """
        return self._replace(incarnation=None).create_successor(copy_source=_DELETION_SOURCE)

    def check_complete(self, thread_id: str) -> None:
        """Raise `ConflictError` if the thread has only a part of a copy."""
        if self.is_incomplete:
            raise ConflictError(
                f"a copy to thread {thread_id!r} is running or was interrupted; wait for it, "
                "repeat copy_thread, or delete the thread"
            )

    def compute_identity(self, thread_id: str) -> str:
        """Return a digest that is unique to this incarnation of the thread `thread_id`."""
        return layout.compute_digest(f"{self.incarnation}/{thread_id}")

    def encode(self) -> dict[str, Put]:
        fields = {_INCARNATION_KEY: self.incarnation or ""}
        if self.is_import:
            fields[_IMPORT_KEY] = "true"
        if self.copy_source:
            fields[_COPY_KEY] = self.copy_source
        if self.copy_id:
            fields[_COPY_ID_KEY] = self.copy_id
        if self.is_incomplete:
            fields[_INCOMPLETE_KEY] = "true"
        return {layout.FENCE: layout.encode_marker(fields, layout.FORMAT_VERSION)}
