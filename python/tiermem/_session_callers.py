"""Finds an `EncryptedSession` of the OpenAI Agents SDK among the callers of `pop_item`.

Its hook reaches only the session that it wraps directly. The other wrappers of the SDK await
`pop_item` in the same task, so its frame is on the stack.
"""

from __future__ import annotations

import inspect
from collections.abc import Callable
from typing import Any

ENCRYPTION_MODULE = "agents.extensions.memory.encrypt_session"


def find_pop_validator() -> Callable[[Any], None] | None:
    """Return the function with which a calling `EncryptedSession.pop_item` checks its key."""
    frame = inspect.currentframe()
    while frame:
        if (frame.f_globals.get("__name__"), frame.f_code.co_name) == (
            ENCRYPTION_MODULE,
            "pop_item",
        ):
            return frame.f_locals.get("authenticate")
        frame = frame.f_back
    return None
