"""Compares items by content and never by identity, because a node may change one in place."""

from __future__ import annotations

import functools
import io
import pickle
from collections.abc import Callable, Iterable
from typing import Any

import ormsgpack
from langchain_core.messages import AIMessage, BaseMessage, HumanMessage, SystemMessage, ToolMessage
from langgraph.checkpoint.serde.base import SerializerProtocol
from langgraph.checkpoint.serde.encrypted import EncryptedSerializer

from ._layout import Serialized
from ._log import Fingerprint, Log
from ._trees import Bracket
from ._values import deserialize_value, serialize_value

_BRACKETS = {bracket.value: bracket for bracket in Bracket}
_MESSAGE_TYPES: dict[str, type[BaseMessage]] = {
    cls.__name__: cls for cls in (AIMessage, HumanMessage, SystemMessage, ToolMessage)
}
# Subclasses are excluded, because they may have state outside their fields.
_MESSAGE_NAMES: dict[type, str] = {cls: name for name, cls in _MESSAGE_TYPES.items()}
_UNKNOWN_FINGERPRINT: Fingerprint = ("tiermem-unknown", b"")
# With these options `packb` fails for every value that it would not represent exactly.
_EXACT_TYPES_ONLY = (
    ormsgpack.OPT_PASSTHROUGH_DATACLASS
    | ormsgpack.OPT_PASSTHROUGH_DATETIME
    | ormsgpack.OPT_PASSTHROUGH_ENUM
    | ormsgpack.OPT_PASSTHROUGH_SUBCLASS
    | ormsgpack.OPT_PASSTHROUGH_TUPLE
    | ormsgpack.OPT_PASSTHROUGH_UUID
)


def serialize_item(serde: SerializerProtocol, item: Any) -> Serialized:
    return (item.value, b"") if type(item) is Bracket else serialize_value(serde, item)


def serialize_new_item(
    serde: SerializerProtocol, item: Any, fingerprint: Fingerprint
) -> tuple[Serialized, Fingerprint]:
    """Return the data of `item` and their fingerprint, although a node may be changing `item`.

    No put reuses the data if `item` differs from `fingerprint` before or after `serde` runs.
    """
    was_equal = compute_fingerprints(serde, [item]) == [fingerprint]
    serialized = serialize_item(serde, item)
    is_unchanged = was_equal and compute_fingerprints(serde, [item]) == [fingerprint]
    return serialized, fingerprint if is_unchanged else _UNKNOWN_FINGERPRINT


def compute_fingerprints(serde: SerializerProtocol, items: Iterable[Any]) -> list[Fingerprint]:
    """Return values that are equal only for equal items, if possible without the slower `serde`.

    Every put runs this loop over the whole history, so it calls no Python function.
    """
    fingerprints: list[Fingerprint] = []
    serialize = None
    for item in items:
        name = _MESSAGE_NAMES.get(type(item))
        fields = [name, item.__dict__, item.__pydantic_extra__] if name else [item]
        try:
            fingerprints.append(ormsgpack.packb(fields, option=_EXACT_TYPES_ONLY))
        except ormsgpack.MsgpackEncodeError:
            serialize = serialize or _select_deterministic_serializer(serde)
            is_bracket = type(item) is Bracket
            fingerprints.append(serialize_item(serde, item) if is_bracket else serialize(item))
    return fingerprints


def _select_deterministic_serializer(serde: SerializerProtocol) -> Callable[[Any], Serialized]:
    """Avoid the random nonce of a cipher. The results are only compared, and never stored."""
    while isinstance(serde, EncryptedSerializer):
        serde = serde.serde
    if serde.dumps_typed("") == serde.dumps_typed(""):
        return functools.partial(serialize_value, serde)

    def pickle_item(item: Any) -> Serialized:
        pickler = pickle.Pickler(buffer := io.BytesIO())
        pickler.fast = True  # The result must not depend on which equal objects are identical.
        try:
            pickler.dump(item)
        except Exception:  # The `__reduce__` method of a user's type may raise any exception.
            return serde.dumps_typed(item)
        return "fingerprint", buffer.getvalue()

    return pickle_item


def decode_items(serde: SerializerProtocol, log: Log, indexes: range) -> list[Any]:
    """Return new objects. A message goes through `serde` and its validation only once."""
    items, loaded = [], {}
    for index in indexes:
        if (field_names := log.message_fields.get(index)) is not None:
            item: Any = _restore_message(log.fingerprints[index], field_names)
        else:
            serialized = log.items[index]
            bracket = _BRACKETS.get(serialized[0])
            item = loaded[index] = bracket or deserialize_value(serde, serialized)
        items.append(item)
    fingerprints = compute_fingerprints(serde, loaded.values())
    for (index, item), fingerprint in zip(loaded.items(), fingerprints, strict=True):
        log.fingerprints[index] = fingerprint
        if type(item) in _MESSAGE_NAMES and type(fingerprint) is bytes:
            log.message_fields[index] = tuple(item.__pydantic_fields_set__)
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
