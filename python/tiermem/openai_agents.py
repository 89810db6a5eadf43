"""A session for the OpenAI Agents SDK. It needs the extra `tiermem[openai-agents]`.

A session is one group, and an item is one object named by its index. A trace would not do, because
the SDK pops items. Every change is conditional on the group version that it read, so the order of
items is the order of commits and depends on no clock.
"""

from __future__ import annotations

import json
from contextlib import suppress
from typing import Any

from agents import SessionABC, SessionSettings, TResponseInputItem
from agents.memory.session import await_session_mutation
from agents.memory.session_settings import coerce_session_settings, resolve_session_limit

from . import _group
from ._adapter import (
    MAX_COUNT,
    Namespace,
    add_format_version,
    read_ranges,
    select_prefix,
    strip_format_version,
)
from ._client import AsyncClient, Client
from ._errors import ConflictError
from ._operation import Operation, run_async
from ._types import Object, RangeRead

__all__ = ["TiermemSession"]


def _decode_item(stored: Object) -> TResponseInputItem:
    item: TResponseInputItem = json.loads(strip_format_version(stored))
    return item


class TiermemSession(SessionABC):
    """The history of one conversation, in the group `session_id` of `namespace`."""

    def __init__(
        self,
        session_id: str,
        client: Client | AsyncClient,
        *,
        namespace: str = "openai-agents",
        session_settings: SessionSettings | dict[str, Any] | None = None,
    ) -> None:
        self.session_id = session_id
        self.session_settings = coerce_session_settings(session_settings or {})
        self._group = Namespace(client, namespace).get_group(session_id)

    async def get_items(self, limit: int | None = None) -> list[TResponseInputItem]:
        """Return the newest `limit` items, oldest first. A negative `limit` returns all."""
        limit = resolve_session_limit(limit, self.session_settings)
        if limit == 0:
            return []
        return [_decode_item(stored) for stored in await run_async(self._read_items(limit))]

    async def add_items(self, items: list[TResponseInputItem]) -> None:
        """Append `items` atomically."""
        values = [add_format_version(json.dumps(item).encode()) for item in items]
        if values:
            await await_session_mutation(run_async(self._append_values(values)))

    async def pop_item(self) -> TResponseInputItem | None:
        """Remove and return the newest item. Concurrent callers get different items."""
        return await await_session_mutation(run_async(self._pop_item()))

    async def clear_session(self) -> None:
        """Delete the group."""
        await await_session_mutation(run_async(_group.delete(self._group)))

    def _read_items(self, limit: int | None) -> Operation[list[Object]]:
        if limit is not None and 0 < limit <= MAX_COUNT:
            return (yield from self._read_tail(limit))[1]
        _, (objects,) = yield from read_ranges(self._group, [select_prefix("")])
        return objects if limit is None or limit < 0 else objects[-limit:]

    def _read_tail(
        self, item_count: int, *, metadata_only: bool = False
    ) -> Operation[tuple[int, list[Object]]]:
        selection = RangeRead(reverse=True, limit=item_count, metadata_only=metadata_only)
        snapshot = yield from _group.read(self._group, ranges=[selection])
        return snapshot.version, snapshot.ranges[0].objects[::-1]

    def _append_values(self, values: list[bytes]) -> Operation[None]:
        while True:
            version, tail = yield from self._read_tail(1, metadata_only=True)
            first_index = int(tail[0].name) + 1 if tail else 0
            puts = {f"{index:012}": value for index, value in enumerate(values, first_index)}
            with suppress(ConflictError):
                yield from _group.commit(self._group, puts, if_version=version)
                return

    def _pop_item(self) -> Operation[TResponseInputItem | None]:
        while True:
            version, tail = yield from self._read_tail(1)
            if not tail:
                return None
            item = _decode_item(tail[0])
            with suppress(ConflictError):
                yield from _group.commit(self._group, deletes=[tail[0].name], if_version=version)
                return item
