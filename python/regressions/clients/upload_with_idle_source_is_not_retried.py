"""Promises G2 and O3, and api.md: a restart causes no client error, an upload is retried during its
first 64 MiB, and its source may be idle for 10 minutes.

Trigger, with default settings: the sources of a Python commit and of `tiermem put` send 2 MiB and
are then idle for 11 s, as in `pg_dump | tiermem put`. Then the leader is restarted with SIGTERM, or
with SIGKILL if `--kill` is given.

Expected: both uploads succeed. `--control` restarts the leader after 1 s of idleness.
"""

import json
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import BINARY, Cluster, launch_cluster, run_main, wait_until

CHUNKS = [os.urandom(1 << 20), os.urandom(1 << 20)]


class IdleSource:
    """Returns `CHUNKS`, and then blocks until `is_finished` is set."""

    def __init__(self) -> None:
        self._chunks, self.is_finished = list(CHUNKS), threading.Event()

    def read(self, size: int) -> bytes:
        if self._chunks:
            return self._chunks.pop(0)
        self.is_finished.wait()
        return b""


def restart_leader(cluster: Cluster) -> None:
    shards = json.loads(cluster.run_command("shard", "list", "--json").stdout)
    leader_name = next(shard["leader"] for shard in shards if shard["group_count"])
    index = [node.name for node in cluster.nodes].index(leader_name)
    cluster.nodes[index].process.send_signal(
        signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM
    )
    wait_until(
        lambda: not cluster.nodes[index].is_running(), 30, "the leader has exited", interval_s=0.1
    )
    cluster.nodes[index].start()
    cluster.wait_until_healthy()


def check_uploads(is_control: bool) -> bool:
    with launch_cluster() as cluster, ThreadPoolExecutor(1) as executor:
        group, source = tiermem.Client(cluster.endpoints).group("bela", "files"), IdleSource()
        group.commit({"state": b"x"})
        command = [BINARY, "put", "bela/files/cli", "--endpoints", cluster.endpoints]
        process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE
        )
        upload = executor.submit(group.commit, {"python": source})
        try:
            process.stdin.write(b"".join(CHUNKS))
            process.stdin.flush()
            time.sleep(1 if is_control else 11)
            restart_leader(cluster)
        finally:
            source.is_finished.set()
            _, diagnostic = process.communicate()
        errors = {"python": upload.exception(), "cli": diagnostic.decode()}
        for name, error in errors.items():
            print(f"{name}\n  expected: success\n  actual:   {repr(error) if error else 'success'}")
        return any(error or group.get(name) != b"".join(CHUNKS) for name, error in errors.items())


run_main(check_uploads)
