"""Promise F7; frameworks.md: "An item that `sweep_ttl` has deleted is copied again if the source has
refreshed its TTL".

Trigger: the source refreshes the TTL of an item, and its copy expires. A worker with the released
package sweeps the store. The interpreter must import the released package when PYTHONPATH is
TIERMEM_RELEASED_PYTHONPATH.

Expected: a rerun copies the item again, or exits with 1.
With --control, the worker has the current package.
"""

import os
import subprocess
import sys
import time

from _scenario import compare_results, run_migration, run_scenario
from langgraph.store.sqlite import SqliteStore

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL
from tiermem.langgraph import TiermemStore

TTL_S = 10
SWEEP_PROGRAM = """
import sys, tiermem, tiermem.langgraph
assert tiermem.langgraph.TiermemStore(tiermem.Client(sys.argv[1])).sweep_ttl() == 1
"""


def check_rerun(cluster: Cluster) -> bool:
    path, environment = f"{cluster.directory}/source.db", dict(os.environ, PYTHONSAFEPATH="1")
    if not IS_CONTROL:
        environment["PYTHONPATH"] = os.environ["TIERMEM_RELEASED_PYTHONPATH"]
    with SqliteStore.from_conn_string(path, ttl={"refresh_on_read": True}) as source:
        source.setup()
        source.put(("user",), "key", {"text": "value"}, ttl=TTL_S / 60)
        expiry_time = time.monotonic() + TTL_S + 1
        run_migration(cluster, path).check_returncode()
        while time.monotonic() < expiry_time:
            time.sleep(1)
            assert source.get(("user",), "key", refresh_ttl=True)
        command = [sys.executable, "-c", SWEEP_PROGRAM, cluster.endpoints]
        subprocess.run(command, env=environment, check=True, timeout=60)
        exit_codes = []
        for _ in range(2):
            assert source.get(("user",), "key", refresh_ttl=True)
            exit_codes.append(run_migration(cluster, path).returncode)
    print(f"exit codes of the reruns: {exit_codes}")
    keys = [item.key for item in TiermemStore(tiermem.Client(cluster.endpoints)).search(("user",))]
    return compare_results("keys", ["key"], keys) or any(exit_codes)


run_scenario(check_rerun)
