"""Copies the items of one store namespace with their times and vectors, and verifies the copy."""

from __future__ import annotations

import json
from collections.abc import Iterator, Mapping
from typing import Any

from ... import _group
from ..._adapter import Namespace, preserve_age
from ..._client import Client
from ..._errors import TiermemError
from ..._group import GroupBase
from ..._operation import run_blocking
from ..._types import Object, Put
from .. import _items as items
from .._store_writes import Changes, update_items
from ._source import Source, decode_embedding, decode_time


def import_items(source: Source, client: Client, namespace: str, prefix: str) -> bool:
    """Copy the items whose labels, joined by periods, are `prefix`. Return whether any changed."""
    (row,) = source.fetch_rows("SELECT max(updated_at) AS time FROM store WHERE prefix = ?", prefix)
    if row["time"] is None:
        return False
    group = client.group(namespace, items.format_group_name(prefix.split(".")))
    target = preserve_age(group, last_access_time=decode_time(row["time"]))
    now, _ = run_blocking(Namespace(client, namespace).get_cluster_time())
    copied_counts = [_import_page(target, page) for page in _read_pages(source, prefix, now)]
    return any(copied_counts)


def _read_pages(source: Source, prefix: str, now: float) -> Iterator[dict[str, Put]]:
    """Yield the items that have not expired."""
    has_vectors = bool(source.list_columns("store_vectors"))
    query = "SELECT * FROM store WHERE prefix = ? AND key {} ? ORDER BY key LIMIT ?"
    rows = source.fetch_rows(query.format(">="), prefix, "", items.PAGE_LENGTH)
    while rows:
        vectors: dict[str, list[bytes]] = {}
        if has_vectors:
            for row in source.fetch_rows(
                "SELECT key, embedding FROM store_vectors WHERE prefix = ? AND key BETWEEN ? AND ? "
                "AND embedding IS NOT NULL ORDER BY field_name",
                *(prefix, rows[0]["key"], rows[-1]["key"]),
            ):
                vector = items.encode_vector(decode_embedding(row["embedding"]))
                vectors.setdefault(row["key"], []).append(vector)
        yield {
            items.format_item_name(row["key"]): _encode_row(row, vectors.get(row["key"], []))
            for row in rows
            if not row.get("expires_at") or decode_time(row["expires_at"]) > now
        }
        rows = source.fetch_rows(query.format(">"), prefix, rows[-1]["key"], items.PAGE_LENGTH)


def _encode_row(row: dict[str, Any], vectors: list[bytes]) -> Put:
    value = row["value"] if isinstance(row["value"], dict) else json.loads(row["value"])
    created, updated = decode_time(row["created_at"]), decode_time(row["updated_at"])
    expires = decode_time(row["expires_at"]) if row.get("expires_at") else None
    # PostgreSQL rounds a TTL to whole minutes, and a refresh by 0 would expire the item at once.
    times = items.encode_times(created, updated, row.get("ttl_minutes") or None, expires)
    return items.encode_item(items.encode_value(value), vectors, times)


def _import_page(group: GroupBase, puts: dict[str, Put]) -> int:
    """Put the items that are absent or older in `group`, and return their count."""

    def is_current(stored: Object) -> bool:
        put = puts[stored.name]
        actual, expected = (
            (float(times["updated"]), float(times.get("expires", 0)))
            for times in (stored.metadata, put.metadata or {})
        )
        return actual > expected or (actual == expected and stored.data == put.data)

    def read_outdated_versions() -> dict[str, int]:
        found = run_blocking(_group.read(group, puts)).objects
        outdated = {
            name: stored.version for name, stored in found.items() if not is_current(stored)
        }
        return outdated | {name: 0 for name in puts if name not in found}

    def select_puts(old: Mapping[str, Object]) -> Changes:
        """Leave out an item that the application has changed since the comparison."""
        versions = {name: stored.version for name, stored in old.items()}
        return {name: puts[name] for name in outdated if versions.get(name, 0) == outdated[name]}

    if outdated := read_outdated_versions():
        run_blocking(update_items(group, list(outdated), select_puts))
        if names := read_outdated_versions():
            raise TiermemError(f"the item {min(names)!r} differs after the copy")
    return len(outdated)
