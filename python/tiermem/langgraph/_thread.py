"""Reads and stores the checkpoints and the pending writes that one `RunnableConfig` addresses.

A run holds the whole state of its thread in memory, so its next commit could restore a thread that
was deleted meanwhile. Each commit of a run is therefore conditional on an object that the deletion
would have removed: its parent record, the cached record of the root graph, or `PRUNE_MARKER`.
"""

from __future__ import annotations

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from datetime import datetime, timezone
from typing import Any

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import (
    ChannelVersions,
    Checkpoint,
    CheckpointMetadata,
    CheckpointTuple,
)
from langgraph.checkpoint.serde.base import SerializerProtocol

from .. import _group
from .._adapter import Backoff, Namespace
from .._errors import ConflictError
from .._operation import Operation
from .._types import ObjectRead, RangeRead
from . import _layout as layout
from . import _order as order
from . import _tags as tags
from ._cache import Head, HeadCache
from ._encoding import CheckpointEncoder, WritesEncoder
from ._reads import Reader
from ._transcripts import TranscriptWriter

_RUNTIME_KEY = "__pregel_runtime"
"""LangGraph adds this key to the config of a run, with one object for the whole run."""


def _format_current_time() -> str:
    return datetime.now(timezone.utc).isoformat()


class ThreadAccess:
    """One call of the saver for the thread, checkpoint namespace and checkpoint of `config`."""

    def __init__(
        self,
        namespace: Namespace,
        serde: SerializerProtocol,
        cache: HeadCache,
        config: RunnableConfig,
    ) -> None:
        fields = config["configurable"]
        self.group = namespace.get_group(str(fields["thread_id"]))
        self.checkpoint_ns: str = fields.get("checkpoint_ns") or ""
        self.checkpoint_id: str | None = fields.get("checkpoint_id")
        self._serde, self._cache = serde, cache
        self._is_run = _RUNTIME_KEY in fields
        self._run_token = id(fields[_RUNTIME_KEY]) if self._is_run else None

    def get_cached_head(self) -> Head | None:
        return self._cache.get_head(self.group.name, self.checkpoint_ns)

    def _cache_head(self, head: Head) -> None:
        self._cache.set_head(self.group.name, head._replace(run_token=self._run_token))

    def read_checkpoint(self) -> Operation[CheckpointTuple | None]:
        cached = self.get_cached_head()
        if result := (yield from self._read_head(cached)):
            read_time = (cached and cached.read_time) or _format_current_time()
            self._cache_head(result[0]._replace(read_time=read_time))
            return result[1]
        if self._is_run:
            # The run starts without a state, so it may create the thread.
            name = layout.format_record_name(self.checkpoint_ns, self.checkpoint_id or "")
            self._cache_head(Head.create_empty(name, self.checkpoint_ns, 0))
        return None

    def _read_head(self, cached: Head | None) -> Operation[tuple[Head, CheckpointTuple] | None]:
        reader = Reader(self.group, self._serde, dict(cached.logs) if cached else {})
        result = yield from reader.read_checkpoint(self.checkpoint_ns, self.checkpoint_id)
        if result is None:
            return None
        record, checkpoint = result
        return Head(record, {key: reader.logs[key] for key in record.collect_log_ids()}), checkpoint

    def store_checkpoint(
        self, checkpoint: Checkpoint, metadata: CheckpointMetadata, new_versions: ChannelVersions
    ) -> Operation[None]:
        """Store `checkpoint` as a child of the addressed checkpoint."""
        parent_id, cached = self.checkpoint_id, self.get_cached_head()
        is_parent_cached = cached and layout.parse_checkpoint_id(cached.record.name) == parent_id
        parent = cached if is_parent_cached else None
        # `update_state` is no run. Unlike a copied checkpoint, its own is newer than its read.
        read_time = cached.read_time if cached and "source" in metadata else None
        is_update = (
            read_time is not None and read_time <= checkpoint["ts"] <= _format_current_time()
        )
        name = layout.format_record_name(self.checkpoint_ns, checkpoint["id"])
        values = checkpoint["channel_values"]
        transcripts = TranscriptWriter(
            self.group, self._serde, self.checkpoint_ns, name, values, new_versions
        )
        donors = self._cache.list_enclosing_heads(self.group.name, self.checkpoint_ns)
        backoff, has_conflicted = Backoff(self.group), False
        while True:
            # After a conflict, a prune has rewritten the parent or a fork has extended its logs.
            if parent_id and (has_conflicted or not parent):
                loaded = yield from self._read_head(None)
                parent = loaded[0] if loaded else None
            guard: dict[str, int] = {}
            is_parent_lost = bool(parent_id) and not parent and (self._is_run or is_update)
            if is_parent_lost and self._is_run and cached and cached.run_token == self._run_token:
                # A wrapper of the saver may skip checkpoints, or read them from another saver.
                guard, cached = {cached.record.name: cached.record.object_version}, None
            elif is_parent_lost:
                guard = yield from self._read_guard(accepts_records=False)
            elif self.checkpoint_ns and not parent_id:
                guard = yield from self._select_guard(has_conflicted)
            changes = yield from transcripts.plan_changes(
                parent.record if parent else None,
                is_parent_pruned=is_parent_lost,
                has_conflicted=has_conflicted,
            )
            if changes is None:
                return
            encoder = CheckpointEncoder(
                self._serde, self.checkpoint_ns, checkpoint, parent, donors, changes.positions
            )
            record = encoder.encode_record(parent_id, metadata, new_versions)
            puts = encoder.puts | changes.puts
            if not parent or parent.record.run_digest != record.run_digest:
                puts |= tags.encode_tags(tags.format_run_tags([record.run_digest]))
            if not self.checkpoint_ns and not (parent and parent.record.is_tagged):
                puts |= yield from tags.plan_thread_marker(self.group)
            if self._is_run or is_update:
                puts |= order.encode_pointer(record)
                if parent_id and checkpoint["id"] < parent_id:
                    puts[layout.SKEW_MARKER] = layout.encode_marker({})
            with suppress(ConflictError):
                conditions = guard | encoder.conditions | changes.conditions
                result = yield from _group.commit(self.group, puts, if_object_versions=conditions)
                head = Head(replace(record, object_version=result.version), encoder.logs)
                self._cache_head(head)
                return
            donors, has_conflicted = [], True
            yield from backoff.wait()

    def store_writes(
        self, writes: Sequence[tuple[str, Any]], task_id: str, task_path: str
    ) -> Operation[None]:
        if self.checkpoint_id is None:
            raise KeyError("checkpoint_id")
        record_name = layout.format_record_name(self.checkpoint_ns, self.checkpoint_id)
        donors = self._cache.list_enclosing_heads(self.group.name, self.checkpoint_ns)
        donors[:0] = filter(None, [self.get_cached_head()])
        backoff, has_conflicted = Backoff(self.group), False
        while writes:
            encoder = WritesEncoder(self._serde, donors)
            encoder.encode_writes(record_name, writes, task_id, task_path)
            conditions = (yield from self._select_guard(has_conflicted)) | encoder.conditions
            with suppress(ConflictError):
                yield from _group.commit(self.group, encoder.puts, if_object_versions=conditions)
                return
            donors, has_conflicted = [], True
            yield from backoff.wait()

    def _select_guard(self, has_conflicted: bool) -> Operation[dict[str, int]]:
        """Return the condition for a commit of a run that has no parent record to depend on."""
        root = self._cache.get_head(self.group.name, "")
        if not self._is_run or root is None or not root.record.object_version:
            return {}
        if has_conflicted:
            return (yield from self._read_guard(accepts_records=True))
        return {root.record.name: root.record.object_version}

    def _read_guard(self, *, accepts_records: bool) -> Operation[dict[str, int]]:
        """Return a condition on `PRUNE_MARKER`, or with `accepts_records` on any root record.

        Raises:
            ConflictError: No such object exists, so the thread was deleted.
        """
        records = RangeRead(layout.format_prefix(layout.RECORDS, ""), limit=1, metadata_only=True)
        snapshot = yield from _group.read(
            self.group,
            [ObjectRead(layout.PRUNE_MARKER, metadata_only=True)],
            ranges=[records],
            touch=False,
        )
        for stored in [*snapshot.objects.values(), *snapshot.ranges[0].objects * accepts_records]:
            return {stored.name: stored.version}
        raise ConflictError(
            f"thread {self.group.name!r} was deleted during this run, so its state is not stored"
        )
