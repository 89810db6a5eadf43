"""A compact copy of the vectors of one group, from which a search bounds the score of each item.

    x/          the state; its cursor is the last item that an unfinished build has covered
    x/s/SLOT    the rows of a recent commit, or no data if the slot is free
    x/p/ID      a page with the rows of many commits

A row is an item name, a vector in 8-bit integers, its scale, and the norm of its rounding error.
For a unit query, that norm bounds the error of the score. The commit that changes an item also
changes its rows. One that only adds items deletes no object, because that would start an erasure.
"""

from __future__ import annotations

import secrets
import zlib
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from .._adapter import split_list
from .._types import Object, Put
from . import _layout as layout
from ._items import VECTOR_TYPE

PREFIX = STATE_NAME = "x/"
SLOTS_PREFIX, PAGES_PREFIX = "x/s/", "x/p/"

_SLOT_NAMES = [f"{SLOTS_PREFIX}{index:02}" for index in range(63)]
_MIN_PAGE_LENGTH, _MAX_PAGE_LENGTH = 32, 128
_CURSOR_KEY = "cursor"
_DIGESTS_KEY = "items"
"""The metadata key by which a commit finds the pages of an item without reading their data."""


class _Row(NamedTuple):
    name: str
    scale: float
    error: float
    codes: bytes


class ScoreBounds(NamedTuple):
    """The rows of an index by falling upper bound. An item has one row for each of its vectors."""

    names: list[str]
    upper_bounds: list[float]
    lower_bounds: list[float]


def encode_state(cursor: str | None) -> dict[str, Put]:
    """Return the state of an index that is complete, or whose build has reached `cursor`."""
    return {STATE_NAME: layout.encode_marker({} if cursor is None else {_CURSOR_KEY: cursor})}


def get_build_cursor(state: Object | None) -> str | None:
    """Return the name after which items may lack their rows, or `None` for a complete index."""
    return layout.decode_marker(state).get(_CURSOR_KEY) if state else ""


def _compute_digest(name: str) -> str:
    return f"{zlib.crc32(name.encode()):x}"


def _quantize_vectors(name: str, vectors: Iterable[bytes]) -> Iterable[_Row]:
    for data in vectors:
        vector = np.frombuffer(data, VECTOR_TYPE).astype(np.float64)
        if np.isfinite(vector).all():
            scale = float(np.abs(vector).max(initial=0)) / 127 or 1.0
            codes = np.rint(vector / scale)
            error = float(np.linalg.norm(vector - codes * scale))
            yield _Row(name, scale, error, codes.astype(np.int8).tobytes())


def _encode_page(rows: Sequence[_Row]) -> Put:
    """Encode one block of columns for each dimension count."""
    blocks = []
    for dimension_count in sorted({len(row.codes) for row in rows}):
        block = [row for row in rows if len(row.codes) == dimension_count]
        names, scales, errors, codes = zip(*block, strict=True)
        blocks.append([names, scales, errors, b"".join(codes)])
    digests = " ".join({_compute_digest(row.name) for row in rows})
    return Put(layout.encode_fields(blocks), "vector", metadata={_DIGESTS_KEY: digests})


def _decode_rows(page: Object) -> Iterable[_Row]:
    for names, scales, errors, codes in layout.decode_fields(page) if page.data else ():
        size = len(codes) // len(names)
        row_codes = [codes[index * size : (index + 1) * size] for index in range(len(names))]
        yield from map(_Row, names, scales, errors, row_codes)


class IndexUpdate:
    """Plans the changes of the index for one commit, without I/O.

    Args:
        descriptions: The slots without their data, and also the pages if names are removed.
        removed_names: The items whose rows become obsolete.
        added: The vectors of the new items by name.

    Attributes:
        source_names: The objects whose data `plan_changes` needs.
    """

    def __init__(
        self,
        descriptions: Iterable[Object],
        removed_names: Collection[str],
        added: Mapping[str, Iterable[bytes]],
    ) -> None:
        self._objects = {stored.name: stored for stored in descriptions}
        self._removed_names = set(removed_names)
        self._rows = [row for item in added.items() for row in _quantize_vectors(*item)]
        digests = set(map(_compute_digest, removed_names))
        self.source_names = {
            name
            for name, stored in self._objects.items()
            if digests and not digests.isdisjoint(stored.metadata.get(_DIGESTS_KEY, "").split())
        }
        used_names = {name for name, stored in self._objects.items() if stored.size}
        self._free_slots = sorted(set(_SLOT_NAMES) - (used_names - self.source_names))
        if not self._free_slots and (self._rows or self.source_names):
            self.source_names |= set(_SLOT_NAMES)
            self._free_slots = _SLOT_NAMES

    def plan_changes(self, sources: Iterable[Object]) -> dict[str, Put | None]:
        """Return the new value of each changed object, or `None` to delete it."""
        changes: dict[str, Put | None] = {}
        rows = list(self._rows)
        for source in sources:
            kept = [row for row in _decode_rows(source) if row.name not in self._removed_names]
            is_slot = source.name.startswith(SLOTS_PREFIX)
            if len(kept) >= _MIN_PAGE_LENGTH:
                changes[source.name] = _encode_page(kept)
            else:
                changes[source.name] = layout.encode_marker({}) if is_slot else None
                rows += kept
        for page_rows in split_list(rows, _MAX_PAGE_LENGTH):
            # Concurrent writers rarely choose the same slot.
            name = secrets.choice(self._free_slots)
            if len(page_rows) >= _MIN_PAGE_LENGTH:
                name = PAGES_PREFIX + layout.create_random_id()
            changes[name] = _encode_page(page_rows)
        return changes

    def list_conditions(self, changed_names: Iterable[str]) -> dict[str, int]:
        return {
            name: self._objects[name].version if name in self._objects else 0
            for name in changed_names
        }


def compute_bounds(objects: Iterable[Object], query_data: bytes) -> ScoreBounds:
    """Bound the cosine similarity of each row. A row of another dimension count has no bounds."""
    query = np.frombuffer(query_data, VECTOR_TYPE)
    names: list[str] = []
    scales: list[float] = []
    errors: list[float] = []
    products: list[Any] = [np.zeros(0, VECTOR_TYPE)]
    for stored in objects:
        blocks = layout.decode_fields(stored) if stored.data else ()
        for block_names, block_scales, block_errors, codes in blocks:
            matrix = np.frombuffer(codes, np.int8).reshape(len(block_names), -1)
            names += block_names
            scales += block_scales
            if matrix.shape[1] == len(query):
                errors += block_errors
                products.append(matrix.astype(VECTOR_TYPE) @ query)
            else:
                errors += [np.inf] * len(matrix)
                products.append(np.zeros(len(matrix), VECTOR_TYPE))
    estimates = np.concatenate(products) * np.array(scales)
    # Both this product and that of the exact score are sums in single precision.
    margins = np.array(errors) + 2 * len(query) * np.finfo(VECTOR_TYPE).eps
    order = np.argsort(-(estimates + margins))
    return ScoreBounds(
        [names[index] for index in order.tolist()],
        (estimates + margins)[order].tolist(),
        (estimates - margins)[order].tolist(),
    )
