"""`up --data-dir DIR` deletes `cluster.json` and empties `lock` in a directory that is not its own.

Promise: O7 (only "a stale one is removed"). `node run` refuses a directory whose files it would replace.

Trigger: `tiermem up --data-dir .` in a project that has files with these names.

Expected: both files keep their content.

With --control, the data directory is a new subdirectory.
"""

import subprocess
import tempfile
from pathlib import Path

from harness import BINARY, poll_until, run_main

FILES = {"cluster.json": '{"kubernetes": "production"}\n', "lock": "numpy==2.1\n"}


def run(is_control):
    with tempfile.TemporaryDirectory() as directory:
        for name, content in FILES.items():
            Path(directory, name).write_text(content)
        process = subprocess.Popen(
            [BINARY, "up", "--data-dir", "data" if is_control else "."], cwd=directory
        )
        poll_until(lambda: process.poll() is not None, 5)
        process.terminate()
        process.wait(30)
        paths = {name: Path(directory, name) for name in FILES}
        actual = {
            name: path.read_text()[:60] if path.exists() else None for name, path in paths.items()
        }
        print(f"expected: {FILES}\nactual:   {actual}")
        return actual != FILES


run_main(run)
