"""A stream of over 64 MiB of a hung worker recreates a group that was deleted in the meantime.

Worker A uploads a file with `if_version=0`. It is partitioned just before the end of its stream,
and never runs again. Worker B writes the group and deletes it. TCP then delivers the rest.
With --control, worker B deletes nothing, and the late commit must leave its data unchanged.
The script needs `iptables` and its own network namespace.
"""

import io
import multiprocessing
import os
import signal
import subprocess
import time
from contextlib import ExitStack

import tiermem
from harness import SetupError, poll_until, run_main, start_cluster

WORKER_GROUP_ID = 4242
MARKER = "end-of-the-file"
DROP_RULE = f"INPUT -m connmark --mark 1 -m string --algo bm --string {MARKER} -j DROP"


def run_iptables(arguments: str) -> str:
    return subprocess.check_output(["iptables", *arguments.split()], text=True)


def count_dropped_packets() -> int:
    return int(run_iptables("-L INPUT -n -v -x").splitlines()[-1].split()[0])


def run_worker_a(endpoints: str) -> None:
    os.setgid(WORKER_GROUP_ID)
    source = io.BytesIO(bytes(66 << 20) + MARKER.encode() * 4)
    tiermem.Client(endpoints).group("bela", "files").commit({"file": source}, if_version=0)


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster() as cluster, ExitStack() as cleanup:
        group = cluster.client.group("bela", "files")
        run_iptables(f"-A OUTPUT -m owner --gid-owner {WORKER_GROUP_ID} -j CONNMARK --set-mark 1")
        run_iptables(f"-A {DROP_RULE}")
        context = multiprocessing.get_context("spawn")
        worker = context.Process(target=run_worker_a, args=[cluster.endpoints], daemon=True)
        worker.start()
        cleanup.callback(worker.kill)
        if not poll_until(count_dropped_packets, 90, 0.05):
            raise SetupError("worker A has not reached the end of its stream after 90 s")
        time.sleep(0.3)
        # The socket of a killed process would answer a window update with a reset.
        os.kill(worker.pid, signal.SIGSTOP)
        if group.stat().version:
            raise SetupError("the commit of worker A was not delayed")
        group.commit({"file": b"text-of-b"}, if_version=0)
        if not is_control:
            group.delete()
        expected = group.stat().version
        run_iptables(f"-D {DROP_RULE}")
        poll_until(lambda: group.stat().version != expected, 10, 0.2)
        actual = group.stat().version
        print(f"expected: version {expected}\nactual:   version {actual}")
        return actual != expected


if __name__ == "__main__":
    run_main(reproduce_bug)
