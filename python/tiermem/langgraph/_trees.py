"""Converts a nested value into a flat list of items and back, so that `_lists` can share them.

An element of a list is an item by itself, and an entry of a dict is a dict with that one entry. A
long container inside another follows as its own items between two brackets. It becomes the value
of the preceding entry, the argument of the preceding `Send`, or after `Bracket.ELEMENT` an element
by itself.
"""

from __future__ import annotations

import copy
import enum
from collections import deque
from collections.abc import Iterator
from typing import Any

from langgraph.checkpoint.serde.types import SendProtocol

MIN_LIST_LENGTH = 8
"""A shorter list inside another value is stored again with that value."""

# Most records have fewer fields, and remain one item.
_MIN_DICT_LENGTH = 16
# Inside the elements of a list, similar containers are frequent and would scatter its slices.
_ELEMENT_LENGTH_FACTOR = 4
_MAX_DEPTH = 8
_SEQUENCE_TYPES = frozenset([list, tuple, deque])
_CONTAINER_TYPES = _SEQUENCE_TYPES | {dict}


class Bracket(enum.Enum):
    """The start or end of a container or of a lone `Send`. The value is its type name in a log.

    The first item of a `SEQUENCE` is an empty tuple or deque, so the serializer decides its type.
    """

    LIST = "tiermem["
    DICT = "tiermem{"
    SEND = "tiermem("
    SEQUENCE = "tiermem<"
    ELEMENT = "tiermem,"
    END = "tiermem]"


def flatten_value(value: Any) -> list[Any] | None:
    """Return the items of `value`, or `None` if it is stored whole.

    The items of a list without long containers are that list itself, without brackets.
    """
    if type(value) is list and _is_item_list(value) and not _has_long_element(value, 0):
        return list(value)
    items: list[Any] = []
    if _has_long_argument(value, 0):
        _append_container(items, [value], 0)
        items[0] = Bracket.SEND
    elif _is_long(value, 0):
        _append_container(items, value, 0)
    return items or None


def restore_value(items: list[Any]) -> Any:
    """Reverse `flatten_value`."""
    if type(items[0]) is not Bracket:
        return items
    remaining = iter(items)
    return _restore_container(next(remaining), remaining)


def _is_item_list(value: Any) -> bool:
    """Exclude lists of numbers, such as embeddings, whose items are too small to track."""
    return type(value) in _SEQUENCE_TYPES and bool(value) and not isinstance(value[0], (int, float))


def _is_long(value: Any, depth: int, length_factor: int = 1) -> bool:
    """Return whether `value` has many entries, or contains a container that has."""
    if depth > _MAX_DEPTH:
        return False
    if type(value) is dict:
        return len(value) >= _MIN_DICT_LENGTH * length_factor or any(
            _is_long(child, depth + 1, length_factor)
            for child in list(value.values())
            if type(child) in _CONTAINER_TYPES
        )
    return _is_item_list(value) and (
        len(value) >= MIN_LIST_LENGTH * length_factor or _has_long_element(value, depth)
    )


def _has_long_element(sequence: Any, depth: int) -> bool:
    return _has_long_argument(sequence[0], depth) or any(
        _is_long(element, depth + 1, _ELEMENT_LENGTH_FACTOR)
        for element in list(sequence)
        if type(element) in _CONTAINER_TYPES
    )


def _has_long_argument(element: Any, depth: int) -> bool:
    # A check against a protocol is slow, so the name of the type comes first.
    is_send = type(element).__name__ == "Send" and isinstance(element, SendProtocol)
    return is_send and _is_long(element.arg, depth + 1)


def _append_container(items: list[Any], container: Any, depth: int) -> None:
    # A node may change the container while a background put runs, so the loops are over copies.
    if type(container) is dict:
        items.append(Bracket.DICT)
        for key, value in list(container.items()):
            if _is_long(value, depth + 1):
                items.append({key: None})
                _append_container(items, value, depth + 1)
            else:
                items.append({key: value})
    else:
        if type(container) is list:
            items.append(Bracket.LIST)
        else:
            is_tuple = type(container) is tuple
            items += [Bracket.SEQUENCE, () if is_tuple else deque(maxlen=container.maxlen)]
        for element in list(container):
            if _has_long_argument(element, depth):
                items.append(copy.copy(element))
                items[-1].arg = None
                _append_container(items, element.arg, depth + 1)
            elif _is_long(element, depth + 1, _ELEMENT_LENGTH_FACTOR):
                items.append(Bracket.ELEMENT)
                _append_container(items, element, depth + 1)
            else:
                items.append(element)
    items.append(Bracket.END)


def _restore_container(bracket: Bracket, remaining: Iterator[Any]) -> Any:
    entries: list[Any] = []
    for item in remaining:
        if item is Bracket.END:
            break
        if type(item) is not Bracket:
            entries.append(item)
        elif item is Bracket.ELEMENT:
            entries.append(_restore_container(next(remaining), remaining))
        elif bracket is Bracket.DICT:
            entries[-1] = dict.fromkeys(entries[-1], _restore_container(item, remaining))
        else:
            entries[-1].arg = _restore_container(item, remaining)
    if bracket is Bracket.DICT:
        return {key: value for entry in entries for key, value in entry.items()}
    if bracket is Bracket.SEQUENCE:
        return entries[0] + type(entries[0])(entries[1:])
    return entries[0] if bracket is Bracket.SEND else entries
