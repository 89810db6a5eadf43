"""Copies one thread with all its checkpoints and pending writes, and verifies the copy.

The object `import` of the thread exists from the start of the copy. After the verification, it gets
a digest of the keys in the source followed by one of the rows, by which a later run recognizes an
unchanged thread. Earlier versions stored only the first. The fence shows whether anything but the
migration has written to the thread.
"""

from __future__ import annotations

import functools
import itertools
import sys
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

from langgraph.checkpoint.base import CheckpointTuple
from langgraph.checkpoint.serde.types import RESUME

from ... import _group
from ..._adapter import Namespace, preserve_age, read_ranges, select_prefix, split_list
from ..._client import Client
from ..._errors import ConflictError, TiermemError
from ..._group import GroupBase
from ..._operation import run_blocking, run_concurrently
from ..._own_objects import (
    ForeignObjectError,
    commit_deletion,
    read_inventory,
    select_own_ranges,
)
from ..._types import TAG_PREFIX, Object
from .. import _layout as layout
from .. import _tags as tags
from .._fence import Fence
from .._pending_writes import decode_writes
from .._reads import create_config
from .._saver import TiermemSaver, _get_thread, _resolve_config
from .._writers import Origin, WriterRegistry
from ._ledger import GROUP_NAME, Entry, Ledger, describe_restore_conflict, format_entry_name
from ._serde import compute_digest, create_plain_serializer, restore_floats
from ._source import Source, decode_time

_MARKER_NAME, _DIGEST_KEY = layout.IMPORT_MARKER, "source"
_SQLITE_ROW_COLUMNS = {
    "checkpoints": "checkpoint_id, parent_checkpoint_id, type, "
    "sha256(CAST(checkpoint AS BLOB)), sha256(CAST(metadata AS BLOB))",
    "writes": "checkpoint_id, task_id, idx, channel, type, sha256(CAST(value AS BLOB))",
}
_POSTGRESQL_ROW_COLUMNS = {
    "checkpoints": "checkpoint_id, parent_checkpoint_id, "
    "sha256(convert_to(checkpoint::text || metadata::text, 'UTF8'))",
    "checkpoint_blobs": "channel, version, type, sha256(blob)",
    "checkpoint_writes": "checkpoint_id, task_id, idx, channel, type, sha256(blob)",
}


class _ImportNamespace(Namespace):
    """Gives every commit the last-access time of the thread in the source."""

    def __init__(self, client: Client, name: str, last_access_time: float) -> None:
        super().__init__(client, name)
        self._last_access_time = last_access_time

    def get_group(self, name: str) -> GroupBase:
        return preserve_age(super().get_group(name), last_access_time=self._last_access_time)


class VerificationError(TiermemError):
    """The copy differs from the source."""


class _Summary(NamedTuple):
    """The result of `_summarize`, and the task ID, task path and index of each pending write."""

    digests: dict[Any, bytes]
    write_keys: set[tuple[str, str, int]]


def _read_import_state(
    group: GroupBase, has_own_data: Callable[[], bool]
) -> tuple[Fence, Object | None]:
    """Return the fence and the marker. A copy of format 2 has no fence, but a marker.

    Object versions do not show whether such a copy has changed if it is incomplete, or if an import
    of an export has made them equal. Then it has changed if `has_own_data` returns true.
    """
    snapshot = run_blocking(_group.read(group, [_MARKER_NAME, layout.FENCE], touch=False))
    marker = snapshot.objects.get(_MARKER_NAME)
    if marker and not layout.is_marker(marker):
        raise ForeignObjectError.create(marker)
    is_unfenced = snapshot.version and layout.FENCE not in snapshot.objects
    objects = _list_objects(group, "") if is_unfenced else []
    has_records = any(not stored.name.startswith(TAG_PREFIX) for stored in objects)
    fence = Fence.decode(snapshot.version, snapshot.objects.values(), has_records=has_records)
    if marker and is_unfenced:
        is_changed = any(stored.name.startswith(layout.POINTERS) for stored in objects)
        versions = [s.version for s in objects if not s.name.startswith((TAG_PREFIX, marker.name))]
        last_version = max(versions, default=0)
        if _DIGEST_KEY in marker.metadata and last_version != marker.version:
            is_changed |= last_version > marker.version
        else:
            is_changed = is_changed or has_own_data()
        fence = fence._replace(is_import=not is_changed)
    return fence, marker


def _list_objects(group: GroupBase, prefix: str) -> list[Object]:
    ranges = [select_prefix(prefix, metadata_only=True)]
    return layout.select_own_objects(run_blocking(read_ranges(group, ranges, touch=False))[1])[0]


def plan_thread_deletions(source: Source, ledger: Ledger) -> dict[str, Callable[[], bool]]:
    """Return a deletion for each copied thread that the source no longer has."""
    entries = ledger.read_entries()
    thread_ids = source.list_distinct_values("checkpoints", "thread_id")
    missing = ledger.select_missing(entries, set(map(format_entry_name, thread_ids)))

    def delete_thread(thread_id: str, entry: Entry) -> bool:
        ledger.check_same_source(entry)
        group = ledger.client.group(ledger.namespace, thread_id)
        fence, _ = _read_import_state(group, has_own_data=lambda: True)
        if fence.incarnation is not None:
            if not fence.is_import:
                raise ConflictError("it was deleted in the source, but has changed in tiermem")
            inventory = run_blocking(read_inventory(group))._replace(version=fence.group_version)
            run_blocking(commit_deletion(group, inventory, layout.is_own_object))
        ledger.write_entries({format_entry_name(thread_id): None})
        return fence.incarnation is not None

    deletions: dict[str, Callable[[], bool]] = {}
    for thread_id in ledger.client.list_groups(ledger.namespace) if missing else ():
        if entry := missing.pop(format_entry_name(thread_id), None):
            deletions[thread_id] = functools.partial(delete_thread, thread_id, entry)
    ledger.remove_obsolete(missing)
    return deletions


def list_unrecorded_threads(source: Source, ledger: Ledger) -> dict[str, str]:
    """Describe each migrated thread that has no entry and that the source lacks."""
    names = set(ledger.read_entries())
    names.update(map(format_entry_name, source.list_distinct_values("checkpoints", "thread_id")))
    groups = [
        ledger.client.group(ledger.namespace, thread_id)
        for thread_id in ledger.client.list_groups(ledger.namespace)
        if format_entry_name(thread_id) not in names
    ]
    thread_ids = []
    for batch in split_list(groups, tags.CONCURRENT_CALL_COUNT):
        reads = [_group.read(group, [_MARKER_NAME], touch=False) for group in batch]
        snapshots = run_blocking(run_concurrently(reads))
        thread_ids += [
            group.name
            for group, snapshot in zip(batch, snapshots, strict=True)
            if any(map(layout.is_marker, snapshot.objects.values()))
        ]
    # An accepted loss can revert the deletion of a thread, but not that of its entry.
    if ledger.read_unrecorded_state() == "none" and any(map(ledger.has_dropped_writes, thread_ids)):
        ledger.mark_unrecorded()
    return dict.fromkeys(thread_ids, "it, and an earlier run copied it from an unknown source")


def import_thread(source: Source, ledger: Ledger, thread_id: str) -> bool:
    """Return whether anything was copied. `ledger` may get this call again for later."""
    return ThreadImport(source, ledger, thread_id).run()


class ThreadImport:
    """The import of the thread `thread_id` into the namespace of `ledger`."""

    def __init__(self, source: Source, ledger: Ledger, thread_id: str) -> None:
        self._source, self._ledger, self._thread_id = source, ledger, thread_id
        self._group = ledger.client.group(ledger.namespace, thread_id)
        query = "SELECT checkpoint_id, checkpoint_ns FROM checkpoints WHERE thread_id = ?"
        # In the order of IDs, a checkpoint follows those with which it can share items.
        self._keys = sorted(tuple(row.values()) for row in source.fetch_rows(query, thread_id))
        table = "checkpoint_writes" if source.list_columns("checkpoint_writes") else "writes"
        task_path = "task_path" if "task_path" in source.list_columns(table) else "'' AS task_path"
        columns = f"checkpoint_id, checkpoint_ns, task_id, idx, {task_path}"
        rows = source.fetch_rows(f"SELECT {columns} FROM {table} WHERE thread_id = ?", thread_id)
        self._write_keys = sorted(tuple(row.values()) for row in rows)
        self._is_postgresql = table == "checkpoint_writes"
        self._writes_query = (
            f"SELECT task_id, {task_path}, idx, channel, type, "
            f"{'blob' if self._is_postgresql else 'value'} FROM {table} "
            "WHERE thread_id = ? AND checkpoint_id = ? AND checkpoint_ns = ?"
        )

    def run(self) -> bool:
        """Return whether anything had to be copied."""
        if not self._keys:
            return False
        # Resuming an interrupt overwrites pending writes of a latest checkpoint, and adds no key.
        latest = {key[1]: key for key in self._keys}
        written = {key[:2] for key in self._write_keys}
        pending = [_summarize(self._read_source(key)) for key in latest.values() if key in written]
        key_digest = compute_digest([self._keys, self._write_keys, pending]).hex()
        digest = key_digest + self._compute_row_digest()
        name = format_entry_name(self._thread_id)
        old_entry = self._ledger.read_entries([name]).get(name)
        identities = [layout.compute_digest(key[0]) for key in self._keys]
        matched = old_entry if old_entry and old_entry.identity in identities else None
        entry = self._ledger.create_entry(matched, identities[-1], digest)
        fence, marker = _read_import_state(self._group, self._has_own_data)
        if old_entry and not marker and self._ledger.may_have_lost_copy(name, self._thread_id):
            raise ConflictError(describe_restore_conflict("its copy"))
        if old_entry and fence.incarnation is None:
            if not old_entry.content:
                raise ConflictError(
                    "it was deleted in tiermem before its copy was complete; delete it in the "
                    f"source too, or delete the group {GROUP_NAME!r} to copy it again"
                )
            if old_entry.content not in (digest, key_digest):
                raise ConflictError("it was deleted in tiermem, but has changed in the source")
            self._ledger.absent_copy_names.add(name)
            return False
        if marker and not old_entry and self._list_stored_names() & self._format_record_names():
            self._ledger.mark_unrecorded()
        copied_digest = layout.decode_marker(marker).get(_DIGEST_KEY) if marker else None
        is_copied = copied_digest == digest
        if marker and copied_digest == key_digest and not fence.is_import:
            is_compared = old_entry is not None and old_entry.content == digest
            is_copied = is_compared and not self._ledger.may_have_lost_copy(
                name, self._thread_id, marker.version
            )
            is_copied = is_copied or self._compare_checkpoints(marker, entry)
        # The verification of format 2 was weaker, so such a copy is verified again.
        if is_copied and (fence.object_version or not fence.is_import):
            if entry != old_entry:
                self._ledger.write_entries({name: entry})
            return False
        is_replaceable = fence.is_import
        if is_replaceable and self._has_unrelated_copy():
            # Either the source has replaced the thread, or another source has the same thread ID.
            if self._thread_id not in self._ledger.deferred:
                arguments = self._source, self._ledger, self._thread_id
                self._ledger.deferred[self._thread_id] = functools.partial(
                    import_thread, *arguments
                )
                return False
            is_replaceable = old_entry is not None and self._ledger.is_same_source(old_entry)
        if fence.incarnation is not None and not is_replaceable:
            if old_entry and not marker and old_entry.content in (digest, key_digest):
                return False
            if old_entry:
                self._ledger.write_entries({name: None})
            raise ConflictError(
                "it has other checkpoints or writes in tiermem; delete it there to replace it"
            )
        try:
            self._copy_thread(fence, entry, is_replacement=False)
        except VerificationError:
            # The source has deleted or replaced a part of what an earlier run copied.
            fence, _ = _read_import_state(self._group, self._has_own_data)
            if not marker or not fence.is_import:
                raise
            self._copy_thread(fence, entry, is_replacement=True)
        self._report_pending_answers(written.intersection(latest.values()))
        return True

    def _compute_row_digest(self) -> str:
        """Hash all rows of the thread, since a put can replace a checkpoint under its ID."""
        tables = _POSTGRESQL_ROW_COLUMNS if self._is_postgresql else _SQLITE_ROW_COLUMNS
        digests = []
        for table, columns in tables.items():
            query = f"SELECT checkpoint_ns, {columns} FROM {table} WHERE thread_id = ?"
            rows = self._source.fetch_rows(query, self._thread_id)
            digests += [compute_digest(list(row.values())) for row in rows]
        return compute_digest(sorted(digests)).hex()

    def _compare_checkpoints(self, marker: Object, entry: Entry) -> bool:
        """Return whether the checkpoints that both sides have are equal, without pending writes.

        Raises:
            ConflictError: tiermem may have written all that differ since `marker`, so a change of
                the source is unknown. `entry` is then stored, and later runs compare with it.
        """
        different_ids: dict[str, str] = {}
        saver = self._create_saver(self._read_last_access_time())
        for key in self._keys:
            if saved := saver.get_tuple(create_config(self._thread_id, key[1], key[0])):
                actual, expected = (
                    _summarize(side._replace(pending_writes=[]))
                    for side in (saved, self._read_source(key))
                )
                if actual != expected:
                    different_ids[layout.format_record_name(key[1], key[0])] = key[0]
        if not different_ids:
            return True
        records = _list_objects(self._group, layout.RECORDS)
        if any(s.name in different_ids and s.version < marker.version for s in records):
            return False
        # The IDs are printed first, since no run repeats them once `entry` is stored.
        sys.stderr.write(
            f"warning: thread {self._thread_id!r}: the checkpoints {[*different_ids.values()]} "
            "differ from the source\n"
        )
        self._ledger.write_entries({format_entry_name(self._thread_id): entry})
        raise ConflictError(
            "checkpoints were rewritten in tiermem, and may have changed in the source too; "
            "later runs keep them, so put the valid ones in tiermem"
        )

    def _report_pending_answers(self, keys: Iterable[tuple[str, ...]]) -> None:
        """A run that has only answered an interrupt has left its ID nowhere in the source."""
        if any(write[3] == RESUME for key in keys for write in self._read_source_writes(key)):
            sys.stderr.write(
                f"warning: thread {self._thread_id!r}: a pending answer to an interrupt has no "
                "run ID, so delete_for_runs cannot delete it\n"
            )

    def _format_record_names(self) -> set[str]:
        return {layout.format_record_name(key[1], key[0]) for key in self._keys}

    def _list_stored_names(self) -> set[str]:
        return {stored.name for stored in _list_objects(self._group, layout.RECORDS)}

    def _has_unrelated_copy(self) -> bool:
        stored_names = self._list_stored_names()
        return bool(stored_names) and stored_names.isdisjoint(self._format_record_names())

    def _has_own_data(self) -> bool:
        """Return whether the copy has a checkpoint or a pending write that the source lacks."""
        stored_names = self._list_stored_names()
        if stored_names - self._format_record_names():
            return True
        saver = self._create_saver(self._read_last_access_time())
        for key in self._keys:
            if saved := saver.get_tuple(create_config(self._thread_id, key[1], key[0])):
                # A copy of format 2 may have other indexes and task paths than the source.
                expected = {compute_digest([w[0], *w[3:]]) for w in self._read_source_writes(key)}
                if any(compute_digest(list(w)) not in expected for w in saved.pending_writes or ()):
                    return True
        return False

    def _read_last_access_time(self) -> float:
        return decode_time(self._read_source(self._keys[-1]).checkpoint["ts"])

    def _copy_thread(self, fence: Fence, entry: Entry, *, is_replacement: bool) -> None:
        last_access_time = self._read_last_access_time()
        saver = self._create_saver(last_access_time)
        target, name = (
            _get_thread(saver, self._thread_id),
            format_entry_name(self._thread_id),
        )
        puts = fence.create_successor(is_import=True).encode()
        puts |= {_MARKER_NAME: layout.encode_marker({})} | tags.encode_tags([tags.MARKER])
        objects = run_blocking(read_inventory(target)).objects if is_replacement else []
        ranges = select_own_ranges(objects, layout.is_own_object)
        run_blocking(
            _group.commit(target, puts, delete_ranges=ranges, if_version=fence.group_version)
        )
        self._ledger.write_entries({name: entry._replace(content="")})
        summaries = self._copy_checkpoints(saver)
        self._verify_copy(self._create_saver(last_access_time), summaries)
        access = _resolve_config(saver, create_config(self._thread_id, "", ""))
        marker = layout.encode_marker({_DIGEST_KEY: entry.content})
        run_blocking(access.store_objects({_MARKER_NAME: marker}))
        self._ledger.write_entries({name: entry})

    def _create_saver(self, last_access_time: float) -> TiermemSaver:
        serde = self._source.saver.serde
        # PostgreSQL keeps a part of each checkpoint as JSON, which no serializer has produced.
        if self._is_postgresql and not self._has_msgpack_values():
            serde = create_plain_serializer(serde)
        client = self._ledger.client
        saver = TiermemSaver(client, serde=serde)
        saver._router.fixed = _ImportNamespace(client, self._ledger.namespace, last_access_time)
        saver._writers = WriterRegistry(Origin.MIGRATION)
        return saver

    def _has_msgpack_values(self) -> bool:
        query = "SELECT 1 FROM {} WHERE thread_id = ? AND split_part(type, '+', 1) = ? LIMIT 1"
        return any(
            self._source.fetch_rows(query.format(table), self._thread_id, "msgpack")
            for table in ("checkpoint_blobs", "checkpoint_writes")
        )

    def _read_source(self, key: tuple[str, ...]) -> CheckpointTuple:
        checkpoint_id, checkpoint_ns = key
        config = create_config(self._thread_id, checkpoint_ns, checkpoint_id)
        with self._source.open_transaction():
            saved: CheckpointTuple | None = self._source.saver.get_tuple(config)
        if saved is None:
            raise ConflictError(f"checkpoint {checkpoint_id!r} was deleted during the copy")
        if not isinstance(saved.checkpoint, dict):
            raise TiermemError(f"checkpoint {checkpoint_id!r} is not encoded as MessagePack")
        values = saved.checkpoint["channel_values"]
        values |= {name: restore_floats(v) for name, v in values.items() if isinstance(v, int)}
        return saved._replace(metadata=restore_floats(saved.metadata))

    def _read_source_writes(self, key: tuple[str, ...]) -> list[tuple[str, str, int, str, Any]]:
        """Return the task ID, task path, index, channel and value of each write, in that order."""
        rows = self._source.fetch_rows(self._writes_query, self._thread_id, *key)
        load_value = self._source.saver.serde.loads_typed
        return sorted(
            (task_id, task_path or "", index, channel, load_value((type_name, data)))
            for task_id, task_path, index, channel, type_name, data in map(dict.values, rows)
        )

    def _copy_checkpoints(self, saver: TiermemSaver) -> dict[tuple[str, ...], _Summary]:
        """Copy what is missing, and return the summary of each checkpoint of the source."""
        stored_names = self._list_stored_names()
        if stored_names - self._format_record_names():
            raise VerificationError("it has checkpoints in tiermem that the source lacks")
        summaries: dict[tuple[str, ...], _Summary] = {}
        for key in self._keys:
            (checkpoint_id, checkpoint_ns), writes = key, self._read_source_writes(key)
            pending = [(task_id, channel, value) for task_id, _, _, channel, value in writes]
            saved = self._read_source(key)._replace(pending_writes=pending)
            digests = _summarize(saved)
            summaries[key] = _Summary(digests, {write[:3] for write in writes})
            if layout.format_record_name(checkpoint_ns, checkpoint_id) not in stored_names:
                parent = saved.parent_config or create_config(self._thread_id, checkpoint_ns, "")
                parent_key = parent["configurable"]["checkpoint_id"], checkpoint_ns
                old = summaries[parent_key].digests if parent_key in summaries else {}
                versions = saved.checkpoint["channel_versions"]
                changed = {c: v for c, v in versions.items() if digests.get(c) != old.get(c)}
                saver.put(parent, saved.checkpoint, saved.metadata, changed)
            elif not writes or self._summarize_copy(saver, key) == summaries[key]:
                continue
            for task_id, rows in itertools.groupby(writes, key=lambda write: write[0]):
                access = _resolve_config(saver, saved.config)
                run_blocking(access.store_writes(task_id, [row[1:] for row in rows]))
        return summaries

    def _summarize_copy(self, saver: TiermemSaver, key: tuple[str, ...]) -> _Summary | None:
        checkpoint_id, checkpoint_ns = key
        saved = saver.get_tuple(create_config(self._thread_id, checkpoint_ns, checkpoint_id))
        if saved is None:
            return None
        name, writes = layout.format_record_name(checkpoint_ns, checkpoint_id), []
        if saved.pending_writes:
            ranges = [select_prefix(layout.format_writes_prefix(name))]
            _, (objects,) = run_blocking(read_ranges(self._group, ranges, touch=False))
            writes = decode_writes(objects).get(name, [])
        return _Summary(
            _summarize(saved), {(w.task_id, w.task_path, w.write_index) for w in writes}
        )

    def _verify_copy(self, saver: TiermemSaver, summaries: dict[tuple[str, ...], _Summary]) -> None:
        """Compare every checkpoint, and then make the calls with which a run continues."""
        latest_ids = {}
        for (checkpoint_id, checkpoint_ns), expected in summaries.items():
            if self._summarize_copy(saver, (checkpoint_id, checkpoint_ns)) != expected:
                raise VerificationError(f"checkpoint {checkpoint_id!r} differs after the copy")
            latest_ids[checkpoint_ns] = checkpoint_id
        for checkpoint_ns, checkpoint_id in latest_ids.items():
            saved = saver.get_tuple(create_config(self._thread_id, checkpoint_ns, ""))
            if saved is None or saved.checkpoint["id"] != checkpoint_id:
                raise TiermemError(f"a run would not continue from checkpoint {checkpoint_id!r}")
            versions: list[Any] = list(saved.checkpoint["channel_versions"].values())
            if versions and not saver.get_next_version(max(versions), None) > max(versions):
                raise TiermemError(f"the channel version {max(versions)!r} has no successor")
            channels = list(saved.metadata.get("counters_since_delta_snapshot", ()))
            arguments: dict[str, Any] = {"config": saved.config, "channels": channels}
            with self._source.open_transaction():
                histories = [self._source.saver.get_delta_channel_history(**arguments)]
            histories.append(saver.get_delta_channel_history(**arguments))
            digests = {
                compute_digest(
                    [(restore_floats(h[c].get("seed")), h[c]["writes"]) for c in channels]
                )
                for h in histories
            }
            if len(digests) > 1:
                raise VerificationError(f"the history of the delta channels {channels} differs")


def _summarize(saved: CheckpointTuple) -> dict[Any, bytes]:
    """Return a digest for the value of each channel, and under `None` one for everything else."""
    fields: dict[str, Any] = dict(saved.checkpoint)
    summary = {name: compute_digest(value) for name, value in fields.pop("channel_values").items()}
    parent_id = saved.parent_config and saved.parent_config["configurable"]["checkpoint_id"]
    writes = sorted(saved.pending_writes or (), key=lambda write: write[0])
    return summary | {
        None: compute_digest([sorted(fields.items()), saved.metadata, parent_id, writes])
    }
