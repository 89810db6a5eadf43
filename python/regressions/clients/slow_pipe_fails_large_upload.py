"""Promise C3; cli.md: for a transfer, the timeout "is the limit for a period without progress".

Trigger: a producer pipes 70 MiB into `tiermem put`, and then 500 bytes in each of 620 seconds. The
script takes 11 minutes.

Expected: `put` exits with 0.
With --control, the producer starts with 1 MiB, so the client can repeat the upload.
"""

import contextlib
import subprocess
import time

from harness import BINARY, launch_cluster, run_main


def check_upload(is_control: bool) -> bool:
    with launch_cluster() as cluster:
        command = [BINARY, "put", "bela/trip/log", "--endpoints", cluster.endpoints]
        process = subprocess.Popen(command, stdin=subprocess.PIPE)
        with contextlib.suppress(BrokenPipeError), process.stdin as pipe:
            pipe.write(bytes((1 if is_control else 70) << 20))
            for _ in range(620):
                pipe.write(bytes(500))
                pipe.flush()
                time.sleep(1)
        print(f"expected: exit code 0\nactual:   exit code {process.wait(60)}")
        return process.returncode != 0


run_main(check_upload)
