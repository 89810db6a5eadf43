"""Promises F7 and K1: a migration that exits with 0 has copied every live item, and one wrong clock
shifts no TTL.

Trigger: one of five nodes restarts with its clock a day ahead, and reaches no peer. The migration
from SQLite runs with all five endpoints. Each item has a TTL of an hour. The script needs iptables
and libfaketime.

Expected: each run fails, or its namespace has all items.
With --control, the node restarts with the correct clock.
"""

import glob
import os
import subprocess
import sys
import time
from unittest import mock

from langgraph.store.sqlite import SqliteStore

import tiermem
from harness import run_main, start_deployment
from harness.network import set_peer_partition
from tiermem.langgraph import TiermemStore

ITEM_COUNT, MAX_RUN_COUNT = 20, 10


def check_migration(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster, path = deployment.create_cluster(), str(deployment.directory / "source.db")
        with SqliteStore.from_conn_string(path) as source:
            source.setup()
            for index in range(ITEM_COUNT):
                source.put(("bela",), f"fact-{index}", {"text": "value"}, ttl=60)
        cluster.nodes[0].stop()
        set_peer_partition(cluster.nodes[0], True)
        library = glob.glob("/usr/lib*/*/faketime/libfaketimeMT.so.1")[0]
        offset = "+0d" if is_control else "+1d"
        with mock.patch.dict(
            os.environ, LD_PRELOAD=library, FAKETIME=offset, DONT_FAKE_MONOTONIC="1"
        ):
            cluster.nodes[0].start()
        time.sleep(8)
        for index in range(MAX_RUN_COUNT):
            namespace = f"store-{index}"
            command = [
                sys.executable,
                "-m",
                "tiermem.langgraph.migration",
                path,
                "--endpoints",
                cluster.endpoints,
            ]
            result = subprocess.run(
                [*command, "--store-namespace", namespace], capture_output=True, text=True
            )
            store = TiermemStore(
                tiermem.Client(f"127.0.0.1:{cluster.ports[1]}"), namespace=namespace
            )
            actual = len(store.search(("bela",), limit=ITEM_COUNT, refresh_ttl=False))
            print(f"exit code {result.returncode}: {(result.stdout + result.stderr).strip()}")
            print(f"expected: {ITEM_COUNT} items\nactual:   {actual}")
            if result.returncode == 0 and actual != ITEM_COUNT:
                return True
        return False


run_main(check_migration)
