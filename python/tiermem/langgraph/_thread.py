"""Reads and stores the checkpoints and the pending writes that one `RunnableConfig` addresses."""

from __future__ import annotations

from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import Any

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import (
    ChannelVersions,
    Checkpoint,
    CheckpointMetadata,
    CheckpointTuple,
    DeltaChannelHistory,
    get_checkpoint_metadata,
)
from langgraph.checkpoint.serde.base import SerializerProtocol
from langgraph.checkpoint.serde.types import RESUME, _DeltaSnapshot, _Transcript, _TranscriptRef

from .. import _group
from .._adapter import Backoff, Namespace, read_ranges, select_prefix
from .._errors import ConflictError, InvalidArgumentError
from .._operation import MethodCall, Operation
from .._types import NameRange, Object, ObjectRead, Put
from . import _layout as layout
from . import _order as order
from . import _pending_writes as pending_writes
from . import _tags as tags
from ._cache import Head, HeadCache
from ._early_writes import plan_restoration
from ._encoding import CheckpointEncoder, WritesEncoder
from ._fence import Fence
from ._fingerprints import decode_items
from ._layout import Rank, Record, Write
from ._lineage import Value, encode_ancestor
from ._lists import Source
from ._log import Log
from ._order import Pointer, ThreadState
from ._reads import Reader
from ._transcripts import TranscriptWriter, read_transcript
from ._writers import Origin, WriterRegistry, stores_only_on_exit

_FIRST_COMMIT_WAIT_SECONDS = 5.0


class ThreadAccess:
    """One call of the saver for the thread, checkpoint namespace and checkpoint of `config`."""

    def __init__(
        self,
        namespace: Namespace,
        serde: SerializerProtocol,
        cache: HeadCache,
        writers: WriterRegistry,
        config: RunnableConfig,
    ) -> None:
        fields = config["configurable"]
        self.group = namespace.get_group(str(fields["thread_id"]))
        self.checkpoint_ns: str = fields.get("checkpoint_ns") or ""
        self.checkpoint_id: str | None = fields.get("checkpoint_id")
        self._serde, self._cache, self._writers, self._config = serde, cache, writers, config
        self._address = self.group._address, self.checkpoint_ns
        self._context = writers.get_context(config, self._address)
        self.lineage = self._context.lineage

    def get_cached_head(self) -> Head | None:
        return self._cache.get_head(*self._address)

    def read_checkpoint(self) -> Operation[CheckpointTuple | None]:
        reader = Reader(
            self.group, self._serde, cached=self.get_cached_head(), lineage=self.lineage
        )
        backoff, failed_version = Backoff(self.group), None
        while True:
            state, result = yield from reader.read_checkpoint(
                self.checkpoint_ns, self.checkpoint_id
            )
            if not self._context.writer.can_adopt(state.fence) and (
                context := self._writers.renew_context(self._config, self._address)
            ):
                self._context, self.lineage = context, context.lineage
                return (yield from self.read_checkpoint())
            lineage, version = self.lineage, state.fence.group_version
            if (
                lineage
                and state.fence.incarnation is None
                and not (self.checkpoint_id or self._context.writer.fence)
                and stores_only_on_exit(self._config)
            ):
                # Without a fence, the run could not tell that its thread has been deleted.
                fence = state.fence.create_successor()
                puts = fence.encode() | (yield from tags.plan_thread_tags(self.group, version))
                try:
                    commit = yield from _group.commit(self.group, puts, if_version=version)
                except ConflictError:
                    yield from backoff.wait()
                    continue
                state = state._replace(
                    fence=fence._replace(
                        object_version=commit.version, group_version=commit.version
                    )
                )
            if not (result and lineage) or self._context.pointer or version == failed_version:
                break
            with suppress(ConflictError, InvalidArgumentError):
                lineage.prefetched = yield from self._read_dependencies(result[0].record)
                break
            failed_version = version
            yield from backoff.wait()
        self._context.update_state(state)
        if result is None:
            return None
        head, checkpoint = result
        self._cache.set_head(self.group._address, head)
        if not self.lineage:
            self._writers.add_read(self._address, head.record, state)
        return checkpoint

    def _read_dependencies(self, record: Record) -> Operation[dict[tuple[object, ...], Any]]:
        """Read what a run will need to start from `record`, so that no prune can come between."""
        results: dict[tuple[object, ...], Any] = {}
        checkpoint_id = layout.parse_checkpoint_id(record.name)
        channels = list(filter(record.needs_history, record.delta_steps))
        for name, history in (
            yield from self._read_history(checkpoint_id, channels, record)
        ).items():
            results[checkpoint_id, name] = history
        for position in filter(None, (channel.transcript for channel in record.channels.values())):
            results[position[:2]] = yield from self.read_transcript(_TranscriptRef(*position[:2]))
        return results

    def read_transcript(self, ref: _TranscriptRef) -> Operation[_Transcript]:
        return self._take_prefetched(ref.transcript_id, ref.head) or (
            yield from read_transcript(
                self.group, self._serde, self.checkpoint_ns, ref, self.lineage
            )
        )

    def read_histories(
        self, channels: Sequence[str]
    ) -> Operation[Mapping[str, DeltaChannelHistory]]:
        histories = {name: self._take_prefetched(self.checkpoint_id, name) for name in channels}
        missing = [name for name, history in histories.items() if history is None]
        cached = self.get_cached_head()
        histories |= yield from self._read_history(
            self.checkpoint_id, missing, cached.record if cached else None
        )
        return histories

    def _take_prefetched(self, *arguments: object) -> Any:
        return self.lineage.prefetched.pop(arguments, None) if self.lineage else None

    def _read_history(
        self, checkpoint_id: str | None, channels: Sequence[str], cached: Record | None
    ) -> Operation[Mapping[str, DeltaChannelHistory]]:
        if not channels:
            return {}
        step_count = None
        if cached and checkpoint_id in (None, layout.parse_checkpoint_id(cached.name)):
            step_count = max(cached.delta_steps.values(), default=None)
        reader = Reader(self.group, self._serde, lineage=self.lineage)
        return (
            yield from reader.read_history(self.checkpoint_ns, checkpoint_id, channels, step_count)
        )

    def _read_state(
        self, names: Iterable[str] = (), must_exist: bool = False
    ) -> Operation[Mapping[str, Object]]:
        """Update the context, and return the descriptions of the objects `names`."""
        writer = self._context.writer
        incarnation = writer.get_required_incarnation()
        objects, greatest = ThreadState.select_objects(self.checkpoint_ns)
        objects += [ObjectRead(name, metadata_only=True) for name in names]
        snapshot = yield from _group.read(self.group, objects, ranges=greatest, touch=False)
        state = ThreadState.decode(self.checkpoint_ns, snapshot)
        if incarnation not in (None, state.fence.incarnation) or (
            must_exist and state.fence.incarnation is None
        ):
            raise ConflictError(
                f"thread {self.group.name!r} was deleted during this run, "
                "so its state is not stored"
            )
        state.fence.check_complete(self.group.name)
        if writer.has_missed_copy(state.fence):
            raise self._create_copy_conflict()
        writer.has_reread_fence = True
        writer.update_fence(state.fence)
        self._context.update_state(state)
        return snapshot.objects

    def _create_copy_conflict(self) -> ConflictError:
        return ConflictError(
            f"another thread was copied to thread {self.group.name!r} during this run, "
            "so its state is not stored"
        )

    def _commit(
        self,
        fence: Fence,
        run_digest: str,
        puts: dict[str, Put],
        conditions: dict[str, int],
        delete_ranges: Sequence[NameRange] = (),
    ) -> Operation[int | None]:
        """Commit under `fence`, and return the new group version, or `None` after a conflict."""
        writer, arguments = self._context.writer, (run_digest, puts, conditions, delete_ranges)
        if writer.origin is Origin.GRAPH and not writer.has_committed:
            is_first, attempt_end = writer.claim_first_attempt()
            if is_first:
                try:
                    return (yield from self._send_commit(fence, *arguments))
                finally:
                    attempt_end.set()
            # The first commit rewrites the fence, so a concurrent one would only conflict.
            if not attempt_end.is_set():
                yield MethodCall(attempt_end.wait, _FIRST_COMMIT_WAIT_SECONDS)
            if writer.has_committed:
                fence = writer.fence or fence
        return (yield from self._send_commit(fence, *arguments))

    def _send_commit(
        self,
        fence: Fence,
        run_digest: str,
        puts: dict[str, Put],
        conditions: dict[str, int],
        delete_ranges: Sequence[NameRange],
    ) -> Operation[int | None]:
        writer = self._context.writer
        is_import = writer.origin is Origin.MIGRATION
        if is_import and not fence.is_import:
            raise ConflictError("it was changed or deleted in tiermem during the copy")
        successor = fence.create_successor(is_import=is_import)
        is_first_commit = writer.origin is Origin.GRAPH and not writer.has_committed
        if is_first_commit or successor != fence or not fence.object_version:
            puts = puts | successor.encode()
        if not fence.object_version:
            puts |= yield from tags.plan_thread_tags(self.group, fence.group_version)
        for name, put in tags.encode_tags(tags.format_run_tags([run_digest])).items():
            puts = puts | {name: replace(put, if_absent=True)}
        with suppress(ConflictError):
            result = yield from _group.commit(
                self.group,
                puts,
                delete_ranges=delete_ranges,
                if_object_versions=conditions | {layout.FENCE: fence.object_version},
                if_version=None if fence.object_version else fence.group_version,
            )
            if layout.FENCE in puts:
                writer.has_committed = True
                writer.update_fence(
                    successor._replace(object_version=result.version, group_version=result.version)
                )
            return result.version
        return None

    def store_objects(self, puts: dict[str, Put]) -> Operation[None]:
        backoff = Backoff(self.group)
        while True:
            if (fence := self._context.writer.fence) and (
                yield from self._commit(fence, "", puts, {})
            ):
                return
            yield from backoff.wait()
            yield from self._read_state()

    def store_checkpoint(
        self, checkpoint: Checkpoint, metadata: CheckpointMetadata, new_versions: ChannelVersions
    ) -> Operation[None]:
        """Store `checkpoint` as a child of the addressed checkpoint."""
        if not self.lineage:
            arguments = self._config, self._address, checkpoint, metadata
            self._context = self._writers.find_update_of_checkpoint(*arguments) or self._context
        context, parent_id, parent = self._context, self.checkpoint_id, self.get_cached_head()
        name = layout.format_record_name(self.checkpoint_ns, checkpoint["id"])
        parent_name = (
            layout.format_record_name(self.checkpoint_ns, parent_id) if parent_id else None
        )
        if parent and parent.record.name != parent_name:
            parent = None
        values = checkpoint["channel_values"]
        transcripts = TranscriptWriter(
            self.group, self._serde, self.checkpoint_ns, name, values, new_versions, self.lineage
        )
        donors = self._cache.list_enclosing_heads(*self._address)
        backoff, conflict_count, is_stale = Backoff(self.group), 0, False
        while True:
            # After a conflict, a prune has rewritten the parent or a fork has extended its logs.
            if parent_id and (is_stale or not parent):
                reader = Reader(self.group, self._serde)
                _, loaded = yield from reader.read_checkpoint(self.checkpoint_ns, parent_id)
                parent = loaded[0] if loaded else None
            lost_name = None if parent else parent_name
            stored: Mapping[str, Object] = {}
            is_first_read = False
            if is_stale or lost_name or not context.pointer:
                # A wrapper of the saver may have given the graph its parent from a cache.
                is_graph = context.writer.origin is Origin.GRAPH
                is_first_read = is_graph and not context.writer.fence
                must_exist = bool(lost_name and is_first_read)
                stored = yield from self._read_state(filter(None, [lost_name]), must_exist)
            fence, pointer = context.writer.fence, context.pointer
            assert fence
            assert pointer
            # An update without a parent has read an empty thread, which leaves no context.
            if is_first_read and not parent_id and fence.copy_source and pointer.rank.checkpoint_id:
                raise self._create_copy_conflict()
            changes = yield from transcripts.plan_changes(
                parent.record if parent else None,
                is_parent_pruned=bool(lost_name) and context.writer.origin is Origin.GRAPH,
                has_conflicted=is_stale,
            )
            if changes is None:
                return
            encoder = CheckpointEncoder(
                self._serde, self.checkpoint_ns, checkpoint, parent, donors, changes.positions
            )
            record = encoder.encode_record(parent_id, metadata, new_versions)
            record = replace(record, epoch=(yield from self._select_epoch(record, pointer)))
            puts, conditions = order.plan_pointer_move(pointer, record)
            orphans = []
            if lost_name and context.writer.origin is Origin.GRAPH:
                hidden = stored.get(lost_name)
                conditions[lost_name] = hidden.version if hidden else 0
                record = self._replace_lost_parent(record, lost_name, bool(hidden), puts)
                orphans = [] if hidden else [NameRange(layout.format_writes_prefix(lost_name))]
            elif lost_name and context.writer.origin is Origin.MIGRATION:
                # The source lacks the parent too, so its delta histories start here.
                record = replace(record, delta_steps={})
            puts |= encoder.puts | changes.puts | {name: record.encode()}
            conditions |= encoder.conditions | changes.conditions
            if self.lineage and context.writer.has_reread_fence:
                restored, restored_versions = yield from plan_restoration(
                    self.group, name, record.run_digest, self.lineage.list_early_writes(name)
                )
                puts |= restored
                conditions |= restored_versions
            version = yield from self._commit(fence, record.run_digest, puts, conditions, orphans)
            if version:
                break
            yield from backoff.wait()
            conflict_count += 1
            if conflict_count == 1 and context.writer.fence == fence:
                yield from self._read_state()
            # Most conflicts come from the fence or the pointer, and leave the cached data valid.
            if conflict_count > 1 or (
                not self._has_new_fence(fence) and context.pointer == pointer
            ):
                donors, is_stale = [], True
        if record.get_rank() > pointer.rank:
            context.pointer = Pointer(record.get_rank(), version)
        logs = {key: replace(log, last_object=(version, name)) for key, log in encoder.logs.items()}
        head = Head(replace(record, object_version=version), logs, is_written=True)
        self._cache.set_head(self.group._address, head)
        self._writers.remove_read(self._address, checkpoint["id"])
        if self.lineage:
            self.lineage.add_stored_name(name)
            transcripts.update_lineage()
            has_snapshot = any(isinstance(value, _DeltaSnapshot) for value in values.values())
            is_needed = has_snapshot or record.delta_steps or self.lineage.replayed_channels
            child = record if is_needed else None
            self.lineage.replace_parent(parent_name, child, encoder.logs, encoder.values)

    def _has_new_fence(self, fence: Fence) -> bool:
        """Return whether a change of the fence explains the conflict of a commit under `fence`."""
        current = self._context.writer.fence or fence
        if current.object_version:
            return current.object_version != fence.object_version
        return current != fence

    def _select_epoch(self, record: Record, pointer: Pointer) -> Operation[int]:
        writer = self._context.writer
        if writer.origin is Origin.GRAPH:
            checkpoint_id = layout.parse_checkpoint_id(record.name)
            return writer.raise_epoch(pointer.rank.create_successor(checkpoint_id).epoch)
        if pointer.rank.epoch:
            # A checkpoint that is stored again keeps its rank.
            objects = yield from self._read_state([record.name])
            if record.name in objects:
                return Rank.decode(objects[record.name]).epoch
        return pointer.rank.epoch

    def _replace_lost_parent(
        self, record: Record, parent_name: str, is_hidden: bool, puts: dict[str, Put]
    ) -> Record:
        """Return `record` with a parent that has its delta history, and add that to `puts`."""
        channels = record.delta_steps.keys() | (
            self.lineage.replayed_channels if self.lineage else set()
        )
        required = {name for name in channels if record.needs_history(name)}
        # A hidden parent has the history for a copy of its child, but maybe not that of a run.
        if not channels or (not self.lineage if is_hidden else not required):
            return record
        histories = self.lineage.get_histories(parent_name, required) if self.lineage else {}
        if missing := required - histories.keys():
            raise ConflictError(
                f"thread {self.group.name!r} lacks checkpoint {record.parent_id!r}, on which the "
                f"delta channels {sorted(missing)} depend, so the new checkpoint is not stored"
            )
        ancestor_id = f"{record.parent_id}+{layout.create_random_id()}"
        puts |= encode_ancestor(self.checkpoint_ns, ancestor_id, histories)
        delta_steps = dict.fromkeys(required, 1) | record.delta_steps
        return replace(record, parent_id=ancestor_id, delta_steps=delta_steps)

    def store_writes(
        self, task_id: str, writes: Sequence[tuple[str, int, str, Any]]
    ) -> Operation[None]:
        """Store the task path, the index, the channel and the value of each of `writes`."""
        if self.checkpoint_id is None:
            raise KeyError("checkpoint_id")
        if not self.lineage:
            self._context = self._writers.find_update(self._config, self._address) or self._context
        writer = self._context.writer
        record_name = layout.format_record_name(self.checkpoint_ns, self.checkpoint_id)
        prefix = pending_writes.format_task_prefix(record_name, task_id)
        run_digest = layout.compute_run_digest(get_checkpoint_metadata(self._config, {}))
        donors = self._cache.list_enclosing_heads(*self._address)
        donors[:0] = filter(None, [self.get_cached_head()])
        if writes and not writer.fence:
            yield from self._read_state()
        stored: list[pending_writes.WriteBatch] = []
        backoff = Backoff(self.group)
        while writes and (fence := writer.fence):
            encoder = WritesEncoder(self._serde, donors)
            rows = []
            for task_path, index, channel, value in writes:
                if channel == RESUME and run_digest:
                    # Each run repeats all earlier answers of the task in its own batch.
                    answers = yield from self._read_answers(stored, encoder.conditions)
                    encoded = encoder.encode_growing_list(value, answers)
                else:
                    encoded = encoder.encode_value(value)
                rows.append(Write(task_path, task_id, index, channel, encoded))
            encoder.finish_shared_log()
            if self.lineage:
                self.lineage.add_writes(record_name, rows, encoder.logs)
            batch = pending_writes.add_writes(prefix, stored, run_digest, rows)
            has_record = self.lineage and record_name in self.lineage.stored_names
            batch = batch._replace(may_precede_record=not (self.lineage or self._context.read_time))
            puts = encoder.puts | {batch.name: batch.encode()}
            conditions = encoder.conditions | {batch.name: batch.object_version}
            if (yield from self._commit(fence, run_digest, puts, conditions)):
                if self.lineage and not has_record:
                    entries = self.lineage.add_early_writes(record_name, rows, encoder.logs)
                    # A prune and the commit of the record may both have preceded the response.
                    if writer.has_reread_fence and self._has_new_fence(fence):
                        yield from self._restore_writes(record_name, run_digest, entries)
                return
            yield from backoff.wait()
            if self._has_new_fence(fence) and not stored:
                continue
            yield from self._read_state()
            _, (objects,) = yield from read_ranges(self.group, [select_prefix(prefix)])
            previous, stored = stored, pending_writes.decode_batches(objects)
            if stored == previous and not self._has_new_fence(fence):
                donors = []
            indexes = {write.write_index for batch in stored for write in batch.writes}
            writes = [write for write in writes if write[1] < 0 or write[1] not in indexes]

    def _restore_writes(
        self, record_name: str, run_digest: str, writes: Sequence[tuple[Write, Value]]
    ) -> Operation[None]:
        backoff = Backoff(self.group)
        while fence := self._context.writer.fence:
            puts, conditions = yield from plan_restoration(
                self.group, record_name, run_digest, writes
            )
            if not puts or (yield from self._commit(fence, run_digest, puts, conditions)):
                return
            yield from backoff.wait()
            yield from self._read_state()

    def _read_answers(
        self, batches: Sequence[pending_writes.WriteBatch], conditions: dict[str, int]
    ) -> Operation[Source | None]:
        """Read the last resume values of `batches` that are in logs, and add their condition."""
        found = [(b, w.value) for b in batches for w in b.writes if w.channel == RESUME]
        if not found or not found[-1][1].log_id:
            return None
        batch, channel = found[-1]
        log_ids = channel.list_log_ids()
        ranges = [select_prefix(layout.format_log_prefix(log_id)) for log_id in log_ids]
        _, pages = yield from read_ranges(self.group, ranges)
        logs = {key: Log(key).add_objects(page) for key, page in zip(log_ids, pages, strict=True)}
        for part in channel.list_slices():
            if len(logs[part.log_id].items) < part.end:
                return None  # A prune has moved the items.
            decode_items(self._serde, logs[part.log_id], part.get_indexes())
        conditions[batch.name] = batch.object_version
        return Source(channel, logs)
