"""Evaluates the filters of `search` and the conditions of `list_namespaces`.

The cluster applies the same filters, except to large values and those with a NaN or a huge number.
"""

from __future__ import annotations

import numbers
import operator
from collections.abc import Callable, Mapping
from decimal import Decimal
from typing import Any, TypeAlias

from langgraph.store.base import MatchCondition

from .._errors import InvalidArgumentError

_Predicate: TypeAlias = Callable[[Any], bool]

_ABSENT = object()
"""The value of a field that a dict lacks. It equals `None`, except for `$exists`."""

_ORDERINGS = {"$gt": operator.gt, "$gte": operator.ge, "$lt": operator.lt, "$lte": operator.le}
_JSON_TYPES = (str, numbers.Real, Decimal, type(None), list, tuple, dict)
_OPERAND_TYPES: dict[str, tuple[type | tuple[type, ...], str]] = {
    **dict.fromkeys(["$eq", "$ne"], (object, "any value")),
    **dict.fromkeys([*_ORDERINGS, "$contains"], (_JSON_TYPES, "a JSON value")),
    **dict.fromkeys(["$in", "$nin"], ((list, tuple, set, frozenset), "a list of values")),
    "$exists": (bool, "True or False"),
    **dict.fromkeys(["$and", "$or"], ((list, tuple), "a list of filters")),
    "$not": (Mapping, "a filter"),
}
"""For each operator, the types of a valid operand and their description in an error message."""


def compile_filter(fields: Mapping[str, Any]) -> _Predicate:
    """Return a predicate for the values that match every field and every operator of `fields`.

    Raises:
        InvalidArgumentError: `fields` has an unknown operator or an invalid operand at any depth.
    """
    if not isinstance(fields, Mapping) or not all(isinstance(key, str) for key in fields):
        raise InvalidArgumentError(f"filter has {fields!r} where it needs a dict with string keys")
    if not fields:
        return lambda value: isinstance(value, dict)
    predicates = [
        _compile_operator(key, operand) if key.startswith("$") else _compile_field(key, operand)
        for key, operand in fields.items()
    ]
    return lambda value: all(predicate(value) for predicate in predicates)


def _compile_field(name: str, pattern: Any) -> _Predicate:
    predicate = _compile_pattern(pattern)
    return lambda value: isinstance(value, dict) and predicate(value.get(name, _ABSENT))


def _compile_pattern(pattern: Any) -> _Predicate:
    if isinstance(pattern, Mapping):
        return compile_filter(pattern)
    if isinstance(pattern, (list, tuple)):
        predicates = list(map(_compile_pattern, pattern))
        return lambda value: (
            isinstance(value, list)
            and len(value) == len(predicates)
            and all(predicate(item) for predicate, item in zip(predicates, value, strict=True))
        )
    return _compile_operator("$eq", pattern)


def _check_operand(name: str, operand: Any) -> None:
    if name not in _OPERAND_TYPES:
        names = ", ".join(_OPERAND_TYPES)
        raise InvalidArgumentError(f"filter has the operator {name!r}, but supports only {names}")
    operand_types, description = _OPERAND_TYPES[name]
    if not isinstance(operand, operand_types):
        raise InvalidArgumentError(f"filter has {name}: {operand!r}, but needs {description}")


def _compile_operator(name: str, operand: Any) -> _Predicate:
    _check_operand(name, operand)
    if name in ("$and", "$or"):
        predicates, combine = list(map(compile_filter, operand)), all if name == "$and" else any
        return lambda value: combine(predicate(value) for predicate in predicates)
    if name == "$not":
        predicate = compile_filter(operand)
        return lambda value: not predicate(value)
    if name == "$exists":
        return lambda value: (value is not _ABSENT) is operand
    if name == "$contains":
        return lambda value: _contains_operand(value, operand)
    if name in _ORDERINGS:
        return lambda value: _are_ordered(value, operand) and _ORDERINGS[name](value, operand)
    candidates = operand if name in ("$in", "$nin") else [operand]
    is_negated = name in ("$ne", "$nin")
    return lambda value: any(_is_equal(value, other) for other in candidates) != is_negated


def _contains_operand(value: Any, operand: Any) -> bool:
    """Return whether `operand` is an item of the list `value`, or a substring of the string."""
    if isinstance(value, list):
        return any(_is_equal(item, operand) for item in value)
    return isinstance(value, str) and isinstance(operand, str) and operand in value


def _are_ordered(value: Any, operand: Any) -> bool:
    are_strings = isinstance(value, str) and isinstance(operand, str)
    return are_strings or (_is_number(value) and _is_number(operand))


def _is_equal(value: Any, operand: Any) -> bool:
    """Compare like JSON, in which a boolean equals no number."""
    if value is _ABSENT:
        return operand is None
    if isinstance(value, dict) and isinstance(operand, dict):
        return value.keys() == operand.keys() and all(
            _is_equal(value[k], operand[k]) for k in value
        )
    if isinstance(value, list) and isinstance(operand, (list, tuple)):
        return len(value) == len(operand) and all(map(_is_equal, value, operand))
    return _is_number(value) == _is_number(operand) and bool(value == operand)


def _is_number(value: Any) -> bool:
    """Exclude booleans, and NaN, which is the only number that differs from itself."""
    is_real = isinstance(value, (numbers.Real, Decimal))
    return is_real and not isinstance(value, bool) and bool(value == value)


def matches_condition(labels: tuple[str, ...], condition: MatchCondition) -> bool:
    match_type, path = condition
    if match_type not in ("prefix", "suffix"):
        raise InvalidArgumentError(f"match_type is {match_type!r}, not 'prefix' or 'suffix'")
    if len(labels) < len(path):
        return False
    part = labels[: len(path)] if match_type == "prefix" else labels[len(labels) - len(path) :]
    return all(pattern in ("*", label) for pattern, label in zip(path, part, strict=True))
