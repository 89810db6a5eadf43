"""`Group.download` drops data, and reports success, if an unbuffered file is non-blocking.

Promise (A7, C3): a download writes the object to a binary file, or fails.

Trigger: the file is unbuffered and has O_NONBLOCK, as `sys.stdout.buffer` of `python -u` can be.
Its `write` returns `None` when the pipe is full, which means that nothing was written. `--control`
leaves it blocking.

Expected: the reader of the pipe receives the whole object, or `download` raises an exception.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import launch_cluster, run_main


def read_pipe(descriptor: int) -> bytes:
    chunks = []
    while chunk := os.read(descriptor, 1 << 16):
        chunks.append(chunk)
        time.sleep(0.001)
    return b"".join(chunks)


def check_download(is_control: bool) -> bool:
    value = os.urandom(8 << 20)
    with launch_cluster() as cluster, ThreadPoolExecutor() as executor:
        group = tiermem.Client(cluster.endpoints).group("bela", "trip")
        group.commit(puts={"video": value})
        read_descriptor, write_descriptor = os.pipe()
        os.set_blocking(write_descriptor, is_control)
        received = executor.submit(read_pipe, read_descriptor)
        print(f"expected: {len(value)} bytes, or an exception")
        try:
            with open(write_descriptor, "wb", buffering=0) as file:
                group.download("video", file)
        except (OSError, TypeError, ValueError) as error:
            print(f"actual:   {error!r}")
            return False
        print(f"actual:   {len(received.result())} bytes, and no exception")
        return received.result() != value


run_main(check_download)
