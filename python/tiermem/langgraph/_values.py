"""Calls the serializer of the application."""

from __future__ import annotations

from typing import Any

import ormsgpack
from langgraph.checkpoint.serde.base import SerializerProtocol
from langgraph.checkpoint.serde.encrypted import EncryptedSerializer

from ._layout import Serialized

PLAIN_TYPE = "tiermem-plain"
"""The type name of MessagePack that the migration has encoded without that serializer."""


def serialize_value(serde: SerializerProtocol, value: Any) -> Serialized:
    """Return immutable data. For a `bytearray`, a serializer may return the object itself."""
    type_name, data = serde.dumps_typed(value)
    return type_name, bytes(data) if isinstance(data, (bytearray, memoryview)) else data


def deserialize_value(serde: SerializerProtocol, serialized: Serialized) -> Any:
    if not serialized[0].startswith(PLAIN_TYPE):
        return serde.loads_typed(serialized)
    type_name, data = serialized
    if cipher_name := type_name.partition("+")[2]:
        if not isinstance(serde, EncryptedSerializer):
            return serde.loads_typed((f"msgpack+{cipher_name}", data))
        data = serde.cipher.decrypt(cipher_name, data)
    return ormsgpack.unpackb(data)
