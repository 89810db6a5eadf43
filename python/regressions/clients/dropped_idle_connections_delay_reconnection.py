"""Promise C1: a call to a healthy, reachable cluster succeeds within its timeout.

Trigger: between calls, a firewall silently drops the idle connections of a client, six times. New
connections always work. The client has a timeout of 5 s.

Expected: each commit succeeds after one reconnection, as on 86a5a7f.
With --control, the firewall resets the connections instead.
"""

import contextlib
import os
import socket
import subprocess
import time

import tiermem
from harness import launch_cluster, run_main

ROUND_COUNT = 6


def block_open_connections(target: list[str]) -> None:
    """Adds a firewall rule for each TCP connection of this process."""
    for name in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            if not os.readlink(f"/proc/self/fd/{name}").startswith("socket:"):
                continue
            with socket.socket(fileno=os.dup(int(name))) as connection:
                if connection.family == socket.AF_INET:
                    ports = ["--sport", str(connection.getsockname()[1])]
                    ports += ["--dport", str(connection.getpeername()[1])]
                    rule = ["-A", "INPUT", "-p", "tcp", *ports, "-j", *target]
                    subprocess.run(["iptables", *rule], check=True)


def check_commits(is_control: bool) -> bool:
    with launch_cluster() as cluster:
        cluster.wait_until_healthy()
        group = tiermem.Client(cluster.endpoints, timeout=5).group("bela", "trip")
        group.commit(puts={"state": b""})
        failure_count = 0
        for index in range(ROUND_COUNT):
            time.sleep(1)
            block_open_connections(
                ["REJECT", "--reject-with", "tcp-reset"] if is_control else ["DROP"]
            )
            start_time, outcome = time.monotonic(), "succeeded"
            try:
                group.commit(puts={"state": bytes([index])})
            except tiermem.TiermemError as error:
                failure_count, outcome = failure_count + 1, type(error).__name__
            print(f"commit {index}: {outcome} after {time.monotonic() - start_time:.1f} s")
        print(f"expected: 0 failures\nactual:   {failure_count} failures")
        return failure_count > 0


run_main(check_commits)
