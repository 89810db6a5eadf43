"""Promise C2: a Python client is fork-safe, and reconnects by itself after `fork`.

Trigger: a process makes one call and then daemonizes as `python-daemon` does: it forks, and the child
closes the inherited descriptors. Before its first call with a new client, the child opens nothing,
regular files, or socket pairs that each hold one unread message.

Expected: the call succeeds, and each socket keeps its message. `--control` closes no descriptor.
"""

import os
import signal
import socket
import sys
import time

import tiermem
from harness import launch_cluster, run_main

MESSAGE = b"data of the application"
DESCRIPTOR_COUNT = 40


def has_message(connection: socket.socket) -> bool:
    try:
        return connection.recv(100) == MESSAGE
    except BlockingIOError:
        return False


def run_child(endpoints: str, case_name: str, is_control: bool) -> bool:
    """Returns whether the child has the expected result."""
    signal.alarm(30)
    if not is_control:
        os.closerange(3, 1024)
    for _ in range(DESCRIPTOR_COUNT if case_name == "files" else 0):
        os.open(sys.executable, os.O_RDONLY)
    pair_count = DESCRIPTOR_COUNT // 2 if case_name == "sockets" else 0
    connections = [connection for _ in range(pair_count) for connection in socket.socketpair()]
    for connection in connections:
        connection.setblocking(False)
        connection.send(MESSAGE)
    try:
        result = tiermem.Client(endpoints).group("bela", "trip").get("state")
    except BaseException as error:  # A Rust panic is no `Exception`.
        result = error
    time.sleep(0.5)
    lost_count = sum(not has_message(connection) for connection in connections)
    print(
        f"{case_name}\n  expected: b'Lisbon', 0 lost messages\n  actual:   {result!r}, {lost_count} lost messages",
        flush=True,
    )
    return result == b"Lisbon" and not lost_count


def check_children(is_control: bool) -> bool:
    with launch_cluster() as cluster:
        tiermem.Client(cluster.endpoints).group("bela", "trip").commit({"state": b"Lisbon"})
        statuses = []
        for case_name in ("nothing", "files", "sockets"):
            if not (process_id := os.fork()):
                try:
                    os._exit(0 if run_child(cluster.endpoints, case_name, is_control) else 1)
                finally:
                    os._exit(1)
            statuses.append(os.waitpid(process_id, 0)[1])
        return any(statuses)


run_main(check_children)
