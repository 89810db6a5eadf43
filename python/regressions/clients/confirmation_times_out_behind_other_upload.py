"""On a slow link, a stream of over 64 MiB times out, because another upload delays its polls.

Promise: CL3: for a large value, the timeout limits the time without progress.
Trigger: a client streams 90 MiB with `if_version=0` to a group that was deleted before the upload.
Near its end, `tc` limits the link to 1.5 Mbit/s, and the client starts a second upload.
With --control, the group was never deleted.
Expected: both commits succeed.
"""

import io
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tiermem
from harness import SetupError, run_checked, run_main, start_cluster
from harness.uploads import PausingFile


class EndlessFile(io.RawIOBase):
    """Yields random bytes until `stop_event` is set."""

    def __init__(self) -> None:
        self.stop_event = threading.Event()

    def read(self, size: int = -1) -> bytes:
        return b"" if self.stop_event.is_set() else os.urandom(size)


def limit_uploads(ports: list[int]) -> None:
    commands = [
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 1500kbit",
        "qdisc add dev lo parent 1:1 bfifo limit 22500",
    ]
    for port in ports:
        match = f"u32 match ip dport {port} 0xffff"
        commands.append(f"filter add dev lo parent 1: protocol ip {match} flowid 1:1")
    for command in commands:
        run_checked("tc", *command.split())


def reproduce_bug(is_control: bool) -> bool:
    if b"run_isolated" not in Path("/proc/1/cmdline").read_bytes():
        raise SetupError("this script changes the loopback interface, so it needs run_isolated")
    run_checked("ip", "link", "set", "lo", "mtu", "1500", "gso_max_size", "1500")
    with start_cluster() as cluster, ThreadPoolExecutor() as executor:
        if not is_control:
            cluster.client.group("bela", "files").commit({"file": b"earlier"})
            cluster.client.group("bela", "files").delete()
        client, other_file = cluster.create_client(), EndlessFile()
        other_uploads, end_times = [], []

        def start_other_upload() -> None:
            time.sleep(1)
            limit_uploads(cluster.ports)
            other_group = client.group("bela", "other")
            other_uploads.append(executor.submit(other_group.commit, {"file": other_file}))
            time.sleep(3)
            end_times.append(time.monotonic())

        source, result = PausingFile(90 << 20, start_other_upload), "OK"
        try:
            client.group("bela", "files").commit({"file": source}, if_version=0)
        except (tiermem.UnavailableError, tiermem.OutcomeUnknownError) as error:
            result = repr(error)
        finally:
            other_file.stop_event.set()
        duration_s = time.monotonic() - end_times[0]
        run_checked("tc", "qdisc", "del", "dev", "lo", "root")
        other_uploads[0].result()
        print(f"expected: OK\nactual, {duration_s:.1f} s after the end of the file: {result}")
        return result != "OK"


if __name__ == "__main__":
    run_main(reproduce_bug)
