"""Selects the `tiermem` binary, runs programs, and inspects processes."""

import contextlib
import os
import subprocess
from pathlib import Path

from harness.waiting import wait_until

BINARY = os.environ["TIERMEM_BINARY"]
_selected_binary = BINARY


def select_binary(path: str) -> None:
    """Sets the binary of the servers and commands that start from now on."""
    global _selected_binary
    _selected_binary = path


def get_selected_binary() -> str:
    return _selected_binary


def run_checked(*command: object) -> None:
    subprocess.run([str(part) for part in command], check=True, stdout=subprocess.DEVNULL)


class AdoptedProcess:
    """The methods of `subprocess.Popen` for a process of another parent. Its exit code is unknown."""

    def __init__(self, pid: int) -> None:
        self.pid = pid

    def poll(self) -> int | None:
        # The main thread becomes a zombie while other threads still hold the sockets.
        with contextlib.suppress(OSError):
            state = Path(f"/proc/{self.pid}/stat").read_text().rpartition(")")[2].split()[0]
            if state != "Z" or len(os.listdir(f"/proc/{self.pid}/task")) > 1:
                return None
        return -1

    def send_signal(self, signal_number: int) -> None:
        os.kill(self.pid, signal_number)

    def wait(self, timeout: float) -> None:
        wait_until(lambda: self.poll() is not None, timeout, f"process {self.pid} has exited", 0.1)
