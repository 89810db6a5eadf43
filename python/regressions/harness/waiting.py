"""Polls conditions with a timeout."""

import time
from collections.abc import Callable


def poll_until(predicate: Callable[[], object], timeout_s: float, interval_s: float = 0.2) -> bool:
    """Returns whether `predicate` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def wait_until(
    predicate: Callable[[], object], timeout_s: float, description: str, interval_s: float = 0.2
) -> None:
    """Raises TimeoutError unless `predicate` becomes true within `timeout_s`."""
    if not poll_until(predicate, timeout_s, interval_s):
        raise TimeoutError(f"{description}: not true after timeout_s={timeout_s}")
