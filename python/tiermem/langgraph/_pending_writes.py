"""The objects that hold pending writes.

The writes of one task are in objects with consecutive numbers, one for each run that has added
some. The deletion of the last run thus restores the earlier writes. In the order of those numbers,
the first regular write to an index wins, and the last special one.

In formats 1 and 2, an object has the writes of one call, and neither a number nor a run.
"""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from langgraph.checkpoint.base import writes_sort_key
from langgraph.checkpoint.serde.types import RESUME

from .._types import Object, Put
from . import _layout as layout
from ._layout import Channel, Write

_EARLY_KEY = "early"


class WriteBatch(NamedTuple):
    """The content of the object `name`.

    Attributes:
        may_precede_record: A direct call stored the batch, and its record may follow. A run
            restores its own batches instead; see `_early_writes`.
    """

    name: str
    run_digest: str
    writes: Sequence[Write]
    object_version: int = 0
    may_precede_record: bool = False

    def encode(self) -> Put:
        rows = [write.encode() for write in self.writes]
        metadata = {layout.RUN_KEY: self.run_digest} if self.run_digest else {}
        if self.may_precede_record:
            metadata[_EARLY_KEY] = "1"
        return Put(layout.encode_fields(rows, layout.FORMAT_VERSION), metadata=metadata)

    def get_record_name(self) -> str:
        return layout.parse_record_name(self.name)

    def has_unknown_run(self) -> bool:
        """Return whether an earlier format, a migration or a direct call has omitted the run ID."""
        return not self.run_digest and (self.may_precede_record or not self.get_next_name())

    def get_next_name(self) -> str | None:
        """Return the name of the next object of the task, or `None` in formats 1 and 2."""
        prefix, separator, number = self.name.rpartition("/")
        return f"{prefix}{separator}{int(number) + 1}" if "\0" in prefix else None


def format_task_prefix(record_name: str, task_id: str) -> str:
    return f"{layout.format_writes_prefix(record_name)}{layout.compute_digest(task_id)}/"


def decode_batches(objects: Iterable[Object]) -> list[WriteBatch]:
    """Return the batches in an order in which those of each task are oldest first."""

    def compute_sort_key(batch: WriteBatch) -> tuple[int, int, int, str]:
        if batch.get_next_name():
            return 1, 0, len(batch.name), batch.name
        # After an import the versions are equal. A repeated call has more writes or more answers.
        size = len(batch.writes) + sum(
            _measure_value(w.value) for w in batch.writes if w.channel == RESUME
        )
        return 0, batch.object_version, size, batch.name

    batches = [
        WriteBatch(
            stored.name,
            stored.metadata.get(layout.RUN_KEY, ""),
            list(map(Write.decode, layout.decode_fields(stored))),
            stored.version,
            _EARLY_KEY in stored.metadata,
        )
        for stored in objects
    ]
    return sorted(batches, key=compute_sort_key)


def _measure_value(value: Channel) -> int:
    """Return the byte count of an inline `value`, or else its item count."""
    return (
        len(value.inline[1]) if value.inline else sum(s.end - s.start for s in value.list_slices())
    )


def select_winners(writes: Iterable[Write]) -> dict[tuple[str, int], Write]:
    """Return the valid write for each task and index. `writes` are oldest first."""
    winners: dict[tuple[str, int], Write] = {}
    for write in writes:
        if write.write_index < 0 or write.get_key() not in winners:
            winners[write.get_key()] = write
    return winners


def group_by_record(batches: Iterable[WriteBatch]) -> dict[str, list[WriteBatch]]:
    batches_by_record: dict[str, list[WriteBatch]] = {}
    for batch in batches:
        batches_by_record.setdefault(batch.get_record_name(), []).append(batch)
    return batches_by_record


def decode_writes(objects: Iterable[Object]) -> dict[str, list[Write]]:
    """Return the valid writes by record name, in replay order."""
    return {
        name: sorted(
            select_winners(write for batch in batches for write in batch.writes).values(),
            key=lambda write: writes_sort_key(*write[:3]),
        )
        for name, batches in group_by_record(decode_batches(objects)).items()
    }


def resolve_unnumbered(batches: Sequence[WriteBatch]) -> list[WriteBatch]:
    """Make the `batches` of one record independent of their object versions, for a rewrite."""
    winners = select_winners(w for b in batches if not b.get_next_name() for w in b.writes)
    return [
        batch
        if batch.get_next_name()
        else batch._replace(writes=[winners[write.get_key()] for write in batch.writes])
        for batch in batches
    ]


def add_writes(
    task_prefix: str, stored: Sequence[WriteBatch], run_digest: str, writes: Iterable[Write]
) -> WriteBatch:
    """Return the new or replaced batch that adds `writes` to the `stored` batches of a task."""
    batch = stored[-1] if stored else WriteBatch(f"{task_prefix}0", run_digest, [])
    if batch.run_digest != run_digest:
        batch = WriteBatch(batch.get_next_name() or "", run_digest, [])
    return batch._replace(writes=list(select_winners([*batch.writes, *writes]).values()))
