"""The stored form of the items of `TiermemStore`.

A LangGraph namespace is one group, named by its labels with a period after each. No label contains
a period, so a name prefix selects whole labels. An item is one object: its JSON value and unit
vectors are the data, and its times are the metadata, which a read gets without the data.
"""

from __future__ import annotations

import json
import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from datetime import datetime, timezone
from typing import Any, cast

import numpy as np
import ormsgpack
from langgraph.store.base import Item, SearchItem

from .. import _group
from .._errors import InvalidArgumentError
from .._group import GroupBase
from .._operation import Operation
from .._types import Object, Put, RangeRead
from ._layout import decode_fields, encode_fields

NAME_PREFIX = "i/"
PAGE_LENGTH = 1000
VECTOR_TYPE = np.dtype("<f4")


def format_group_name(labels: Sequence[str]) -> str:
    if isinstance(labels, str):
        raise TypeError(f"namespace is {labels!r}, but must be a tuple such as ({labels!r},)")
    return "".join(f"{label}." for label in labels)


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
    return bytes((array / (np.linalg.norm(array) or 1)).astype(VECTOR_TYPE).tobytes())


def encode_value(value: Mapping[str, Any]) -> str:
    return json.dumps(dict(value), separators=(",", ":"))


def encode_times(
    created: float, updated: float, ttl_minutes: float | None, expires: float | None
) -> dict[str, str]:
    """Encode Unix times as the metadata of an item."""
    ttl_seconds = ttl_minutes and ttl_minutes * 60
    times = {"created": created, "updated": updated, "ttl": ttl_seconds, "expires": expires}
    return {key: repr(float(time)) for key, time in times.items() if time is not None}


def encode_item(value_json: str, vectors: list[bytes], times: dict[str, str]) -> Put:
    kind: Any = "vector" if vectors else "state"
    return Put(encode_fields([value_json, vectors]), kind, metadata=times)


def get_vectors(item: Put) -> list[bytes]:
    """Return the vectors in a result of `encode_item`."""
    return ormsgpack.unpackb(cast(bytes, item.data)[1:])[1] if item.kind == "vector" else []


def list_descriptions(group: GroupBase) -> Operation[list[Object]]:
    """Describe all items without a touch. The pages may be from different versions."""
    objects: list[Object] = []
    selection = RangeRead(NAME_PREFIX, limit=PAGE_LENGTH, metadata_only=True)
    while True:
        (page,) = (yield from _group.read(group, ranges=[selection], touch=False)).ranges
        objects += page.objects
        if not page.next_cursor:
            return objects
        selection = replace(selection, cursor=page.next_cursor)


@dataclass(slots=True)
class StoredItem:
    """A decoded item of the group `group_name`."""

    group_name: str
    stored: Object
    value: dict[str, Any]
    vectors: list[bytes]
    score: float | None = None

    @classmethod
    def decode(cls, group_name: str, stored: Object) -> StoredItem:
        value_json, vectors = decode_fields(stored)
        return cls(group_name, stored, json.loads(value_json), vectors)

    def compute_score(self, query: bytes) -> float | None:
        """Return the highest similarity of `query` with a vector of the item."""
        if not self.vectors:
            return None
        if len(self.vectors[0]) != len(query):
            sizes = [len(vector) // VECTOR_TYPE.itemsize for vector in (self.vectors[0], query)]
            raise InvalidArgumentError(
                f"{self.stored.name!r} in {self.group_name!r} has {sizes[0]} dimensions, but the "
                f"query has {sizes[1]}; put the item again after changing the embedding model"
            )
        matrix = np.frombuffer(b"".join(self.vectors), VECTOR_TYPE).reshape(len(self.vectors), -1)
        scores: list[float] = (matrix @ np.frombuffer(query, VECTOR_TYPE)).tolist()
        # Format 1 accepted embeddings with NaN, which has no order.
        return max(filter(math.isfinite, scores), default=None)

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
