"""The LangGraph checkpointer. Each operation is defined once, for both kinds of method."""

from __future__ import annotations

from collections.abc import AsyncIterator, Callable, Iterator, Mapping, Sequence
from typing import Any, get_args

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import (
    WRITES_IDX_MAP,
    BaseCheckpointSaver,
    ChannelVersions,
    Checkpoint,
    CheckpointMetadata,
    CheckpointTuple,
    DeltaChannelHistory,
    get_checkpoint_metadata,
)
from langgraph.checkpoint.serde.base import SerializerProtocol
from langgraph.checkpoint.serde.types import _Transcript, _TranscriptRef

from .._arguments import check_integer, check_list
from .._client import AsyncClient, Client
from .._errors import ConflictError, InvalidArgumentError
from .._group import GroupBase
from .._operation import Operation, make_async, make_blocking, run_async, run_blocking
from . import _copies as copies
from . import _layout as layout
from . import _maintenance as maintenance
from . import _tags as tags
from ._cache import HeadCache
from ._listing import Listing
from ._reads import create_config
from ._routing import ThreadRouter
from ._thread import ThreadAccess
from ._versions import create_next_version
from ._writers import WriterRegistry


def _resolve_config(saver: _SaverOperations, config: RunnableConfig) -> ThreadAccess:
    namespace = saver._router.resolve_key(config)
    return ThreadAccess(namespace, saver.serde, saver._cache, saver._writers, config)


def _get_thread(saver: _SaverOperations, thread_id: object) -> GroupBase:
    namespace = saver._router.resolve_key({"configurable": {"thread_id": thread_id}})
    return namespace.get_group(str(thread_id))


def get_tuple(self: _SaverOperations, config: RunnableConfig) -> Operation[CheckpointTuple | None]:
    """Return the checkpoint that `config` names, by default the latest of its namespace."""
    result = yield from _resolve_config(self, config).read_checkpoint()
    return result and self._router.extend_tuple(result, config)


def put(
    self: _SaverOperations,
    config: RunnableConfig,
    checkpoint: Checkpoint,
    metadata: CheckpointMetadata,
    new_versions: ChannelVersions,
) -> Operation[RunnableConfig]:
    """Store a checkpoint in one commit. It shares unchanged values and items with its parent."""
    thread = _resolve_config(self, config)
    metadata = get_checkpoint_metadata(config, metadata)
    yield from thread.store_checkpoint(checkpoint, metadata, new_versions)
    result = create_config(thread.group.name, thread.checkpoint_ns, checkpoint["id"])
    return self._router.extend_config(result, config)


def put_writes(
    self: _SaverOperations,
    config: RunnableConfig,
    writes: Sequence[tuple[str, Any]],
    task_id: str,
    task_path: str = "",
) -> Operation[None]:
    """Store the writes of a task in one commit. Their checkpoint need not exist yet."""
    rows = [
        (task_path, WRITES_IDX_MAP.get(channel, index), channel, value)
        for index, (channel, value) in enumerate(writes)
    ]
    return _resolve_config(self, config).store_writes(task_id, rows)


def get_transcript(
    self: _SaverOperations, *, config: RunnableConfig, ref: _TranscriptRef
) -> Operation[_Transcript]:
    """Return the entries of a `TranscriptChannel` up to `ref.head`."""
    return _resolve_config(self, config).read_transcript(ref)


def get_delta_channel_history(
    self: _SaverOperations, *, config: RunnableConfig, channels: Sequence[str]
) -> Operation[Mapping[str, DeltaChannelHistory]]:
    """Return the last snapshot of each channel and the writes since, normally from one read."""
    return _resolve_config(self, config).read_histories(channels)


def delete_thread(self: _SaverOperations, thread_id: str) -> Operation[None]:
    """Delete the thread, and its group unless that has other objects."""
    group = _get_thread(self, thread_id)
    yield from maintenance.delete_thread(group)
    self._cache.remove_thread(group._address)


def delete_for_runs(
    self: _SaverOperations,
    run_ids: Sequence[str],
    *,
    unattributed_writes: maintenance.UnattributedWrites = "raise",
) -> Operation[None]:
    """Delete the checkpoints and writes of the runs, or hide those that another run needs.

    Args:
        run_ids: The values of `run_id` in the metadata of the runs.
        unattributed_writes: Whether to "keep" or "delete" the pending writes without a run ID on
            a checkpoint that one of the runs has continued. By default, they are an error.

    Raises:
        ConflictError: It names each thread that still has the runs. All other threads are done.
    """
    if unattributed_writes not in (choices := get_args(maintenance.UnattributedWrites)):
        raise InvalidArgumentError(
            f"unattributed_writes is {unattributed_writes!r}, but must be one of {choices}"
        )
    conflicts: list[str] = []
    digests = {layout.compute_digest(str(run_id)) for run_id in check_list("run_ids", run_ids)}
    digests.discard("")  # It would select the checkpoints that have no run ID.

    def delete_in_thread(group: GroupBase, is_unmarked: bool) -> Operation[int]:
        has_thread = True
        try:
            has_thread = yield from maintenance.delete_runs(
                group, self.serde, digests, unattributed_writes
            )
        except ConflictError as error:
            conflicts.append(str(error))
        if is_unmarked and has_thread:
            yield from tags.backfill_tags(group, tags.write_run_tags)
        return 1

    if bounds := [(tag, tag) for tag in tags.format_run_tags(digests)]:
        yield from tags.visit_groups(
            self._router.resolve_key({"configurable": {}}), bounds, delete_in_thread
        )
    if conflicts:
        raise ConflictError("\n".join(conflicts))


def copy_thread(
    self: _SaverOperations, source_thread_id: str, target_thread_id: str, *, overwrite: bool = False
) -> Operation[None]:
    """Copy all checkpoints and writes to an empty thread, or update an unchanged earlier copy.

    Raises:
        ConflictError: The target has other data, and `overwrite` does not permit its deletion.
        NotFoundError: `overwrite` is set, and the source is empty.
    """
    source, target = _get_thread(self, source_thread_id), _get_thread(self, target_thread_id)
    if source._address != target._address:
        yield from copies.copy_thread(source, target, overwrite)


def set_latest_checkpoint(self: _SaverOperations, config: RunnableConfig) -> Operation[None]:
    """Choose the latest checkpoint among those whose order an earlier release did not record."""
    thread = _resolve_config(self, config)
    return maintenance.set_latest_record(
        thread.group, thread.checkpoint_ns, thread.checkpoint_id or ""
    )


def prune(
    self: _SaverOperations, thread_ids: Sequence[str], *, strategy: str = "keep_latest"
) -> Operation[None]:
    """Delete the threads, or all but their latest checkpoints and what delta channels need."""
    if strategy not in ("keep_latest", "delete"):
        raise InvalidArgumentError(
            f"strategy is {strategy!r}, but must be 'keep_latest' or 'delete'"
        )
    for thread_id in check_list("thread_ids", thread_ids):
        if strategy == "delete":
            yield from delete_thread(self, thread_id)
        else:
            yield from maintenance.prune_thread(_get_thread(self, thread_id), self.serde)


class _SaverOperations:
    """The operations above as methods, and the state that they use."""

    serde: SerializerProtocol
    _router: ThreadRouter
    _cache: HeadCache
    _writers: WriterRegistry

    aget_tuple = make_async(get_tuple)
    aput = make_async(put)
    aput_writes = make_async(put_writes)
    aget_delta_channel_history = make_async(get_delta_channel_history)
    aget_transcript = make_async(get_transcript)
    adelete_thread = make_async(delete_thread)
    adelete_for_runs = make_async(delete_for_runs)
    acopy_thread = make_async(copy_thread)
    aset_latest_checkpoint = make_async(set_latest_checkpoint)
    aprune = make_async(prune)

    get_tuple = make_blocking(get_tuple)
    put = make_blocking(put)
    put_writes = make_blocking(put_writes)
    get_delta_channel_history = make_blocking(get_delta_channel_history)
    get_transcript = make_blocking(get_transcript)
    delete_thread = make_blocking(delete_thread)
    delete_for_runs = make_blocking(delete_for_runs)
    copy_thread = make_blocking(copy_thread)
    set_latest_checkpoint = make_blocking(set_latest_checkpoint)
    prune = make_blocking(prune)


class TiermemSaver(_SaverOperations, BaseCheckpointSaver[Any]):
    """Stores each thread as one group. Threads, tasks and processes can share a thread."""

    def __init__(
        self,
        client: Client | AsyncClient,
        *,
        namespace: str | Callable[[RunnableConfig], str] = "langgraph",
        group_prefix: str = "",
        serde: SerializerProtocol | None = None,
        cache_bytes: int = 256 << 20,
    ) -> None:
        """Create a checkpointer. It needs no set-up.

        Args:
            client: Either kind serves both the blocking and the asynchronous methods.
            namespace: The tiermem namespace, or a function that derives it from `configurable`.
            group_prefix: It precedes the thread ID in the name of each group.
            serde: The serializer of values and metadata.
            cache_bytes: The memory for the lists of recent threads. A miss costs a read.
        """
        super().__init__(serde=serde)
        self._router = ThreadRouter(client, namespace, group_prefix)
        self._cache = HeadCache(check_integer("cache_bytes", cache_bytes))
        self._writers = WriterRegistry()

    def get_next_version(self, current: Any, channel: None) -> Any:
        """Return an integer, or a string in a thread that has the versions of another saver."""
        return create_next_version(current)

    def _create_listing(
        self,
        config: RunnableConfig | None,
        metadata_filter: dict[str, Any] | None,
        before: RunnableConfig | None,
        limit: int | None,
    ) -> Listing:
        lineage = None
        # In a replay, a subgraph continues from the result of such a listing.
        if config and before and limit == 1 and "thread_id" in config.get("configurable", {}):
            lineage = _resolve_config(self, config).lineage
        namespace = self._router.resolve_key(config or {"configurable": {}})
        return Listing(namespace, self.serde, config, metadata_filter, before, limit, lineage)

    def list(
        self,
        config: RunnableConfig | None,
        *,
        filter: dict[str, Any] | None = None,
        before: RunnableConfig | None = None,
        limit: int | None = None,
    ) -> Iterator[CheckpointTuple]:
        """Iterate over the matching checkpoints, newest first within each thread."""
        listing = self._create_listing(config, filter, before, limit)
        while checkpoint := run_blocking(listing.read_next()):
            yield self._router.extend_tuple(checkpoint, config or {})

    async def alist(
        self,
        config: RunnableConfig | None,
        *,
        filter: dict[str, Any] | None = None,
        before: RunnableConfig | None = None,
        limit: int | None = None,
    ) -> AsyncIterator[CheckpointTuple]:
        """`list` for asyncio."""
        listing = self._create_listing(config, filter, before, limit)
        while checkpoint := await run_async(listing.read_next()):
            yield self._router.extend_tuple(checkpoint, config or {})
