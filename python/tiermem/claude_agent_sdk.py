"""A session store for the Claude Agent SDK. It needs the extra `tiermem[claude-agent-sdk]`.

A session is the group `PROJECT_KEY/SESSION_ID`, with a percent-encoded project key. It has:

    t/SUBPATH   a trace with one line for each call of `append`; the main transcript is `t/`
    summary     the SDK's summary of the main transcript, with its time and leaf in the metadata

Each change is one commit. It is conditional, so it has no effect if it arrives after a later one.
"""

from __future__ import annotations

import asyncio
import hashlib
import json
import weakref
from collections.abc import Callable, Mapping
from typing import Any
from urllib.parse import quote

from claude_agent_sdk import (
    SessionKey,
    SessionListSubkeysKey,
    SessionStore,
    SessionStoreEntry,
    SessionStoreListEntry,
    SessionSummaryEntry,
    fold_session_summary,
)

from . import _client, _group
from ._adapter import (
    Backoff,
    Namespace,
    NamespaceRouter,
    add_format_version,
    check_format_version,
    read_ranges,
    select_prefix,
    split_list,
    strip_format_version,
)
from ._arguments import check_string, create_type_error
from ._claude_transcript import (
    continues_leaf,
    encode_leaf,
    link_across_gaps,
    merge_batches,
    sort_after_parents,
)
from ._client import AsyncClient, Client
from ._errors import ConflictError, InvalidArgumentError, OutcomeUnknownError, TiermemError
from ._group import GroupBase
from ._operation import Operation, run_async
from ._own_objects import ForeignObjectError, delete_objects
from ._types import Object, ObjectRead, Put, TraceRead

__all__ = ["TiermemSessionStore"]

_FORMAT_VERSION = 1
_MAIN_TRANSCRIPT = "t/"
_SUMMARY = "summary"
_LEAF_KEY = "leaf"
"""It is absent if the last batch is not at the end of the transcript, as after an import."""
_MAX_RECORD_BYTES = 16 << 20
_READS_PER_CALL = 500
"""The timeout of the client covers all reads of one call."""


class TiermemSessionStore(SessionStore):
    """Mirrors transcripts, so that any host can resume a session. It needs an asyncio loop."""

    def __init__(
        self,
        client: Client | AsyncClient,
        *,
        namespace: str | Callable[[Mapping[str, Any]], str] = "claude-agent-sdk",
        group_prefix: str = "",
    ) -> None:
        """`namespace` may be a function of the key, which has only `project_key` in a listing."""
        self._router = NamespaceRouter(client, namespace, group_prefix)
        self._client = client
        self._locks: weakref.WeakValueDictionary[tuple[object, object], asyncio.Lock]
        self._locks = weakref.WeakValueDictionary()
        # By group and transcript, digest and offset of a last append with an unknown outcome.
        self._unresolved_appends: dict[tuple[object, str], tuple[bytes, int]] = {}

    async def append(self, key: SessionKey, entries: list[SessionStoreEntry]) -> None:
        """Append `entries` atomically, in the order of the calls.

        If the previous call for `key` had the same entries and an unknown outcome, this call is its
        retry, and they are stored once.
        """
        group, name = self._get_group(key), _format_transcript_name(key)
        if not isinstance(entries, list) or not all(isinstance(entry, dict) for entry in entries):
            raise create_type_error("entries", "a list of dicts", entries)
        if entries:
            data = json.dumps(entries, separators=(",", ":")).encode()
            await self._run_mutation(group, self._append_batch(group, name, key, data))

    async def load(self, key: SessionKey) -> list[SessionStoreEntry] | None:
        """Return a transcript. An entry with a repeated `uuid` replaces the earlier one.

        A batch with a `uuid` that equals an earlier batch is a retry, and adds no entry. An entry
        without a `uuid` that is repeated beside one with a `uuid`, as by an import, appears once.

        An entry follows its parent. If that was never stored, the preceding entry is its parent.
        """
        group, name = self._get_group(key), _format_transcript_name(key)
        if (batches := await run_async(_read_batches(group, name))) is None:
            return None
        transcript = sort_after_parents(merge_batches(batches))
        link_across_gaps(transcript)
        return transcript

    async def list_sessions(self, project_key: str) -> list[SessionStoreListEntry]:
        """List the sessions that have a main transcript. It reads no data from any tier."""
        summaries = await self._read_summaries(project_key, metadata_only=True)
        return [
            {"session_id": session_id, "mtime": int(stored.metadata["mtime"])}
            for session_id, stored in summaries
        ]

    async def list_session_summaries(self, project_key: str) -> list[SessionSummaryEntry]:
        """Return the summaries of those sessions, without touching them."""
        summaries = await self._read_summaries(project_key, metadata_only=False)
        return [_decode_summary(session_id, stored) for session_id, stored in summaries]

    async def list_subkeys(self, key: SessionListSubkeysKey) -> list[str]:
        """List the subpaths of a session, such as those of its subagents."""
        selection = select_prefix(_MAIN_TRANSCRIPT, metadata_only=True)
        _, (objects,) = await run_async(read_ranges(self._get_group(key), [selection]))
        names = [stored.name for stored in objects if _is_own_object(stored)]
        return [subpath for name in names if (subpath := name.removeprefix(_MAIN_TRANSCRIPT))]

    async def delete(self, key: SessionKey) -> None:
        """Delete one subpath, or without one all transcripts and the summary."""
        group, name = self._get_group(key), _format_transcript_name(key)

        def is_deleted(stored: Object) -> bool:
            return _is_own_object(stored) and name in (_MAIN_TRANSCRIPT, stored.name)

        keeps_overrides = name != _MAIN_TRANSCRIPT
        deletion = delete_objects(group, is_deleted, keeps_overrides=keeps_overrides)
        await self._run_mutation(group, deletion)

    def _get_group(self, key: Mapping[str, Any]) -> GroupBase:
        if not isinstance(key, Mapping):
            raise create_type_error("key", "a dict with project_key and session_id", key)
        session_id = check_string("session_id", key.get("session_id"))
        name = _format_group_prefix(key.get("project_key")) + session_id
        return self._get_namespace(key).get_group(name)

    def _get_namespace(self, key: Mapping[str, Any]) -> Namespace:
        """A subpath cannot select another namespace than that of its session."""
        return self._router.resolve_key({name: key[name] for name in key if name != "subpath"})

    async def _run_mutation(self, group: GroupBase, operation: Operation[None]) -> None:
        key = asyncio.get_running_loop(), group._address
        async with self._locks.setdefault(key, asyncio.Lock()):
            await run_async(operation)

    def _append_batch(
        self, group: GroupBase, name: str, key: SessionKey, data: bytes
    ) -> Operation[None]:
        line = add_format_version(data, _FORMAT_VERSION) + b"\n"
        starts = range(0, len(line), _MAX_RECORD_BYTES)
        records = [line[start : start + _MAX_RECORD_BYTES] for start in starts]
        address, digest, backoff = (
            (group._address, name),
            hashlib.sha256(line).digest(),
            Backoff(group),
        )
        retried_digest, retried_offset = self._unresolved_appends.get(address, (None, 0))
        while True:
            selections = [ObjectRead(name, metadata_only=True), ObjectRead(_SUMMARY)]
            objects = (yield from _group.read(group, selections)).objects
            for stored in objects.values():
                if name in (_MAIN_TRANSCRIPT, stored.name) and not _is_own_object(stored):
                    raise ForeignObjectError.create(stored)
            offset = objects[name].trace_length if name in objects else 0
            # At an unchanged offset, both commits have one condition, so only one is applied.
            if retried_digest == digest and offset > retried_offset:
                selection = TraceRead(offset=retried_offset, limit=len(records))
                trace = (yield from _group.read(group, traces={name: selection})).traces.get(name)
                if trace and trace.records == records:
                    break
            puts = {}
            if name == _MAIN_TRANSCRIPT:
                now = yield from self._get_namespace(key).estimate_time()
                puts[_SUMMARY] = yield from _fold_summary(
                    group, objects.get(_SUMMARY), key, data, now
                )
            versions = {name: objects[name].version if name in objects else 0}
            try:
                yield from _group.commit(group, puts, {name: records}, if_object_versions=versions)
                break
            except ConflictError:
                yield from backoff.wait()
            except BaseException as error:
                # A cancellation or an interruption leaves the outcome unknown too.
                if isinstance(error, OutcomeUnknownError) or not isinstance(error, TiermemError):
                    self._unresolved_appends[address] = digest, offset
                raise
        self._unresolved_appends.pop(address, None)

    async def _read_summaries(
        self, project_key: str, *, metadata_only: bool
    ) -> list[tuple[str, Object]]:
        prefix = _format_group_prefix(project_key)
        namespace = self._get_namespace({"project_key": project_key})
        names = await run_async(namespace.list_groups(prefix))
        addresses = [namespace.get_group(name)._address for name in names]
        selections = [
            ObjectRead(_SUMMARY, metadata_only=metadata_only),
            ObjectRead(_MAIN_TRANSCRIPT, metadata_only=True),
        ]
        snapshots = []
        for batch in split_list(addresses, _READS_PER_CALL):
            reads = _client.read_many(self._client, batch, selections, touch=False)
            snapshots += await run_async(reads)
        return [
            (name.removeprefix(prefix), snapshot.objects[_SUMMARY])
            for name, snapshot in zip(names, snapshots, strict=True)
            if sum(map(_is_own_object, snapshot.objects.values())) == len(selections)
        ]


def _is_own_object(stored: Object) -> bool:
    if stored.name == _SUMMARY:
        return "mtime" in stored.metadata
    return stored.kind == "trace" and stored.name.startswith(_MAIN_TRANSCRIPT)


def _format_group_prefix(project_key: object) -> str:
    return quote(check_string("project_key", project_key), safe="") + "/"


def _format_transcript_name(key: SessionKey) -> str:
    if (subpath := key.get("subpath")) == "":
        raise InvalidArgumentError("subpath is empty; omit it for the main transcript")
    return _MAIN_TRANSCRIPT + ("" if subpath is None else check_string("subpath", subpath))


def _decode_summary(session_id: str, stored: Object) -> SessionSummaryEntry:
    data = json.loads(strip_format_version(stored, _FORMAT_VERSION))
    return {"session_id": session_id, "mtime": int(stored.metadata["mtime"]), "data": data}


def _read_batches(group: GroupBase, name: str) -> Operation[list[bytes] | None]:
    snapshot = yield from _group.read(group, [ObjectRead(name, metadata_only=True)], {name: None})
    if name not in snapshot.traces:
        return None
    lines = b"".join(snapshot.traces[name].records).splitlines()
    for line in lines:
        check_format_version(snapshot.objects[name], line[0], _FORMAT_VERSION)
    return [line[1:] for line in lines]


def _fold_summary(
    group: GroupBase, stored: Object | None, key: SessionKey, batch: bytes, now: float
) -> Operation[Put]:
    """A `batch` that does not continue the leaf may be an import, so all entries are folded."""
    previous = _decode_summary(key["session_id"], stored) if stored else None
    mtime = max(int(now * 1000), previous["mtime"] + 1 if previous else 0)
    entries, leaf = json.loads(batch), stored.metadata.get(_LEAF_KEY) if stored else ""
    if stored and (leaf is None or not continues_leaf(entries, leaf)):
        batches = (yield from _read_batches(group, _MAIN_TRANSCRIPT)) or []
        transcript = sort_after_parents(merge_batches([*batches, batch]))
        leaf = "" if transcript[-len(entries) :] == entries else None
        previous, entries = None, transcript
    summary = fold_session_summary(previous, key, entries)
    metadata = {} if leaf is None else {_LEAF_KEY: encode_leaf(entries, leaf)}
    data = add_format_version(json.dumps(summary["data"]).encode(), _FORMAT_VERSION)
    return Put(data, metadata=metadata | {"mtime": str(mtime)})
