"""Promise F7; frameworks.md: "An item that `sweep_ttl` has deleted is copied again if the source has
refreshed its TTL".

Trigger: the source refreshes the TTL of an item, and its copy expires. The network delays the read
of that copy by a rerun for the duration of one `sweep_ttl` of another process.

Expected: tiermem has the item, or the rerun exits with 1.
With --control, the sweep precedes the rerun.
"""

import contextlib
import socket
import subprocess
import sys
import tempfile
import time

import _slow_link
from langgraph.store.sqlite import SqliteStore

import tiermem
from harness import launch_cluster, run_main
from tiermem.langgraph import TiermemStore

LABELS, GROUP_NAME, TTL_S = ("bela", "memories"), b"bela.memories.", 10


def run_migration(path: str, endpoints: str, group_id: int | None = None) -> int:
    command = [sys.executable, "-m", "tiermem.langgraph.migration", path, "--endpoints", endpoints]
    return subprocess.run(command, group=group_id, timeout=60).returncode


def check_rerun(is_control: bool) -> bool:
    with launch_cluster() as cluster, tempfile.TemporaryDirectory() as directory:
        path, store = f"{directory}/source.db", TiermemStore(tiermem.Client(cluster.endpoints))
        swept_counts: list[int] = []

        def relay_bytes(source: socket.socket, destination: socket.socket, _: object) -> None:
            with contextlib.suppress(OSError):
                while data := source.recv(_slow_link.BUFFER_BYTES):
                    if GROUP_NAME in data and not swept_counts:
                        start_time = time.monotonic()
                        swept_counts.append(store.sweep_ttl())
                        print(f"delayed the read by {time.monotonic() - start_time:.3f} s")
                    destination.sendall(data)

        _slow_link.relay_bytes = relay_bytes
        _slow_link.SlowLink(cluster.endpoints, bytes_per_s=1e9)
        with SqliteStore.from_conn_string(path, ttl={"refresh_on_read": True}) as source:
            source.setup()
            source.put(LABELS, "seat", {"text": "window"}, ttl=TTL_S / 60)
            assert run_migration(path, cluster.endpoints) == 0
            while store.get(LABELS, "seat", refresh_ttl=False):
                time.sleep(0.5)
                assert source.get(LABELS, "seat", refresh_ttl=True)
            if is_control:
                swept_counts.append(store.sweep_ttl())
            exit_code = run_migration(path, cluster.endpoints, _slow_link.CLIENT_GROUP_ID)
            keys = [item.key for item in store.search(LABELS)]
            assert source.get(LABELS, "seat", refresh_ttl=False)
        assert swept_counts == [1]
        print(f"expected: ['seat'], or exit code 1\nactual:   {keys}, exit code {exit_code}")
        return not keys and exit_code == 0


run_main(check_rerun)
