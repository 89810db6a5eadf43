"""Promise of cli.md: the exit code of a failure is 1, except for a closed standard output.

Trigger: `tiermem get --output FIFO` of 8 MiB, whose reader ends after 10 bytes. The FIFO is not the
standard output of the command.

Expected: exit code 0 only if the output has got all bytes. `--control` reads all of them.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from _scenario import compare_results, run_scenario

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL

SIZE = 8 << 20


def check_download(cluster: Cluster) -> bool:
    tiermem.Client(cluster.endpoints).group("bela", "trip").commit({"video": bytes(SIZE)})
    path = f"{cluster.directory}/fifo"
    os.mkfifo(path)
    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(cluster.run_command, "get", "bela/trip/video", "--output", path)
        with open(path, "rb") as fifo:
            byte_count = len(fifo.read(SIZE if IS_CONTROL else 10))
    return compare_results("exit code is 0", byte_count == SIZE, result.result().returncode == 0)


run_scenario(check_download)
