"""Lists checkpoints lazily: thread by thread, and newest first within a thread."""

from __future__ import annotations

from collections import deque
from contextlib import suppress
from typing import Any

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import CheckpointTuple, get_checkpoint_id
from langgraph.checkpoint.serde.base import SerializerProtocol

from .. import _group
from .._adapter import Namespace
from .._operation import Operation
from .._own_objects import ForeignObjectError
from .._types import ObjectRead, RangeRead
from . import _layout as layout
from ._layout import Rank, Record
from ._lineage import Lineage
from ._order import ThreadState, has_legacy_order
from ._reads import Reader, RecordChangedError, read_sorted_records
from ._values import deserialize_value

_PAGE_LENGTH = 100


class Listing:
    """The position of one call of `list` or `alist`."""

    def __init__(
        self,
        namespace: Namespace,
        serde: SerializerProtocol,
        config: RunnableConfig | None,
        metadata_filter: dict[str, Any] | None,
        before: RunnableConfig | None,
        limit: int | None,
        lineage: Lineage | None,
    ) -> None:
        fields = (config or {}).get("configurable", {})
        self._namespace, self._serde, self._lineage = namespace, serde, lineage
        self._checkpoint_ns: str | None = fields.get("checkpoint_ns")
        self._checkpoint_id: str | None = fields.get("checkpoint_id")
        self._before_id = get_checkpoint_id(before) if before else None
        self._before_ns: str = (before or {}).get("configurable", {}).get("checkpoint_ns") or ""
        self._before_rank: Rank | None = None
        self._filter = metadata_filter or {}
        self._remaining_count = limit
        self._thread_ids = deque([str(fields["thread_id"])]) if "thread_id" in fields else None
        # A listing of all threads is a scan, which must not keep them on the faster tiers.
        self._is_scan = self._thread_ids is None
        self._touch = not self._is_scan
        self._needs_latest = "thread_id" in fields and not (self._checkpoint_id or self._before_id)
        self._reader: Reader | None = None
        self._cursor: str | None = None
        self._group_version = 0
        self._records: deque[Record] = deque()

    def read_next(self) -> Operation[CheckpointTuple | None]:
        """Return the next checkpoint, or `None` at the end."""
        if self._thread_ids is None:
            self._thread_ids = deque((yield from self._namespace.list_groups()))
        while self._remaining_count is None or self._remaining_count > 0:
            if self._reader and self._records:
                if checkpoint := (yield from self._load(self._reader, self._records.popleft())):
                    if self._remaining_count is not None:
                        self._remaining_count -= 1
                    return checkpoint
            elif self._reader and self._cursor:
                yield from self._read_page(self._reader)
            elif self._thread_ids:
                group = self._namespace.get_group(self._thread_ids.popleft())
                self._reader = Reader(group, self._serde, touch=self._touch, lineage=self._lineage)
                try:
                    yield from self._read_page(self._reader)
                except ForeignObjectError:
                    if not self._is_scan:
                        raise
            else:
                break
        return None

    def _read_page(self, reader: Reader) -> Operation[None]:
        if self._checkpoint_ns is None:
            return (yield from self._read_all_records(reader, layout.RECORDS))
        prefix = layout.format_prefix(layout.RECORDS, self._checkpoint_ns)
        start = prefix + (self._checkpoint_id or "")
        end_id = f"{self._checkpoint_id}\0" if self._checkpoint_id else self._before_id
        end = prefix + end_id if end_id else ""
        selection = RangeRead(
            prefix, start, end, reverse=True, limit=_PAGE_LENGTH, cursor=self._cursor
        )
        objects, greatest = ThreadState.select_objects(self._checkpoint_ns)
        # A replay lists the checkpoints of a subgraph before one of the root graph.
        before_name = layout.format_record_name(self._before_ns, self._before_id or "")
        objects += [ObjectRead(n, metadata_only=True) for n in (before_name, layout.SKEW_MARKER)]
        hidden = RangeRead(layout.HIDDEN + prefix, limit=1, metadata_only=True)
        snapshot = yield from _group.read(
            reader.group, objects, ranges=[selection, hidden, *greatest], touch=self._touch
        )
        page, hidden_page, *_, greatest_page = snapshot.ranges
        state = ThreadState.decode(self._checkpoint_ns, snapshot)
        if self._needs_latest:
            state.fence.check_complete(reader.group.name)
        before = snapshot.objects.get(before_name)
        self._before_rank = Rank.decode(before) if before else None
        records = list(map(Record.decode, page.objects))
        needs_all_records = (
            hidden_page.objects
            or layout.SKEW_MARKER in snapshot.objects
            or state.pointer.rank.epoch
            or (self._needs_latest and records and has_legacy_order(records[0], snapshot))
            or (self._before_rank and self._before_rank.epoch)
            or any(Rank.decode(s).checkpoint_id != state.latest_id for s in greatest_page.objects)
        )
        if needs_all_records and not self._cursor:
            return (yield from self._read_all_records(reader, prefix))
        # An import may have replaced the logs since the previous page.
        if self._cursor and snapshot.version != self._group_version:
            reader.logs = {}
        self._group_version = snapshot.version
        self._cursor = page.next_cursor
        self._records.extend(filter(self._is_selected, self._select_earlier(records)))

    def _read_all_records(self, reader: Reader, prefix: str) -> Operation[None]:
        """Read the records with `prefix` at once, because their names do not give their order."""
        records = yield from read_sorted_records(
            reader.group, prefix, touch=self._touch, needs_latest=self._needs_latest
        )
        self._records.extend(filter(self._is_selected, self._select_earlier(records[::-1])))

    def _select_earlier(self, records: list[Record]) -> list[Record]:
        """Apply the argument `before` to `records`, which are newest first."""
        if not self._before_id:
            return records
        ids = [layout.parse_checkpoint_id(record.name) for record in records]
        if self._before_id in ids:
            return records[ids.index(self._before_id) + 1 :]
        if self._before_rank:
            return [record for record in records if record.get_rank() < self._before_rank]
        return [record for record, key in zip(records, ids, strict=True) if key < self._before_id]

    def _is_selected(self, record: Record) -> bool:
        if self._checkpoint_id and layout.parse_checkpoint_id(record.name) != self._checkpoint_id:
            return False
        metadata = deserialize_value(self._serde, record.metadata) if self._filter else {}
        return all(metadata.get(key) == value for key, value in self._filter.items())

    def _load(self, reader: Reader, record: Record) -> Operation[CheckpointTuple | None]:
        # The reader keeps only what `record` shares with the previous checkpoint.
        used = {
            channel.value_name for channel in record.channels.values()
        } | record.collect_log_ids()
        reader.logs = {log_id: log for log_id, log in reader.logs.items() if log_id in used}
        reader.values = {name: value for name, value in reader.values.items() if name in used}
        with suppress(RecordChangedError):
            return (yield from reader.load_checkpoint(record, may_have_writes=True))
        checkpoint_id = layout.parse_checkpoint_id(record.name)
        _, result = yield from reader.read_checkpoint(record.checkpoint_ns, checkpoint_id)
        return result[1] if result else None
