"""The stored form of the items of `TiermemStore`.

A LangGraph namespace is one group, named by its labels with a period after each. No label contains
a period, so a name prefix selects whole labels. An item is one object: its JSON value is the data,
and its times are the metadata, which a read gets without the data. Its unit vectors are its
embeddings, and its attributes repeat the value and the expiry time for filters.

The formats 1 to 3 have no search fields. Their data is the value and the vectors.
"""

from __future__ import annotations

import json
import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from datetime import datetime, timezone
from typing import Any, TypeVar

import numpy as np
import ormsgpack
from langgraph.store.base import Item, SearchItem

from .._adapter import MAX_COUNT, strip_format_version
from .._errors import InvalidArgumentError
from .._group import GroupBase
from .._operation import Operation
from .._own_objects import ForeignObjectError, read_inventory
from .._types import Object, Put, RangeRead
from ._layout import encode_fields
from .migration._serde import compute_digest

NAME_PREFIX = "i/"
PAGE_LENGTH = 1000
VALUE_KEY, EXPIRY_KEY = "v", "e"
"""The attributes of an item."""
ITEMS_PER_COMMIT = MAX_COUNT * 2 // 5
"""An item needs a put and a condition, and a commit also has operations for tags."""

_Element = TypeVar("_Element")

_FORMAT_VERSION = 4
_VECTOR_TYPE = np.dtype("<f4")
_MAX_BATCH_BYTES = 48 << 20
"""The search fields of a commit must fit into one message."""
_MAX_ATTRIBUTE_CHARACTERS = 16_000
_MAX_ATTRIBUTE_DEPTH = 100
_MAX_EXACT_NUMBER = 2**63 - 1


def format_group_name(labels: Sequence[str]) -> str:
    if isinstance(labels, str):
        raise TypeError(f"namespace is {labels!r}, but must be a tuple such as ({labels!r},)")
    return "".join(f"{label}." for label in labels)


def is_group_name(name: str) -> bool:
    """Return whether `name` can be a result of `format_group_name` for an item."""
    return name.endswith(".")


def is_item(stored: Object) -> bool:
    """Return whether `stored` is an item of any format. Those of TypeScript name their format."""
    has_times = "created" in stored.metadata and "updated" in stored.metadata
    return stored.name.startswith(NAME_PREFIX) and has_times and "format" not in stored.metadata


def check_items(objects: Iterable[Object]) -> None:
    for stored in objects:
        if not is_item(stored):
            raise ForeignObjectError.create(stored)


def parse_labels(group_name: str) -> tuple[str, ...]:
    return tuple(group_name.split(".")[:-1])


def format_item_name(key: str) -> str:
    return NAME_PREFIX + key


def encode_vector(vector: Sequence[float]) -> bytes:
    """Scale `vector` to unit length, so that a dot product is the cosine similarity."""
    array = np.asarray(vector, dtype=np.float64)
    if not np.isfinite(array).all():
        index = int(np.isfinite(array).argmin())
        raise InvalidArgumentError(f"an embedding has the value {array[index]} at index {index}")
    # The squares of very large or very small values would overflow or underflow in the norm.
    array = array / (np.abs(array).max(initial=0) or 1)
    return bytes((array / (np.linalg.norm(array) or 1)).astype(_VECTOR_TYPE).tobytes())


def decode_vector(data: bytes) -> Any:
    return np.frombuffer(data, _VECTOR_TYPE)


def encode_value(value: Mapping[str, Any]) -> str:
    return json.dumps(dict(value), separators=(",", ":"))


def encode_times(
    created: float, updated: float, ttl_minutes: float | None, expires: float | None
) -> dict[str, str]:
    """Encode Unix times as the metadata of an item."""
    ttl_seconds = ttl_minutes and ttl_minutes * 60
    times = {"created": created, "updated": updated, "ttl": ttl_seconds, "expires": expires}
    return {key: repr(float(time)) for key, time in times.items() if time is not None}


def is_exact_json(value: object, max_depth: int, max_value_count: int) -> bool:
    """Return whether `value` is small, and the cluster compares all its parts as Python does."""
    pending, value_count, character_count = [(value, 0)], 0, 0
    while pending:
        part, depth = pending.pop()
        if isinstance(part, (dict, list, tuple)):
            parts = [*part, *part.values()] if isinstance(part, dict) else part
            pending += ((child, depth + 1) for child in parts)
            is_exact = not isinstance(part, dict) or all(isinstance(key, str) for key in part)
        elif isinstance(part, str):
            character_count += len(part)
            is_exact = part.encode(errors="ignore").decode() == part
        else:
            is_number = isinstance(part, (int, float)) and abs(part) <= _MAX_EXACT_NUMBER
            is_exact = is_number or part is None
        value_count += 1
        is_small = value_count <= max_value_count and character_count <= _MAX_ATTRIBUTE_CHARACTERS
        if not (is_exact and is_small and depth <= max_depth):
            return False
    return True


def measure_search_fields(value_json: str, vectors: list[bytes]) -> int:
    return min(len(value_json), _MAX_ATTRIBUTE_CHARACTERS) + sum(map(len, vectors))


def split_batches(
    elements: Iterable[_Element], measure_bytes: Callable[[_Element], int]
) -> list[list[_Element]]:
    """Divide items into commits. `measure_bytes` bounds the size of their search fields."""
    batches: list[list[_Element]] = []
    batch_bytes = 0
    for element in elements:
        if not batches or len(batches[-1]) == ITEMS_PER_COMMIT or batch_bytes >= _MAX_BATCH_BYTES:
            batches.append([])
            batch_bytes = 0
        batches[-1].append(element)
        batch_bytes += measure_bytes(element)
    return batches


def encode_item(
    value_json: str, vectors: list[bytes], times: dict[str, str], digest: str | None = None
) -> Put:
    """`digest` replaces the result of `compute_content_digest` for this item."""
    # Format 1 accepted embeddings with NaN, which have no score.
    arrays = [array for array in map(decode_vector, vectors) if np.isfinite(array).all()]
    return create_put(encode_fields([value_json, digest], _FORMAT_VERSION), arrays, times)


def encode_copied_item(value_json: str, vectors: list[bytes], times: dict[str, str]) -> Put:
    """As `encode_item`, with the digest that the migration ledgers of earlier releases have."""
    digest = compute_content_digest(encode_fields([value_json, vectors]), times)
    return encode_item(value_json, vectors, times, digest)


def create_put(data: bytes, embeddings: list[Any], times: dict[str, str]) -> Put:
    """Derive the search fields for the `data` of an item."""
    attributes: dict[str, Any] = {EXPIRY_KEY: float(times["expires"])} if "expires" in times else {}
    if len(value_json := _decode_data(data)[0]) <= _MAX_ATTRIBUTE_CHARACTERS:
        value = json.loads(value_json)
        if is_exact_json(value, _MAX_ATTRIBUTE_DEPTH, len(value_json)):
            attributes[VALUE_KEY] = value
    return Put(
        data,
        "vector" if embeddings else "state",
        metadata=times,
        embedding=embeddings or None,
        attributes=attributes,
        allow_mixed_dimensions=True,
    )


def _decode_data(data: bytes) -> Any:
    return ormsgpack.unpackb(memoryview(data)[1:])


def decode_value(data: bytes) -> Any:
    """Return the value in the `data` of an item of any format."""
    return json.loads(_decode_data(data)[0])


def has_old_format(stored: Object) -> bool:
    return is_item(stored) and stored.data[:1] < bytes([_FORMAT_VERSION])


def upgrade_item(stored: Object) -> Put:
    value_json, vectors = ormsgpack.unpackb(strip_format_version(stored, _FORMAT_VERSION))
    digest = compute_content_digest(stored.data, stored.metadata)
    return encode_item(value_json, vectors, stored.metadata, digest)


def score_old_item(item: StoredItem, query: bytes) -> float | None:
    """Return the best cosine similarity of an item of the formats 1 to 3, as the cluster would."""
    return score_embeddings(item, map(decode_vector, _decode_data(item.stored.data)[1]), query)


def score_embeddings(item: StoredItem, embeddings: Iterable[Any], query: bytes) -> float | None:
    """Return the best cosine similarity among the unit vectors `embeddings` of `item`."""
    query_vector, scores = decode_vector(query), []
    for embedding in embeddings:
        if len(embedding) != len(query_vector):
            raise InvalidArgumentError(
                f'the embedding of "{item.stored.name}" in group "{item.group_name}" has '
                f"{len(embedding)} dimensions, but the query has {len(query_vector)}"
            )
        scores.append(float(np.asarray(embedding, _VECTOR_TYPE) @ query_vector))
    return max(filter(math.isfinite, scores), default=None)


def compute_content_digest(data: bytes, times: Mapping[str, str]) -> str:
    """Digest all that a refresh of the TTL keeps. An upgrade of the format does not change it."""
    stored_digest: str | None = _decode_data(data)[1] if data[0] == _FORMAT_VERSION else None
    content = [data, times["updated"], times.get("ttl"), "expires" in times]
    return stored_digest or compute_digest(content).hex()


def list_descriptions(group: GroupBase) -> Operation[list[Object]]:
    """Describe all items without a touch. The pages may be from different versions."""
    _, objects = yield from read_inventory(group, RangeRead(NAME_PREFIX, limit=PAGE_LENGTH))
    return list(filter(is_item, objects))


@dataclass(slots=True)
class StoredItem:
    """A decoded item of the group `group_name`."""

    group_name: str
    stored: Object
    value: dict[str, Any]
    score: float | None

    @classmethod
    def decode(cls, group_name: str, stored: Object, score: float | None = None) -> StoredItem:
        value_json, _ = ormsgpack.unpackb(strip_format_version(stored, _FORMAT_VERSION))
        return cls(group_name, stored, json.loads(value_json), score)

    def create_item(self) -> Item:
        return Item(**self._collect_fields())

    def create_search_item(self) -> SearchItem:
        return SearchItem(**self._collect_fields(), score=self.score)

    def _collect_fields(self) -> dict[str, Any]:
        times = {
            f"{event}_at": datetime.fromtimestamp(float(self.stored.metadata[event]), timezone.utc)
            for event in ("created", "updated")
        }
        key = self.stored.name.removeprefix(NAME_PREFIX)
        return {"namespace": parse_labels(self.group_name), "key": key, "value": self.value} | times
