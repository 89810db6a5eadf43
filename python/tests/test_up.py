"""Reopening the directory of `tiermem up`."""

import json
import os
import signal

from cluster import find_base_port, run_command, wait_until
from release_data import start_launcher


def test_cluster_reopens_after_a_node_was_declared_lost(tmp_path):
    base_port, manifest_path = find_base_port(), tmp_path / "cluster.json"
    with start_launcher(tmp_path, base_port, "--nodes", "6") as endpoints:
        wait_until(manifest_path.exists)
        run_command("put", "bela/trip/state", "--value", "Lisbon", "--endpoints", endpoints)
        run_command("node", "drain", "node-6", "--endpoints", endpoints)
        os.kill(json.loads(manifest_path.read_text())["nodes"][5]["pid"], signal.SIGKILL)
        run_command("node", "declare-lost", "node-6", "--endpoints", endpoints)
    # At the second start, the node knows from its own files that it is lost.
    for _ in range(2):
        manifest_path.unlink(missing_ok=True)
        with start_launcher(tmp_path, base_port) as endpoints:
            wait_until(manifest_path.exists)
            assert run_command("get", "bela/trip/state", "--endpoints", endpoints) == "Lisbon"
