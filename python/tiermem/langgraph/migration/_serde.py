"""Copies serialized values without the classes that they name.

LangGraph's serializer replaces an object whose class it cannot import, so decoding and encoding
outside the application would lose data. Here lists and dicts are decoded, which lets checkpoints
share their items, and each other object stays the MessagePack extension that it is.
"""

from __future__ import annotations

import hashlib
from dataclasses import dataclass
from decimal import Decimal
from typing import Any

import ormsgpack
from langgraph.checkpoint.serde.base import SerializerProtocol
from langgraph.checkpoint.serde.encrypted import EncryptedSerializer

from ..._errors import InvalidArgumentError
from .._values import PLAIN_TYPE

_OPTIONS = ormsgpack.OPT_NON_STR_KEYS


@dataclass(frozen=True)
class OpaqueValue:
    """A value in another encoding than MessagePack, such as a pickle."""

    type_name: str
    data: bytes


class VerbatimSerializer:
    """With the default `type_name`, its output is valid input for `JsonPlusSerializer`."""

    def __init__(self, type_name: str = "msgpack") -> None:
        self._type_name = type_name

    def dumps_typed(self, obj: Any) -> tuple[str, bytes]:
        if isinstance(obj, OpaqueValue):
            return obj.type_name, obj.data
        return self._type_name, ormsgpack.packb(obj, option=_OPTIONS)

    def loads_typed(self, data: tuple[str, bytes]) -> Any:
        type_name, content = data
        if "+" in type_name:
            raise InvalidArgumentError(f"a value has the type {type_name!r}; pass --encrypted")
        if type_name != "msgpack":
            return OpaqueValue(type_name, bytes(content or b""))
        return ormsgpack.unpackb(content, ext_hook=ormsgpack.Ext, option=_OPTIONS)


def create_plain_serializer(serde: SerializerProtocol) -> SerializerProtocol:
    """Return a variant of `serde` whose MessagePack the saver decodes by itself."""
    plain = VerbatimSerializer(PLAIN_TYPE)
    return (
        EncryptedSerializer(serde.cipher, plain)
        if isinstance(serde, EncryptedSerializer)
        else plain
    )


def restore_floats(value: Any) -> Any:
    """Convert back the floats that JSONB returns as integers beyond the range of MessagePack."""
    if isinstance(value, dict):
        return {key: restore_floats(item) for key, item in value.items()}
    if isinstance(value, list):
        return list(map(restore_floats, value))
    if isinstance(value, int) and not -(2**63) <= value < 2**64:
        number = float(Decimal(value))
        return number if Decimal(repr(number)) == value else value
    return value


def compute_digest(value: Any) -> bytes:
    """Hash a value that consists of results of `VerbatimSerializer`."""
    return hashlib.blake2b(ormsgpack.packb(value, option=_OPTIONS), digest_size=16).digest()
