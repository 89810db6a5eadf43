"""Evaluates the filters of `search` and the conditions of `list_namespaces`."""

from __future__ import annotations

import numbers
import operator
from collections.abc import Callable, Mapping
from decimal import Decimal
from typing import Any

from langgraph.store.base import MatchCondition

from .._errors import InvalidArgumentError

_EQUALITIES = {"$eq": True, "$ne": False}
_ORDERINGS = {"$gt": operator.gt, "$gte": operator.ge, "$lt": operator.lt, "$lte": operator.le}


def compile_filter(fields: Mapping[str, Any]) -> Callable[[Any], bool]:
    """Return a predicate for dicts whose fields match `fields`. An absent field equals `None`."""
    predicates = {key: _compile_pattern(pattern) for key, pattern in fields.items()}
    return lambda value: (
        isinstance(value, dict) and all(test(value.get(key)) for key, test in predicates.items())
    )


def _compile_pattern(pattern: Any) -> Callable[[Any], bool]:
    if isinstance(pattern, dict):
        if not any(key.startswith("$") for key in pattern):
            return compile_filter(pattern)
        comparisons = [_compile_comparison(name, operand) for name, operand in pattern.items()]
        return lambda value: all(test(value) for test in comparisons)
    if isinstance(pattern, (list, tuple)):
        predicates = list(map(_compile_pattern, pattern))
        return lambda value: (
            isinstance(value, list)
            and len(value) == len(predicates)
            and all(test(item) for test, item in zip(predicates, value, strict=True))
        )
    return _compile_comparison("$eq", pattern)


def _compile_comparison(name: str, operand: Any) -> Callable[[Any], bool]:
    if name in _EQUALITIES:
        return lambda value: _is_equal(value, operand) == _EQUALITIES[name]
    if name not in _ORDERINGS:
        names = ", ".join([*_EQUALITIES, *_ORDERINGS])
        raise InvalidArgumentError(f"filter has the operator {name!r}, but supports only {names}")

    def compare_value(value: Any) -> bool:
        are_strings = isinstance(value, str) and isinstance(operand, str)
        are_numbers = _is_number(value) and _is_number(operand)
        return (are_strings or are_numbers) and bool(_ORDERINGS[name](value, operand))

    return compare_value


def _is_equal(value: Any, operand: Any) -> bool:
    """Compare like JSON, in which a boolean equals no number."""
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
