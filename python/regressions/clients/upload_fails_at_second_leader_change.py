"""Promise G2 and api.md: a killed leader causes no client error, an upload is retried
during its first 64 MiB, and for a large value the timeout limits only the time without progress.

Trigger, with default settings: a Python commit and `tiermem put` read sources that deliver 1 MiB a
second, as in `pg_dump | tiermem put`. The leader is killed and restarted. 12 s after the cluster is
healthy again, so is the next leader. Each upload has less than 64 MiB.

Expected: both uploads succeed. `--control` has only the last restart.
"""

import json
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import tiermem
from harness import BINARY, Cluster, launch_cluster, run_main, wait_until

CHUNK_BYTES = 1 << 20
MAX_CHUNK_COUNT = 60


class SlowSource:
    """Returns one chunk a second until `is_finished` is set."""

    def __init__(self, is_finished: threading.Event) -> None:
        self._is_finished, self.chunks = is_finished, []

    def read(self, size: int) -> bytes:
        if self._is_finished.wait(1 if len(self.chunks) < MAX_CHUNK_COUNT else None):
            return b""
        self.chunks.append(os.urandom(CHUNK_BYTES))
        return self.chunks[-1]


def restart_leader(cluster: Cluster) -> None:
    shards = json.loads(cluster.run_command("shard", "list", "--json").stdout)
    leader_name = next(shard["leader"] for shard in shards if shard["group_count"])
    index = [node.name for node in cluster.nodes].index(leader_name)
    cluster.nodes[index].process.send_signal(signal.SIGKILL)
    wait_until(
        lambda: not cluster.nodes[index].is_running(), 30, "the leader has exited", interval_s=0.1
    )
    cluster.nodes[index].start()
    cluster.wait_until_healthy()


def run_put_command(cluster: Cluster, source: SlowSource) -> None:
    command = [BINARY, "put", "bela/files/cli", "--endpoints", cluster.endpoints]
    process = subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE
    )
    with suppress(BrokenPipeError):
        while chunk := source.read(CHUNK_BYTES):
            process.stdin.write(chunk)
    diagnostic = process.communicate()[1]
    if process.returncode:
        raise RuntimeError(diagnostic.decode())


def check_uploads(is_control: bool) -> bool:
    with launch_cluster() as cluster, ThreadPoolExecutor(2) as executor:
        group = tiermem.Client(cluster.endpoints).group("bela", "files")
        group.commit({"state": b"x"})
        is_finished = threading.Event()
        sources = {name: SlowSource(is_finished) for name in ("python", "cli")}
        uploads = {
            "python": executor.submit(group.commit, {"python": sources["python"]}),
            "cli": executor.submit(run_put_command, cluster, sources["cli"]),
        }
        try:
            time.sleep(3)
            if not is_control:
                restart_leader(cluster)
            time.sleep(12)
            restart_leader(cluster)
        finally:
            is_finished.set()
        is_bug_present = False
        for name, upload in uploads.items():
            error, chunks = upload.exception(), sources[name].chunks
            print(f"{name}, {len(chunks)} MiB\n  expected: None\n  actual:   {error!r}")
            is_bug_present |= bool(error) or group.get(name) != b"".join(chunks)
        return is_bug_present


run_main(check_uploads)
