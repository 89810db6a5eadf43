"""Decorators that check the lookup or the call of an asynchronous method, before its coroutine."""

from __future__ import annotations

import functools
from collections.abc import Callable
from types import MethodType
from typing import Any, TypeVar, cast

_Method = TypeVar("_Method", bound=Callable[..., Any])


def check_on_call(check: Callable[[Any], Any]) -> Callable[[_Method], _Method]:
    """Run `check(self)` in the caller of the method, which may await the result much later.

    If `check` returns a coroutine, that replaces the one of the method.
    """

    def decorate_method(method: _Method) -> _Method:
        return cast(_Method, _CheckedMethod(method, check))

    return decorate_method


def check_on_lookup(check: Callable[[Any], None]) -> Callable[[_Method], _Method]:
    """Run `check(self)` in the code that gets the method from its object."""

    def decorate_method(method: _Method) -> _Method:
        return cast(_Method, _LookupCheckedMethod(method, check))

    return decorate_method


class _CheckedMethod:
    """Unlike a plain function, this has the attributes that `inspect.iscoroutinefunction` reads."""

    def __init__(self, method: Callable[..., Any], check: Callable[[Any], Any]) -> None:
        self._method, self._check = method, check
        functools.update_wrapper(self, method)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._method, name)

    def __get__(self, instance: object, owner: type | None = None) -> Any:
        return self if instance is None else MethodType(self, instance)

    def __call__(self, instance: object, /, *args: Any, **kwargs: Any) -> Any:
        return self._check(instance) or self._method(instance, *args, **kwargs)


class _LookupCheckedMethod(_CheckedMethod):
    def __get__(self, instance: object, owner: type | None = None) -> Any:
        if instance is None:
            return self._method
        self._check(instance)
        return MethodType(self._method, instance)
