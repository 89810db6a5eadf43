"""Checks arguments and converts them for the native module.

A wrong type raises `TypeError` and a wrong value `InvalidArgumentError`. Both name the parameter.
"""

from __future__ import annotations

import io
import json
import math
import numbers
import operator
from collections.abc import Iterable, Mapping
from datetime import datetime, timedelta
from typing import Any, TypeVar

from . import _native
from ._errors import InvalidArgumentError, LimitExceededError
from ._types import KINDS, TIERS, NameRange, ObjectRead, Put, RangeRead, Readable, TraceRead

_Item = TypeVar("_Item")

MAX_INTEGER = 2**64 - 1
_MAX_PAGE_LENGTH = 10_000
_MAX_TIMEOUT = timedelta(days=365)


def create_type_error(parameter: str, expected: str, value: object) -> TypeError:
    return TypeError(f"{parameter} must be {expected}, not {type(value).__name__}")


def check_string(parameter: str, value: object) -> str:
    if not isinstance(value, str):
        raise create_type_error(parameter, "str", value)
    if not value.isascii():
        try:
            value.encode()
        except UnicodeEncodeError:
            raise InvalidArgumentError(f"{parameter} is {value!r}, which is not UTF-8") from None
    return value


def check_integer(parameter: str, value: Any) -> int:
    if isinstance(value, bool) or not hasattr(value, "__index__"):
        raise create_type_error(parameter, "int", value)
    if not 0 <= value <= MAX_INTEGER:
        raise InvalidArgumentError(f"{parameter} is {value}, but must be from 0 to {MAX_INTEGER}")
    return operator.index(value)


def check_optional_integer(parameter: str, value: object) -> int | None:
    return None if value is None else check_integer(parameter, value)


def check_list(parameter: str, value: Iterable[_Item] | None) -> Iterable[_Item]:
    """Reject strings and bytes, which are iterable but stand for one item."""
    if value is None:
        return ()
    if isinstance(value, (str, bytes, bytearray, memoryview)) or not isinstance(value, Iterable):
        raise create_type_error(parameter, "a list", value)
    return value


def check_mapping(parameter: str, value: Mapping[str, _Item] | None) -> list[tuple[str, _Item]]:
    if value is None:
        return []
    if not isinstance(value, (dict, Mapping)):
        raise create_type_error(parameter, "a dict", value)
    return [(check_string(f"a key of {parameter}", key), item) for key, item in value.items()]


def sort_if_set(value: Iterable[_Item] | None) -> Iterable[_Item] | None:
    """A retry must have the same order, also in a process with another hash seed."""
    return sorted(value, key=repr) if isinstance(value, (set, frozenset)) else value


def convert_bytes(parameter: str, value: Any) -> bytes:
    """Copy a mutable buffer, because a retry must send the same bytes."""
    if isinstance(value, bytes):
        return value
    try:
        return memoryview(value).tobytes()
    except TypeError:
        raise create_type_error(parameter, "bytes", value) from None


def convert_put(
    name: str, value: object, uploads: list[tuple[_native.Upload, Readable]]
) -> _native.Put:
    """Convert one entry of `puts`. A file is added to `uploads`."""
    if isinstance(value, bytes):
        return (name, value, 0, {}, False, None, None)
    parameter = f"puts[{name!r}]"
    data: Any = value.data if isinstance(value, Put) else value
    options = value if isinstance(value, Put) else Put(b"")
    if isinstance(data, io.TextIOBase):
        raise create_type_error(parameter, "bytes or a file opened in binary mode", data)
    is_file = hasattr(data, "read")
    kind = options.kind if options.kind is not None else "blob" if is_file else "state"
    if kind not in KINDS[:3]:
        raise InvalidArgumentError(
            f"the kind of {parameter} is {kind!r}, but must be 'state', 'vector' or 'blob'"
        )
    metadata = {
        key: check_string(f"metadata[{key!r}] of {parameter}", text)
        for key, text in check_mapping(f"the metadata of {parameter}", options.metadata)
    }
    source = _native.Upload() if is_file else convert_bytes(parameter, data)
    if isinstance(source, _native.Upload):
        uploads.append((source, data))
    fields = _convert_search_fields(parameter, options)
    ttl_us = convert_positive_duration(f"the ttl of {parameter}", options.ttl)
    return (name, source, KINDS.index(kind), metadata, bool(options.if_absent), fields, ttl_us)


def _convert_search_fields(parameter: str, put: Put) -> _native.SearchFields | None:
    if put.embedding is None and put.text is None and put.attributes is None:
        return None
    vectors: list[Any] = []
    if put.embedding is not None:
        items = _convert_list(f"the embedding of {parameter}", put.embedding)
        vectors = items if items and isinstance(items[0], Iterable) else [items]
    attributes = {} if put.attributes is None else put.attributes
    return (
        [convert_vector(f"the embedding of {parameter}", vector) for vector in vectors],
        "" if put.text is None else check_string(f"the text of {parameter}", put.text),
        convert_json(f"the attributes of {parameter}", attributes),
        bool(put.allow_mixed_dimensions),
    )


def _convert_list(parameter: str, value: Any) -> list[Any]:
    # `tolist` of an array is much faster than its iterator.
    return list(check_list(parameter, value.tolist() if hasattr(value, "tolist") else value))


def convert_vector(parameter: str, value: object) -> list[float]:
    values = _convert_list(parameter, value)
    if not values:
        raise InvalidArgumentError(f"{parameter} has 0 dimensions")
    for value_type in set(map(type, values)):
        if not issubclass(value_type, numbers.Real):
            raise TypeError(f"{parameter} must have numbers, not {value_type.__name__}")
    return values


def _convert_collection(value: Any) -> Any:
    if isinstance(value, Mapping):
        return dict(value)
    if isinstance(value, (set, frozenset)):
        return sort_if_set(value)
    if hasattr(value, "tolist"):
        return value.tolist()
    raise TypeError(f"{type(value).__name__} is no JSON type")


def convert_json(parameter: str, value: object) -> str:
    if not isinstance(value, Mapping):
        raise create_type_error(parameter, "a dict", value)
    try:
        options: Any = {"allow_nan": False, "ensure_ascii": False, "separators": (",", ":")}
        text = json.dumps(value, default=_convert_collection, **options)
        text.encode()
    except (TypeError, ValueError, RecursionError) as error:
        raise InvalidArgumentError(f"{parameter} must be valid JSON: {error}") from None
    return text


def convert_records(name: str, records: Iterable[object]) -> list[bytes]:
    parameter = f"appends[{name!r}]"
    if records is None:
        raise create_type_error(parameter, "a list", records)
    record_parameter = f"a record of {parameter}"
    return [convert_bytes(record_parameter, record) for record in check_list(parameter, records)]


def convert_integers(parameter: str, value: Mapping[str, int] | None) -> list[tuple[str, int]]:
    return [
        (name, check_integer(f"{parameter}[{name!r}]", integer))
        for name, integer in check_mapping(parameter, value)
    ]


def convert_name_range(parameter: str, value: object) -> _native.NameRange:
    if not isinstance(value, NameRange):
        raise create_type_error(parameter, "tiermem.NameRange", value)
    return (
        check_string("prefix", value.prefix),
        check_string("start", value.start),
        check_string("end", value.end),
    )


def convert_delete_range(value: object) -> _native.NameRange:
    # Ignoring the limit or cursor of a `RangeRead` would delete more than it selects.
    if isinstance(value, RangeRead):
        raise create_type_error("an item of delete_ranges", "tiermem.NameRange", value)
    return convert_name_range("an item of delete_ranges", value)


def convert_object_read(value: object) -> _native.ObjectRead:
    if not isinstance(value, ObjectRead):
        return (check_string("an object name", value), 0, None, False)
    return (
        check_string("an object name", value.name),
        check_integer("offset", value.offset),
        check_optional_integer("length", value.length),
        bool(value.metadata_only),
    )


def convert_range_read(value: object) -> _native.RangeRead:
    if not isinstance(value, RangeRead):
        raise create_type_error("an item of ranges", "tiermem.RangeRead", value)
    limit = check_integer("limit", value.limit)
    if limit == 0:
        raise InvalidArgumentError("limit is 0, but must be positive")
    if limit > _MAX_PAGE_LENGTH:
        raise LimitExceededError(f"limit is {limit}, which exceeds the limit of {_MAX_PAGE_LENGTH}")
    cursor = "" if value.cursor is None else check_string("cursor", value.cursor)
    name_range = convert_name_range("an item of ranges", value)
    return (name_range, bool(value.reverse), limit, cursor, bool(value.metadata_only))


def convert_trace_read(name: str, value: object) -> _native.TraceRead:
    if isinstance(value, TraceRead):
        limit = check_optional_integer("limit", value.limit)
        return (name, None, check_integer("offset", value.offset), limit)
    return (name, check_optional_integer(f"traces[{name!r}]", value), 0, None)


def convert_tier(tier: object) -> int:
    if check_string("tier", tier) not in TIERS:
        raise InvalidArgumentError(f"tier is {tier!r}, but must be 'dram', 'nvme' or 'archive'")
    return TIERS.index(tier)


def convert_microseconds(parameter: str, value: object, time_type: type) -> int | None:
    """Convert seconds, or an instance of `time_type`, which is `datetime` or `timedelta`."""
    if value is None:
        return None
    if isinstance(value, bool) or not isinstance(value, (int, float, time_type)):
        raise create_type_error(parameter, f"seconds or a {time_type.__name__}", value)
    seconds: Any = value
    if isinstance(value, datetime):
        seconds = value.timestamp()
    elif isinstance(value, timedelta):
        seconds = value.total_seconds()
    if not 0 <= seconds < MAX_INTEGER // 10**6:
        raise InvalidArgumentError(f"{parameter} is {value!r}, which is negative or too large")
    return int(seconds * 10**6 + 0.5)


def convert_positive_duration(parameter: str, value: object) -> int | None:
    """Convert seconds or a `timedelta` to microseconds."""
    microseconds = convert_microseconds(parameter, value, timedelta)
    if microseconds == 0:
        raise InvalidArgumentError(f"{parameter} is {value!r}, but must be at least 1 microsecond")
    return microseconds


def convert_timeout(timeout: object) -> timedelta:
    if timeout == math.inf:
        return _MAX_TIMEOUT
    microseconds = convert_microseconds("timeout", timeout, timedelta)
    if not microseconds:
        raise InvalidArgumentError(f"timeout is {timeout!r}, but must be positive")
    return min(timedelta(microseconds=microseconds), _MAX_TIMEOUT)
