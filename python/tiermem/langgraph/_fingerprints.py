"""Compares list items by their fingerprints, so that a put serializes only the new ones.

A node may change an item in place at any time, even while a background put serializes it. The
fingerprint of stored data therefore never comes from a second access to the live item.
"""

from __future__ import annotations

import functools
import io
import pickle
from collections.abc import Callable, Iterable
from contextlib import suppress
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
_PICKLE_TYPE = "tiermem-fingerprint"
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


def serialize_new_item(
    serde: SerializerProtocol, item: Any, fingerprint: Fingerprint
) -> tuple[Serialized, Fingerprint]:
    """Return the data of `item`, whose fingerprint was `fingerprint`, and that of those data."""
    if isinstance(fingerprint, bytes):
        item = _copy_plain_value(item)
        (fingerprint,) = compute_fingerprints(serde, [item])
    if isinstance(fingerprint, bytes):
        return serialize_value(serde, item), fingerprint
    if type(item) is Bracket:
        return fingerprint, fingerprint
    if _is_deterministic(inner := _strip_encryption(serde)):
        return fingerprint if inner is serde else _encrypt_data(serde, fingerprint), fingerprint
    serialized = serialize_value(serde, item)
    is_verified = _matches_pickle(serde, serialized, fingerprint)
    return serialized, fingerprint if is_verified else _UNKNOWN_FINGERPRINT


def _copy_plain_value(value: Any) -> Any:
    """Copy the mutable types that a fingerprint in MessagePack can have, and no user's type."""
    if type(value) is dict:
        return {key: _copy_plain_value(child) for key, child in value.copy().items()}
    if type(value) is list:
        return list(map(_copy_plain_value, value.copy()))
    if type(value) in _MESSAGE_NAMES:
        message = object.__new__(type(value))
        message.__setstate__(_copy_plain_value(value.__getstate__()))
        return message
    return type(value)(bytes(value)) if type(value) in (bytearray, memoryview) else value


def _is_deterministic(serde: SerializerProtocol) -> bool:
    return serde.dumps_typed("") == serde.dumps_typed("")


def _strip_encryption(serde: SerializerProtocol) -> SerializerProtocol:
    """Return the serializer whose unchanged output `serde` encrypts, or else `serde`."""
    method = getattr(serde.dumps_typed, "__func__", None)
    if isinstance(serde, EncryptedSerializer) and method is EncryptedSerializer.dumps_typed:
        return serde.serde
    return serde


class _IdentitySerializer:
    """Passes data that is already serialized to the cipher of an `EncryptedSerializer`."""

    def dumps_typed(self, obj: Serialized) -> Serialized:
        return obj

    def loads_typed(self, data: Serialized) -> Serialized:
        return data


def _encrypt_data(serde: SerializerProtocol, plaintext: Serialized) -> Serialized:
    assert isinstance(serde, EncryptedSerializer)
    return serialize_value(EncryptedSerializer(serde.cipher, _IdentitySerializer()), plaintext)


def _matches_pickle(serde: SerializerProtocol, serialized: Serialized, pickled: Serialized) -> bool:
    """Return whether `serialized` decodes like the data of the item that this put has `pickled`."""
    if pickled[0] == _PICKLE_TYPE:
        with suppress(Exception):  # The code of a user's type may raise any exception.
            expected = serialize_value(serde, pickle.loads(pickled[1]))
            items = [deserialize_value(serde, data) for data in (serialized, expected)]
            return len(set(compute_fingerprints(serde, items))) == 1
    return False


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
            fingerprints.append((item.value, b"") if is_bracket else serialize(item))
    return fingerprints


def _select_deterministic_serializer(serde: SerializerProtocol) -> Callable[[Any], Serialized]:
    """Avoid the random nonce of a cipher, with `pickle` if `serde` hides its plaintext."""
    serde = _strip_encryption(serde)
    if _is_deterministic(serde):
        return functools.partial(serialize_value, serde)

    def pickle_item(item: Any) -> Serialized:
        pickler = pickle.Pickler(buffer := io.BytesIO())
        pickler.fast = True  # The result must not depend on which equal objects are identical.
        try:
            pickler.dump(item)
        except Exception:  # The `__reduce__` method of a user's type may raise any exception.
            return serde.dumps_typed(item)
        return _PICKLE_TYPE, buffer.getvalue()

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
