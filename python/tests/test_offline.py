"""Behavior that needs no cluster: argument errors, timeouts, signals and interpreter exit."""

import asyncio
import io
import pickle
import signal
import socket
import subprocess
import sys
from collections.abc import Iterator
from typing import Any

import pytest

import tiermem
from tiermem import InvalidArgumentError, LimitExceededError, Put, RangeRead


@pytest.fixture
def listener() -> Iterator[socket.socket]:
    """A socket that takes connections and never answers."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(60)
        yield server


@pytest.fixture
def endpoint(listener: socket.socket) -> str:
    return f"127.0.0.1:{listener.getsockname()[1]}"


@pytest.mark.parametrize(
    ("method", "arguments", "expected", "message"),
    [
        ("commit", {"puts": {"a": "text"}}, TypeError, r"puts\['a'\] must be bytes, not str"),
        ("commit", {"puts": {"a": 3}}, TypeError, "must be bytes, not int"),
        ("commit", {"puts": {"a": io.StringIO()}}, TypeError, "binary mode"),
        ("commit", {"puts": [b"a"]}, TypeError, "puts must be a dict, not list"),
        ("commit", {"puts": {b"a": b""}}, TypeError, "a key of puts must be str, not bytes"),
        ("commit", {"appends": {"t": b"x"}}, TypeError, r"appends\['t'\] must be a list"),
        ("commit", {"appends": {"t": ["x"]}}, TypeError, "a record of .* must be bytes"),
        ("commit", {"deletes": "draft"}, TypeError, "deletes must be a list, not str"),
        ("commit", {"delete_ranges": [RangeRead(limit=1)]}, TypeError, "NameRange"),
        ("commit", {"if_version": "1"}, TypeError, "if_version must be int"),
        ("commit", {"if_version": -1}, InvalidArgumentError, "if_version is -1"),
        ("commit", {"idle_time": -1}, InvalidArgumentError, "idle_time is -1"),
        ("commit", {"request_id": "x"}, InvalidArgumentError, "request_id"),
        ("commit", {"puts": {"": b""}}, InvalidArgumentError, "name is empty"),
        ("commit", {"puts": {"": io.BytesIO(bytes(9 << 20))}}, InvalidArgumentError, "is empty"),
        ("commit", {"puts": {"\ud800": b""}}, InvalidArgumentError, "not UTF-8"),
        ("commit", {"puts": {"a": b""}, "deletes": ["a"]}, InvalidArgumentError, "more than once"),
        ("commit", {"puts": {"é" * 513: b""}}, LimitExceededError, "1026.*1024"),
        ("commit", {"appends": {"t": [b""] * 10_001}}, LimitExceededError, "10001.*10000"),
        (
            "commit",
            {"puts": {"a": Put(b"", metadata={"k": "v" * 4096})}},
            LimitExceededError,
            "4097",
        ),
        ("read", {"objects": "state"}, TypeError, "objects must be a list, not str"),
        ("read", {"traces": ["t"]}, TypeError, "traces must be a dict, not list"),
        ("read", {"ranges": [RangeRead(limit=10_001)]}, LimitExceededError, "10001.*10000"),
        ("move", {"tier": "tape"}, InvalidArgumentError, "'tape'"),
    ],
)
def test_invalid_arguments(
    endpoint: str, method: str, arguments: dict[str, Any], expected: type[Exception], message: str
) -> None:
    with pytest.raises(expected, match=message):
        getattr(tiermem.Client(endpoint).group("n", "g"), method)(**arguments)
    with pytest.raises(expected, match=message):
        asyncio.run(getattr(tiermem.AsyncClient(endpoint).group("n", "g"), method)(**arguments))


def test_invalid_client_arguments(endpoint: str) -> None:
    for endpoints in ["", "host", "host:port"]:
        with pytest.raises(InvalidArgumentError, match="HOST:PORT"):
            tiermem.Client(endpoints)
    for timeout in [0, -1, float("nan")]:
        with pytest.raises(InvalidArgumentError, match="timeout"):
            tiermem.Client(endpoint, timeout=timeout)


def test_silent_cluster_is_unavailable(endpoint: str) -> None:
    with pytest.raises(tiermem.UnavailableError, match=endpoint):
        tiermem.Client([endpoint]).with_timeout(0.2).group("n", "g").commit({"a": b""})


def test_outcome_unknown_error_survives_pickling() -> None:
    error = pickle.loads(pickle.dumps(tiermem.OutcomeUnknownError("message", "1234")))
    assert (str(error), error.request_id) == ("message", "1234")


def test_async_call_can_be_cancelled(endpoint: str) -> None:
    group = tiermem.AsyncClient(endpoint, timeout=3600).group("n", "g")
    with pytest.raises(asyncio.TimeoutError):
        asyncio.run(asyncio.wait_for(group.stat(), 0.1))


def test_sigint_interrupts_a_blocked_call(listener: socket.socket, endpoint: str) -> None:
    script = f"""
import signal, tiermem
signal.signal(signal.SIGINT, signal.default_int_handler)
tiermem.Client({endpoint!r}, timeout=3600).group("n", "g").stat()
"""
    with subprocess.Popen([sys.executable, "-Ic", script], stderr=subprocess.PIPE) as process:
        try:
            with listener.accept()[0]:
                process.send_signal(signal.SIGINT)
                assert b"KeyboardInterrupt" in process.communicate(timeout=60)[1]
        finally:
            process.kill()


def test_interpreter_exits_while_calls_are_blocked(endpoint: str) -> None:
    # The main thread can only finish if the blocked threads have released the GIL.
    script = f"""
import asyncio, threading, time, tiermem
blocking = tiermem.Client({endpoint!r}, timeout=3600).group("n", "g")
asynchronous = tiermem.AsyncClient({endpoint!r}, timeout=3600).group("n", "g")
for target in [blocking.stat, lambda: asyncio.run(asynchronous.stat())] * 8:
    threading.Thread(target=target, daemon=True).start()
time.sleep(0.3)
"""
    result = subprocess.run([sys.executable, "-Ic", script], capture_output=True, timeout=60)
    assert (result.returncode, result.stderr) == (0, b"")
