"""Stores a list of items as slices of logs, so that a value adds only the items that are new.

A value appends to its own log, which it inherits from the previous value of its channel. Without a
previous value, it borrows the items that it has in common with other channels. That is how the
input, the state and the output of a subgraph share the messages of the parent graph.
"""

from __future__ import annotations

import bisect
import functools
import itertools
import math
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

from langgraph.checkpoint.serde.base import SerializerProtocol

from ._fingerprints import compute_fingerprints, serialize_new_item
from ._layout import Channel, Serialized, Slice
from ._log import Fingerprint, Log, count_bytes, merge_logs

_MIN_SLICE_LIMIT = 64
_MIN_REPEATED_COUNT = 4


class Source(NamedTuple):
    """A stored value whose items a new value may use, and its logs by ID."""

    channel: Channel
    logs: Mapping[str, Log]


class EncodedList(NamedTuple):
    """A list as `slices` of `borrowed_logs`, and of `own_log` extended by `new_items`."""

    own_log: Log
    borrowed_logs: dict[str, Log]
    slices: list[Slice]
    new_items: list[Serialized]
    new_fingerprints: list[Fingerprint]


def encode_list(
    serde: SerializerProtocol, items: Sequence[Any], own_log: Log, sources: Sequence[Source]
) -> EncodedList:
    """Encode `items` with as many items of `sources` as possible."""
    old_fingerprints: list[Fingerprint | None] = []
    old_slices: list[Slice] = []
    logs: dict[str, Log] = {}
    for channel, source_logs in sources:
        merge_logs(logs, source_logs)
        for old in channel.list_slices():
            old_slices.append(old)
            old_fingerprints += map(source_logs[old.log_id].fingerprints.get, old.get_indexes())
    fingerprints = compute_fingerprints(serde, items)
    matcher = _Matcher(old_fingerprints, old_slices)
    encoded = EncodedList(own_log, {}, [], [], [])
    index = 0
    while index < len(items):
        part = matcher.match_items(fingerprints, index)
        if part is None:
            start = len(own_log.items) + len(encoded.new_items)
            part = Slice(own_log.log_id, start, start + 1)
            data, fingerprints[index] = serialize_new_item(serde, items[index], fingerprints[index])
            encoded.new_items.append(data)
            encoded.new_fingerprints.append(fingerprints[index])
        elif part.log_id != own_log.log_id:
            encoded.borrowed_logs[part.log_id] = logs[part.log_id]
        append_slice(encoded.slices, part)
        index += part.end - part.start
    return _compact_if_scattered(encoded, fingerprints)


def append_slice(slices: list[Slice], part: Slice) -> None:
    """Append `part`, and merge it with the last slice if it continues that."""
    if slices and (slices[-1].log_id, slices[-1].end) == (part.log_id, part.start):
        part = Slice(part.log_id, slices.pop().start, part.end)
    slices.append(part)


def _compact_if_scattered(encoded: EncodedList, fingerprints: list[Fingerprint]) -> EncodedList:
    """Start a new log if less than half of the logs is in use, or if the slices are too many.

    The first rule keeps the cost of a read proportional to the value. Every record repeats the
    slices, so their limit balances that cost against the cost of a copy.
    """
    own_log, borrowed_logs, slices, new_items, _ = encoded
    if slices == [Slice(own_log.log_id, 0, len(own_log.items) + len(new_items))]:
        return encoded
    items_by_log = {log_id: log.items for log_id, log in borrowed_logs.items()}
    items_by_log[own_log.log_id] = [*own_log.items, *new_items]
    used_items = [item for log_id, start, end in slices for item in items_by_log[log_id][start:end]]
    used_bytes = count_bytes(used_items)
    log_bytes = sum(log.byte_count for log in [own_log, *borrowed_logs.values()])
    slice_limit = max(_MIN_SLICE_LIMIT, math.isqrt(used_bytes) // 2)
    if len(slices) <= slice_limit and 2 * used_bytes >= log_bytes + count_bytes(new_items):
        return encoded
    log = Log()
    return EncodedList(log, {}, [Slice(log.log_id, 0, len(used_items))], used_items, fingerprints)


class _Matcher:
    """Finds runs of new items among the old items, which are the concatenation of `slices`."""

    def __init__(self, fingerprints: list[Fingerprint | None], slices: list[Slice]) -> None:
        self._fingerprints, self._slices = fingerprints, slices
        self._slice_ends = list(itertools.accumulate(end - start for _, start, end in slices))
        self._position = 0

    @functools.cached_property
    def _first_positions(self) -> dict[Fingerprint | None, int]:
        positions = range(len(self._fingerprints))
        return dict(zip(reversed(self._fingerprints), reversed(positions), strict=True))

    def match_items(self, new: list[Fingerprint], index: int) -> Slice | None:
        """Return a slice with the items of `new` from `index`, preferably after the last match."""
        old, position = self._fingerprints, self._position
        if old[position : position + 1] != [new[index]]:
            window = new[index : index + _MIN_REPEATED_COUNT]
            if position == len(old) and len(window) < _MIN_REPEATED_COUNT:
                return None
            position = self._first_positions.get(new[index], -1)
            # A reference to a single earlier item would add a slice to all later records.
            is_repeated = old[position : position + _MIN_REPEATED_COUNT] == window
            if position < 0 or (position < self._position and not is_repeated):
                return None
        slice_index = bisect.bisect_right(self._slice_ends, position)
        count = min(self._slice_ends[slice_index] - position, len(new) - index)
        # Most lists only grow, which one comparison shows.
        if old[position : position + count] != new[index : index + count]:
            count = next(n for n in range(count) if old[position + n] != new[index + n])
        self._position = position + count
        log_id, _, end = self._slices[slice_index]
        start = end - (self._slice_ends[slice_index] - position)
        return Slice(log_id, start, start + count)
