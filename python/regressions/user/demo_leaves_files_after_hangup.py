"""`demo` leaves its cluster in TMPDIR if its terminal or SSH connection closes.

Promise: O7 (`demo` "removes its files").

Trigger: SIGHUP after 4 s.

Expected: an empty TMPDIR.

With --control, the signal is SIGINT.
"""

import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from harness import BINARY, run_main


def run(is_control):
    with tempfile.TemporaryDirectory() as directory:
        environment = {**os.environ, "TMPDIR": directory}
        process = subprocess.Popen([BINARY, "demo"], env=environment, stdout=subprocess.DEVNULL)
        time.sleep(4)
        process.send_signal(signal.SIGINT if is_control else signal.SIGHUP)
        process.wait(30)
        time.sleep(1)
        byte_count = sum(
            path.stat().st_size for path in Path(directory).rglob("*") if path.is_file()
        )
        print(f"expected: 0 MB\nactual:   {byte_count / 1e6:.0f} MB")
        return byte_count > 0


run_main(run)
