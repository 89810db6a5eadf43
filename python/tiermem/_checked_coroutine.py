"""A decorator that checks the call of an asynchronous method before its coroutine exists."""

from __future__ import annotations

import functools
from collections.abc import Callable
from types import MethodType
from typing import Any, TypeVar, cast

_Method = TypeVar("_Method", bound=Callable[..., Any])


def check_on_call(check: Callable[[Any], None]) -> Callable[[_Method], _Method]:
    """Run `check(self)` in the caller of the method, which may await the result much later."""

    def decorate_method(method: _Method) -> _Method:
        return cast(_Method, _CheckedMethod(method, check))

    return decorate_method


class _CheckedMethod:
    """Unlike a plain function, this has the attributes that `inspect.iscoroutinefunction` reads."""

    def __init__(self, method: Callable[..., Any], check: Callable[[Any], None]) -> None:
        self._method, self._check = method, check
        functools.update_wrapper(self, method)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._method, name)

    def __get__(self, instance: object, owner: type | None = None) -> Any:
        return self if instance is None else MethodType(self, instance)

    def __call__(self, instance: object, /, *args: Any, **kwargs: Any) -> Any:
        self._check(instance)
        return self._method(instance, *args, **kwargs)
