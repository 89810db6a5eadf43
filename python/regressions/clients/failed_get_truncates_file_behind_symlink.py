"""A failed `get --output` destroys the regular file behind a symbolic link.

Promise (C5): `get --output` replaces a file only with a complete download.

Trigger: the output path is a symbolic link to a regular file, and all nodes are killed during the
download. `--control` names the regular file itself.

Expected: `get` exits with 1, and the output path still has its previous content.
"""

import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import tiermem
from harness import BINARY, launch_cluster, run_main

PREVIOUS_CONTENT = b"previous content"


def check_output(is_control: bool) -> bool:
    with launch_cluster() as cluster, tempfile.TemporaryDirectory() as directory:
        tiermem.Client(cluster.endpoints, timeout=60).group("bela", "trip").commit(
            puts={"video": os.urandom(96 << 20)}
        )
        file_path, link_path = Path(directory, "video-1.mp4"), Path(directory, "current.mp4")
        file_path.write_bytes(PREVIOUS_CONTENT)
        link_path.symlink_to(file_path)
        output_path = file_path if is_control else link_path
        options = [
            "--output",
            str(output_path),
            "--timeout",
            "5s",
            "--endpoints",
            cluster.endpoints,
        ]
        process = subprocess.Popen(
            [BINARY, "get", "bela/trip/video", *options], stderr=subprocess.DEVNULL
        )
        while process.poll() is None and all(
            path.stat().st_size < 1000 for path in Path(directory).iterdir()
        ):
            time.sleep(0.001)
        process.send_signal(signal.SIGSTOP)
        cluster.stop_nodes()
        process.send_signal(signal.SIGCONT)
        assert process.wait(60) == 1, "the download ended before the nodes were killed"
        content = output_path.read_bytes()
    print(f"expected: {PREVIOUS_CONTENT}")
    print(f"actual:   {content[:16]}, {len(content)} bytes")
    return content != PREVIOUS_CONTENT


run_main(check_output)
