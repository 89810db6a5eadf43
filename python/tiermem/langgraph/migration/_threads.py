"""Copies one thread with all its checkpoints and pending writes, and verifies the copy.

The object `import` of the thread exists from the start of the copy. After the verification, it gets
a digest of the keys in the source, by which a later run recognizes an unchanged thread.
"""

from __future__ import annotations

from typing import Any

from langgraph.checkpoint.base import CheckpointTuple

from ... import _group
from ..._adapter import Namespace, preserve_age, read_ranges, select_prefix
from ..._client import Client
from ..._errors import ConflictError, TiermemError
from ..._group import GroupBase
from ..._operation import run_blocking
from ..._types import RangeRead
from .. import _layout as layout
from .._reads import create_config
from .._saver import TiermemSaver
from ._serde import compute_digest
from ._source import Source, decode_time

_MARKER_NAME, _DIGEST_KEY = "import", "source"


class _ImportNamespace(Namespace):
    """Gives every commit the last-access time of the thread in the source."""

    def __init__(self, client: Client, name: str, last_access_time: float) -> None:
        super().__init__(client, name)
        self._last_access_time = last_access_time

    def get_group(self, name: str) -> GroupBase:
        return preserve_age(super().get_group(name), last_access_time=self._last_access_time)


class ThreadImport:
    """The import of the thread `thread_id` into `namespace`."""

    def __init__(self, source: Source, client: Client, namespace: str, thread_id: str) -> None:
        self._source, self._client, self._namespace = source, client, namespace
        self._thread_id = thread_id
        query = "SELECT checkpoint_id, checkpoint_ns FROM checkpoints WHERE thread_id = ?"
        # In the order of IDs, a checkpoint follows those with which it can share items.
        self._keys = sorted(tuple(row.values()) for row in source.fetch_rows(query, thread_id))
        table = "checkpoint_writes" if source.list_columns("checkpoint_writes") else "writes"
        task_path = "task_path" if "task_path" in source.list_columns(table) else "'' AS task_path"
        columns = f"checkpoint_id, checkpoint_ns, task_id, idx, {task_path}"
        rows = source.fetch_rows(f"SELECT {columns} FROM {table} WHERE thread_id = ?", thread_id)
        self._write_keys = sorted(tuple(row.values()) for row in rows)

    def run(self) -> bool:
        """Return whether anything had to be copied."""
        if not self._keys:
            return False
        # Resuming an interrupt overwrites pending writes of a latest checkpoint, and adds no key.
        latest = {key[1]: key for key in self._keys}
        written = {key[:2] for key in self._write_keys}
        pending = [_summarize(self._read_source(key)) for key in latest.values() if key in written]
        digest = compute_digest([self._keys, self._write_keys, pending]).hex()
        pointers = RangeRead(layout.POINTERS, limit=1, metadata_only=True)
        group = self._client.group(self._namespace, self._thread_id)
        snapshot = group.read([_MARKER_NAME], ranges=[pointers], touch=False)
        marker = snapshot.objects.get(_MARKER_NAME)
        if marker and layout.decode_marker(marker).get(_DIGEST_KEY) == digest:
            return False
        if snapshot.version and (not marker or snapshot.ranges[0].objects):
            raise ConflictError(
                "it has other checkpoints in tiermem; delete it there to replace it"
            )
        last_access_time = decode_time(self._read_source(self._keys[-1]).checkpoint["ts"])
        saver = self._create_saver(last_access_time)
        target = saver._namespace.get_group(self._thread_id)
        puts = {_MARKER_NAME: layout.encode_marker({})}
        run_blocking(_group.commit(target, puts, if_version=snapshot.version))
        summaries = self._copy_checkpoints(saver)
        self._verify_copy(self._create_saver(last_access_time), summaries)
        run_blocking(
            _group.commit(target, {_MARKER_NAME: layout.encode_marker({_DIGEST_KEY: digest})})
        )
        return True

    def _create_saver(self, last_access_time: float) -> TiermemSaver:
        saver = TiermemSaver(self._client, serde=self._source.saver.serde)
        saver._namespace = _ImportNamespace(self._client, self._namespace, last_access_time)
        return saver

    def _read_source(self, key: tuple[str, ...]) -> CheckpointTuple:
        checkpoint_id, checkpoint_ns = key
        config = create_config(self._thread_id, checkpoint_ns, checkpoint_id)
        saved: CheckpointTuple | None = self._source.saver.get_tuple(config)
        if saved is None:
            raise ConflictError(f"checkpoint {checkpoint_id!r} was deleted during the copy")
        if not isinstance(saved.checkpoint, dict):
            raise TiermemError(f"checkpoint {checkpoint_id!r} is not encoded as MessagePack")
        return saved

    def _copy_checkpoints(self, saver: TiermemSaver) -> dict[tuple[str, ...], dict[Any, bytes]]:
        """Copy what is missing, and return the summary of each checkpoint of the source."""
        task_paths = {key[:3]: key[4] for key in self._write_keys}
        stored_names = self._list_record_names()
        summaries: dict[tuple[str, ...], dict[Any, bytes]] = {}
        for key in self._keys:
            (checkpoint_id, checkpoint_ns), saved = key, self._read_source(key)
            summary = summaries[key] = _summarize(saved)
            if layout.format_record_name(checkpoint_ns, checkpoint_id) not in stored_names:
                parent = saved.parent_config or create_config(self._thread_id, checkpoint_ns, "")
                old = summaries.get((parent["configurable"]["checkpoint_id"], checkpoint_ns), {})
                versions = saved.checkpoint["channel_versions"]
                changed = {c: v for c, v in versions.items() if summary.get(c) != old.get(c)}
                saver.put(parent, saved.checkpoint, saved.metadata, changed)
            writes_by_task: dict[str, list[tuple[str, Any]]] = {}
            for task_id, channel, value in saved.pending_writes or ():
                writes_by_task.setdefault(task_id, []).append((channel, value))
            for task_id, writes in writes_by_task.items():
                saver.put_writes(saved.config, writes, task_id, task_paths.get((*key, task_id), ""))
        return summaries

    def _list_record_names(self) -> set[str]:
        group = self._client.group(self._namespace, self._thread_id)
        ranges = [select_prefix(layout.RECORDS, metadata_only=True)]
        _, (objects,) = run_blocking(read_ranges(group, ranges, touch=False))
        return {stored.name for stored in objects}

    def _verify_copy(
        self, saver: TiermemSaver, summaries: dict[tuple[str, ...], dict[Any, bytes]]
    ) -> None:
        """Compare every checkpoint, and then make the calls with which a run continues."""
        latest_ids = {}
        for (checkpoint_id, checkpoint_ns), expected in summaries.items():
            saved = saver.get_tuple(create_config(self._thread_id, checkpoint_ns, checkpoint_id))
            if saved is None or _summarize(saved) != expected:
                raise TiermemError(f"checkpoint {checkpoint_id!r} differs after the copy")
            latest_ids[checkpoint_ns] = checkpoint_id
        for checkpoint_ns, checkpoint_id in latest_ids.items():
            saved = saver.get_tuple(create_config(self._thread_id, checkpoint_ns, ""))
            if saved is None or saved.checkpoint["id"] != checkpoint_id:
                raise TiermemError(f"a run would not continue from checkpoint {checkpoint_id!r}")
            versions: list[Any] = list(saved.checkpoint["channel_versions"].values())
            if versions and not saver.get_next_version(max(versions), None) > max(versions):
                raise TiermemError(f"the channel version {max(versions)!r} has no successor")
            channels = list(saved.metadata.get("counters_since_delta_snapshot", ()))
            digests = {
                compute_digest([(h[c].get("seed"), h[c]["writes"]) for c in channels])
                for reader in (saver, self._source.saver)
                for h in [reader.get_delta_channel_history(config=saved.config, channels=channels)]
            }
            if len(digests) > 1:
                raise TiermemError(f"the history of the delta channels {channels} differs")


def _summarize(saved: CheckpointTuple) -> dict[Any, bytes]:
    """Return a digest for the value of each channel, and under `None` one for everything else."""
    fields: dict[str, Any] = dict(saved.checkpoint)
    summary = {name: compute_digest(value) for name, value in fields.pop("channel_values").items()}
    parent_id = saved.parent_config and saved.parent_config["configurable"]["checkpoint_id"]
    writes = sorted(saved.pending_writes or (), key=lambda write: write[0])
    return summary | {
        None: compute_digest([sorted(fields.items()), saved.metadata, parent_id, writes])
    }
