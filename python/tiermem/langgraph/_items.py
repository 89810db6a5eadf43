"""The stored form of the items of `TiermemStore`.

A LangGraph namespace is one group, named by its labels with a period after each. No label contains
a period, so a name prefix selects whole labels. An item is one object: its JSON value and unit
vectors are the data, and its times are the metadata, which a read gets without the data.
"""

from __future__ import annotations

import json
import math
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import datetime, timezone
from typing import Any

import numpy as np
from langgraph.store.base import Item, SearchItem

from .._errors import InvalidArgumentError
from .._types import Object, Put
from ._layout import decode_fields, encode_fields

_NAME_PREFIX = "i/"
_VECTOR_TYPE = np.dtype("<f4")


def format_group_name(labels: Sequence[str]) -> str:
    if isinstance(labels, str):
        raise TypeError(f"namespace is {labels!r}, but must be a tuple such as ({labels!r},)")
    return "".join(f"{label}." for label in labels)


def parse_labels(group_name: str) -> tuple[str, ...]:
    return tuple(group_name.split(".")[:-1])


def format_item_name(key: str) -> str:
    return _NAME_PREFIX + key


def is_live(stored: Object, now: float) -> bool:
    return "expires" not in stored.metadata or now < float(stored.metadata["expires"])


def encode_vector(vector: Sequence[float]) -> bytes:
    """Scale `vector` to unit length, so that a dot product is the cosine similarity."""
    array = np.asarray(vector, dtype=np.float64)
    if not np.isfinite(array).all():
        index = int(np.isfinite(array).argmin())
        raise InvalidArgumentError(f"an embedding has the value {array[index]} at index {index}")
    # The squares of very large or very small values would overflow or underflow in the norm.
    array = array / (np.abs(array).max(initial=0) or 1)
    return bytes((array / (np.linalg.norm(array) or 1)).astype(_VECTOR_TYPE).tobytes())


def encode_item(
    value_json: str, vectors: list[bytes], ttl_minutes: float | None, old: Object | None, now: float
) -> Put:
    created = old.metadata["created"] if old and is_live(old, now) else repr(now)
    metadata = {"created": created, "updated": repr(now)}
    if ttl_minutes is not None:
        metadata |= {"ttl": repr(ttl_minutes * 60.0), "expires": repr(now + ttl_minutes * 60.0)}
    kind: Any = "vector" if vectors else "state"
    return Put(encode_fields([value_json, vectors]), kind, metadata=metadata)


def extend_expiry(stored: Object, now: float) -> Put:
    expires = repr(now + float(stored.metadata["ttl"]))
    kind: Any = stored.kind
    return Put(stored.data, kind, metadata=stored.metadata | {"expires": expires})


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
            sizes = [len(vector) // _VECTOR_TYPE.itemsize for vector in (self.vectors[0], query)]
            raise InvalidArgumentError(
                f"{self.stored.name!r} in {self.group_name!r} has {sizes[0]} dimensions, but the "
                f"query has {sizes[1]}; put the item again after changing the embedding model"
            )
        matrix = np.frombuffer(b"".join(self.vectors), _VECTOR_TYPE).reshape(len(self.vectors), -1)
        scores: list[float] = (matrix @ np.frombuffer(query, _VECTOR_TYPE)).tolist()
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
        key = self.stored.name.removeprefix(_NAME_PREFIX)
        return {"namespace": parse_labels(self.group_name), "key": key, "value": self.value} | times
