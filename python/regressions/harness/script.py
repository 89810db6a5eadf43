"""Maps the result of a script to its exit code."""

import os
import sys
import traceback
from collections.abc import Callable
from typing import NoReturn

IS_CONTROL = "--control" in sys.argv


class SetupError(RuntimeError):
    """A precondition of the script does not hold."""


def run_main(reproduce_bug: Callable[[bool], object]) -> NoReturn:
    """Exits with 1 if `reproduce_bug(is_control)` is true, with 0 if not, and with 2 if it raises."""
    sys.stdout.reconfigure(line_buffering=True)
    try:
        exit_code = int(bool(reproduce_bug(IS_CONTROL)))
    except Exception:
        traceback.print_exc()
        exit_code = 2
    print(["PASS", "FAIL: the bug shows", "ERROR: the set-up failed"][exit_code], flush=True)
    # `sys.exit` would wait for the threads that a bug has blocked.
    os._exit(exit_code)
