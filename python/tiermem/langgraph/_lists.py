"""Stores a list as slices of an append-only log, so that a checkpoint adds only its new items.

Items are matched by content and never by identity, because a node may change one in place.
"""

from __future__ import annotations

import io
import pickle
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeAlias

import ormsgpack
from langchain_core.messages import AIMessage, BaseMessage, HumanMessage, SystemMessage, ToolMessage
from langgraph.checkpoint.serde.base import SerializerProtocol
from langgraph.checkpoint.serde.encrypted import EncryptedSerializer

from .._types import Object
from ._layout import Serialized, create_random_id, decode_fields

_Fingerprint: TypeAlias = bytes | Serialized

_MAX_RUN_COUNT = 64
_MESSAGE_TYPES: dict[str, type[BaseMessage]] = {
    cls.__name__: cls for cls in (AIMessage, HumanMessage, SystemMessage, ToolMessage)
}
# Subclasses are excluded, because they may have state outside their fields.
_MESSAGE_NAMES: dict[type, str] = {cls: name for name, cls in _MESSAGE_TYPES.items()}
# With these options `packb` fails for every value that it would not represent exactly.
_EXACT_TYPES_ONLY = (
    ormsgpack.OPT_PASSTHROUGH_DATACLASS
    | ormsgpack.OPT_PASSTHROUGH_DATETIME
    | ormsgpack.OPT_PASSTHROUGH_ENUM
    | ormsgpack.OPT_PASSTHROUGH_SUBCLASS
    | ormsgpack.OPT_PASSTHROUGH_TUPLE
    | ormsgpack.OPT_PASSTHROUGH_UUID
)


@dataclass(frozen=True, slots=True)
class Log:
    """A prefix of a stored log. Only its dicts change: they gain entries by item index.

    Attributes:
        message_fields: `model_fields_set` of each message that can be restored from its
            fingerprint, because that is the fingerprint of a result of the serializer.
    """

    log_id: str
    items: Sequence[Serialized] = ()
    byte_count: int = 0
    fingerprints: dict[int, _Fingerprint] = field(default_factory=dict)
    message_fields: dict[int, tuple[str, ...]] = field(default_factory=dict)

    def add_items(self, items: Sequence[Serialized]) -> Log:
        byte_count = self.byte_count + count_bytes(items)
        # Another thread may be decoding, which sets a fingerprint before its `message_fields`.
        message_fields = self.message_fields.copy()
        fingerprints = self.fingerprints.copy()
        return Log(self.log_id, [*self.items, *items], byte_count, fingerprints, message_fields)

    def add_chunks(self, chunks: Iterable[Object]) -> Log:
        return self.add_items([tuple(item) for chunk in chunks for item in decode_fields(chunk)])


class EncodedList(NamedTuple):
    """A list as `runs` of `log`, whose last items, `new_items`, are not stored yet."""

    log: Log
    runs: list[list[int]]
    new_items: list[Serialized]


def count_bytes(items: Iterable[Serialized]) -> int:
    return sum(len(data) for _, data in items)


def is_item_list(value: object) -> bool:
    """Exclude lists of numbers, such as embeddings, whose items are too small to track."""
    return type(value) is list and bool(value) and not isinstance(value[0], (int, float))


def merge_indexes(indexes: list[int]) -> list[list[int]]:
    """Return the start and end of each run of consecutive indexes."""
    if indexes and indexes == list(range(indexes[0], indexes[0] + len(indexes))):
        return [[indexes[0], indexes[-1] + 1]]
    runs: list[list[int]] = []
    for index in indexes:
        if runs and runs[-1][1] == index:
            runs[-1][1] += 1
        else:
            runs.append([index, index + 1])
    return runs


def _compute_fingerprints(serde: SerializerProtocol, items: Iterable[Any]) -> list[_Fingerprint]:
    """Return values that are equal only for equal items, if possible without the slower `serde`.

    Every put runs this loop over the whole history, so it calls no Python function.
    """
    fingerprints: list[_Fingerprint] = []
    serialize = None
    for item in items:
        name = _MESSAGE_NAMES.get(type(item))
        fields = [name, item.__dict__, item.__pydantic_extra__] if name else [item]
        try:
            fingerprints.append(ormsgpack.packb(fields, option=_EXACT_TYPES_ONLY))
        except ormsgpack.MsgpackEncodeError:
            serialize = serialize or _select_deterministic_serializer(serde)
            fingerprints.append(serialize(item))
    return fingerprints


def _select_deterministic_serializer(serde: SerializerProtocol) -> Callable[[Any], Serialized]:
    """Avoid the random nonce of a cipher. The results are only compared, and never stored."""
    while isinstance(serde, EncryptedSerializer):
        serde = serde.serde
    if serde.dumps_typed("") == serde.dumps_typed(""):
        return serde.dumps_typed

    def pickle_item(item: Any) -> Serialized:
        pickler = pickle.Pickler(buffer := io.BytesIO())
        pickler.fast = True  # The result must not depend on which equal objects are identical.
        try:
            pickler.dump(item)
        except Exception:  # The `__reduce__` method of a user's type may raise any exception.
            return serde.dumps_typed(item)
        return "fingerprint", buffer.getvalue()

    return pickle_item


def decode_list(serde: SerializerProtocol, log: Log, indexes: Sequence[int]) -> list[Any]:
    """Return new objects. A message goes through `serde` and its validation only once."""
    items = []
    for index in indexes:
        if (field_names := log.message_fields.get(index)) is not None:
            items.append(_restore_message(log.fingerprints[index], field_names))
            continue
        item = serde.loads_typed(log.items[index])
        fingerprint = log.fingerprints[index] = _compute_fingerprints(serde, [item])[0]
        if type(item) in _MESSAGE_NAMES and isinstance(fingerprint, bytes):
            log.message_fields[index] = tuple(item.model_fields_set)
        items.append(item)
    return items


def _restore_message(fingerprint: Any, field_names: Iterable[str]) -> BaseMessage:
    """Recreate a message from its fingerprint in the way that `pickle` would."""
    type_name, fields, extra_fields = ormsgpack.unpackb(fingerprint)
    message = object.__new__(_MESSAGE_TYPES[type_name])
    message.__setstate__(
        {
            "__dict__": fields,
            "__pydantic_extra__": extra_fields,
            "__pydantic_fields_set__": set(field_names),
            "__pydantic_private__": None,
        }
    )
    return message


def encode_list(
    serde: SerializerProtocol, items: Sequence[Any], log: Log | None, old_indexes: Sequence[int]
) -> EncodedList:
    """Encode `items`, reusing those of the previous list, which are at `old_indexes` of `log`.

    A new log starts when less than half of the old one is in use or the runs become too many, so
    the cost of a read stays proportional to the list.
    """
    log = log or Log(create_random_id())
    old_fingerprints = list(map(log.fingerprints.get, old_indexes))
    old_positions: dict[_Fingerprint | None, int] | None = None
    fingerprints = _compute_fingerprints(serde, items)
    # Most lists only grow, which one comparison shows.
    position = len(old_indexes) if fingerprints[: len(old_indexes)] == old_fingerprints else 0
    indexes = list(old_indexes[:position])
    new_items: list[Serialized] = []
    new_fingerprints: dict[int, _Fingerprint] = {}
    for item, fingerprint in zip(items[position:], fingerprints[position:], strict=True):
        if position < len(old_indexes) and old_fingerprints[position] != fingerprint:
            if old_positions is None:
                old_positions = {old: i for i, old in reversed(list(enumerate(old_fingerprints)))}
            position = max(position, old_positions.get(fingerprint, 0))
        if position < len(old_indexes) and old_fingerprints[position] == fingerprint:
            indexes.append(old_indexes[position])
            position += 1
        else:
            indexes.append(len(log.items) + len(new_items))
            new_fingerprints[indexes[-1]] = fingerprint
            new_items.append(serde.dumps_typed(item))
    log = log.add_items(new_items)
    log.fingerprints.update(new_fingerprints)
    runs = merge_indexes(indexes)
    if runs == [[0, len(log.items)]]:
        return EncodedList(log, runs, new_items)
    used_items = [log.items[index] for index in indexes]
    if len(runs) <= _MAX_RUN_COUNT and 2 * count_bytes(used_items) >= log.byte_count:
        return EncodedList(log, runs, new_items)
    new_log = Log(create_random_id()).add_items(used_items)
    new_log.fingerprints.update(enumerate(log.fingerprints[index] for index in indexes))
    return EncodedList(new_log, [[0, len(indexes)]], used_items)
