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
from collections import Counter
from collections.abc import Callable, Coroutine, Generator, Sequence
from typing import Any, NamedTuple, ParamSpec, TypeAlias, TypeVar

from . import _native
from ._errors import TiermemError

_Result = TypeVar("_Result")
_Parameters = ParamSpec("_Parameters")

_MAX_CANCELLATION_DEPTH = 8
"""The number of nested tasks through which a cancellation reaches a write before the next one."""


class MethodCall(NamedTuple):
    """A call of a method of the user, such as `read` of a file. It may block."""

    method: Callable[[Any], Any]
    argument: object


class Delay(NamedTuple):
    """A pause of the operation."""

    seconds: float


class BackgroundCall(NamedTuple):
    """The start of a native call whose result a later step takes."""

    call: _native.Call[Any]


_Step: TypeAlias = "_native.Call[Any] | MethodCall | Delay | BackgroundCall"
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
            if not isinstance(step, (MethodCall, Delay, BackgroundCall)):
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
            elif isinstance(step, BackgroundCall):
                step.call.start()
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
    writes = _WriteRegistration()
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
            elif isinstance(step, BackgroundCall):
                await writes.register_call(step.call)
                step.call.start()
                result = None
            elif not isinstance(step, MethodCall):
                await writes.register_call(step)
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
        writes.unregister_address()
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
        # By namespace and group, the number of operations whose latest write has that address.
        self.write_counts: dict[str, Counter[str | None]] = {}

    def wake_waiters(self) -> None:
        for token in self.queue.take_tokens():
            waiter = self.waiters.get(token)
            if waiter is not None and not waiter.done():
                waiter.set_result(None)


_dispatchers: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _Dispatcher]
_dispatchers = weakref.WeakKeyDictionary()


def _get_dispatcher() -> _Dispatcher:
    loop = asyncio.get_running_loop()
    dispatcher = _dispatchers.get(loop)
    if dispatcher is None:
        dispatcher = _dispatchers[loop] = _Dispatcher()
        loop.add_reader(dispatcher.queue.fileno(), dispatcher.wake_waiters)
    return dispatcher


class _WriteRegistration:
    """Lets the pending cancellations of an event loop arrive before the writes of one operation.

    `Task.cancel` reaches an inner task, such as that of a `TaskGroup`, or of `wait_for` before
    Python 3.12, only in the next iteration of the loop. Until then, its write is not abandoned.
    """

    def __init__(self) -> None:
        self._address: tuple[str, str | None] | None = None
        self._write_counts: dict[str, Counter[str | None]] = {}

    async def register_call(self, call: _native.Call[Any]) -> None:
        address = call.write_address
        if address is None or address == self._address:
            return
        self.unregister_address()
        self._write_counts, (namespace, group) = _get_dispatcher().write_counts, address
        for _ in range(_MAX_CANCELLATION_DEPTH):
            counts = self._write_counts.get(namespace)
            if not counts or not (group is None or counts[group] or counts[None]):
                break
            await asyncio.sleep(0)
        self._write_counts.setdefault(namespace, Counter())[group] += 1
        self._address = address

    def unregister_address(self) -> None:
        if self._address:
            (namespace, group), self._address = self._address, None
            counts = self._write_counts[namespace]
            counts[group] -= 1
            if not counts[group]:
                del counts[group]
            if not counts:
                del self._write_counts[namespace]


async def _await_call(call: _native.Call[_Result]) -> _Result:
    dispatcher = _get_dispatcher()
    token = next(dispatcher.tokens)
    waiter = dispatcher.waiters[token] = _Waiter(call)
    try:
        call.start(dispatcher.queue, token)
        await waiter
        return call.take_result()
    finally:
        del dispatcher.waiters[token]
        call.cancel()
