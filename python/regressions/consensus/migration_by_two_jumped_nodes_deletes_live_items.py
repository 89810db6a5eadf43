"""A rerun of the store migration deletes and omits live items by the time of two jumped nodes.

Promises: K1 (two wrong clocks shift no TTL); F7 (the migration names failures with exit code 1).

Trigger: an item with a TTL of 10 minutes is migrated. The source then refreshes it and puts a second
item. Two of five nodes are down, and both clocks of node-3 and node-4 jump forward by an hour. The
migration runs again with a correct clock. Then all nodes run with correct clocks.

Expected: the first item is readable, and so is the second unless the rerun has exited with 1.

With --control, the clocks do not jump.
"""

import signal
import subprocess
import sys
import time

from _machine_pause import install_clock_offsets, shift_clocks
from langgraph.store.sqlite import SqliteStore

import tiermem
from harness import Cluster, run_main
from tiermem.langgraph import TiermemStore

JUMP_S, LABELS = 3600, ("bela",)


def run_migration(path, endpoints):
    command = [sys.executable, "-m", "tiermem.langgraph.migration", path, "--endpoints", endpoints]
    return subprocess.run(command, timeout=60).returncode


def list_keys(cluster):
    store = TiermemStore(tiermem.Client(cluster.endpoints))
    return sorted(item.key for item in store.search(LABELS, refresh_ttl=False))


def main(is_control):
    with Cluster() as cluster:
        install_clock_offsets(cluster)
        cluster.start(shard_count=1)
        path = str(cluster.directory / "source.db")
        with SqliteStore.from_conn_string(path, ttl={"refresh_on_read": True}) as source:
            source.setup()
            source.put(LABELS, "refreshed", {"text": "window"}, ttl=10)
            assert run_migration(path, cluster.endpoints) == 0, "the first migration failed"
            assert list_keys(cluster) == ["refreshed"], "the first migration copied no item"
            time.sleep(2)
            assert source.get(LABELS, "refreshed", refresh_ttl=True)
            source.put(LABELS, "new", {"text": "aisle"}, ttl=10)
        cluster.nodes[4].stop()
        for node in cluster.nodes[2:4]:
            node.process.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        for node in cluster.nodes[2:4]:
            if not is_control:
                shift_clocks(node, JUMP_S, JUMP_S)
        for node in cluster.nodes[2:4]:
            node.process.send_signal(signal.SIGCONT)
        time.sleep(2)
        cluster.nodes[1].stop()
        time.sleep(12)
        exit_code = run_migration(path, cluster.endpoints)
        for node in cluster.nodes[2:4]:
            node.stop()
            node.environment = {}
        for node in cluster.nodes:
            if not node.is_running():
                node.start()
        assert cluster.poll_until_healthy(40), "the cluster is not healthy after the restarts"
        # The other nodes keep their bounds until the next round of clock samples.
        time.sleep(11)
        keys = list_keys(cluster)
        print("expected: keys=['new', 'refreshed'], or keys=['refreshed'] with exit_code=1")
        print(f"actual:   {keys=}, {exit_code=}")
        next_exit_code = run_migration(path, cluster.endpoints)
        print(f"after another rerun: keys={list_keys(cluster)}, {next_exit_code=}")
        return "refreshed" not in keys or (exit_code == 0 and "new" not in keys)


run_main(main)
