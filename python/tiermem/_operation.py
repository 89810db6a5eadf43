"""Runs one definition of an operation either blocking or on an event loop.

An operation is a generator. It yields native calls, method calls and delays, is resumed with their
results, and returns the result of the operation. The `TiermemError` of a native call is raised
inside the generator, which may handle it. Any other failure of a step closes the generator.
"""

from __future__ import annotations

import asyncio
import functools
import inspect
import itertools
import time
import weakref
from collections.abc import Callable, Coroutine, Generator, Sequence
from typing import Any, NamedTuple, ParamSpec, TypeAlias, TypeVar

from . import _native
from ._errors import TiermemError

_Result = TypeVar("_Result")
_Parameters = ParamSpec("_Parameters")


class MethodCall(NamedTuple):
    """A call of a method of the user, such as `read` of a file. It may block."""

    method: Callable[[Any], Any]
    argument: object


class Delay(NamedTuple):
    """A pause of the operation."""

    seconds: float


_Step: TypeAlias = "_native.Call[Any] | MethodCall | Delay"
Operation: TypeAlias = Generator[_Step, Any, _Result]


def run_call(call: _native.Call[_Result]) -> Operation[_Result]:
    """Yield `call`, keeping the type of its result."""
    result: _Result = yield call
    return result


def run_concurrently(operations: Sequence[Operation[_Result]]) -> Operation[list[_Result]]:
    """Advance all operations in rounds, and start the native calls of each round together."""
    results: dict[int, _Result] = {}
    step_results: dict[int, object] = dict.fromkeys(range(len(operations)))
    while step_results:
        steps = {}
        for index, step_result in step_results.items():
            try:
                step = steps[index] = _resume_operation(operations[index], step_result)
            except StopIteration as stop:
                results[index] = stop.value
                continue
            if not isinstance(step, (MethodCall, Delay)):
                step.start()
        step_results = {}
        for index, step in steps.items():
            try:
                step_results[index] = yield step
            except TiermemError as error:
                step_results[index] = error
    return [results[index] for index in range(len(operations))]


def _resume_operation(operation: Operation[Any], result: object) -> _Step:
    return operation.throw(result) if isinstance(result, TiermemError) else operation.send(result)


def run_blocking(operation: Operation[_Result]) -> _Result:
    result: Any = None
    try:
        while True:
            try:
                step = _resume_operation(operation, result)
            except StopIteration as stop:
                value: _Result = stop.value
                return value
            if isinstance(step, Delay):
                time.sleep(step.seconds)
                result = None
            elif not isinstance(step, MethodCall):
                try:
                    result = step.wait()
                except TiermemError as error:
                    result = error
            elif inspect.iscoroutinefunction(step.method):
                raise TypeError(f"{step.method!r} is a coroutine function; use AsyncClient")
            else:
                result = step.method(step.argument)
    finally:
        operation.close()


async def run_async(operation: Operation[_Result]) -> _Result:
    result: Any = None
    try:
        while True:
            try:
                step = _resume_operation(operation, result)
            except StopIteration as stop:
                value: _Result = stop.value
                return value
            if isinstance(step, Delay):
                await asyncio.sleep(step.seconds)
                result = None
            elif not isinstance(step, MethodCall):
                try:
                    result = await _await_call(step)
                except TiermemError as error:
                    result = error
            elif inspect.iscoroutinefunction(step.method):
                result = await step.method(step.argument)
            else:
                result = await asyncio.to_thread(step.method, step.argument)
                if inspect.isawaitable(result):
                    result = await result
    finally:
        operation.close()


def make_blocking(
    function: Callable[_Parameters, Operation[_Result]],
) -> Callable[_Parameters, _Result]:
    """Turn the definition of an operation into a blocking method."""

    @functools.wraps(function)
    def method(*args: _Parameters.args, **kwargs: _Parameters.kwargs) -> _Result:
        return run_blocking(function(*args, **kwargs))

    return method


def make_async(
    function: Callable[_Parameters, Operation[_Result]],
) -> Callable[_Parameters, Coroutine[Any, Any, _Result]]:
    """Turn the definition of an operation into a coroutine method."""

    @functools.wraps(function)
    async def method(*args: _Parameters.args, **kwargs: _Parameters.kwargs) -> _Result:
        return await run_async(function(*args, **kwargs))

    return method


class _Waiter(asyncio.Future[None]):
    """Cancels its call within `Task.cancel`, so that the next write finds it abandoned."""

    def __init__(self, call: _native.Call[Any]) -> None:
        super().__init__()
        self._call = call

    def cancel(self, msg: object = None) -> bool:
        if not self.done():
            self._call.cancel()
        return super().cancel(msg)


class _Dispatcher:
    """Wakes the coroutines of one event loop whose native calls have ended."""

    def __init__(self) -> None:
        self.queue = _native.CompletionQueue()
        self.waiters: dict[int, asyncio.Future[None]] = {}
        self.tokens = itertools.count()

    def wake_waiters(self) -> None:
        for token in self.queue.take_tokens():
            waiter = self.waiters.get(token)
            if waiter is not None and not waiter.done():
                waiter.set_result(None)


_dispatchers: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _Dispatcher]
_dispatchers = weakref.WeakKeyDictionary()


async def _await_call(call: _native.Call[_Result]) -> _Result:
    loop = asyncio.get_running_loop()
    dispatcher = _dispatchers.get(loop)
    if dispatcher is None:
        dispatcher = _dispatchers[loop] = _Dispatcher()
        loop.add_reader(dispatcher.queue.fileno(), dispatcher.wake_waiters)
    token = next(dispatcher.tokens)
    waiter = dispatcher.waiters[token] = _Waiter(call)
    try:
        call.start(dispatcher.queue, token)
        await waiter
        return call.take_result()
    finally:
        del dispatcher.waiters[token]
        call.cancel()
