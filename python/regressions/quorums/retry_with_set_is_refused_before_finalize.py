"""Before `upgrade finalize`, a restarted Python process cannot retry a commit whose `deletes` is a set.

Promise: A4, and docs/reference/api.md: "a retry must have the same content, streamed or not, with its names in any order".

Trigger: five nodes of the released build (TIERMEM_RELEASED_BINARY) are upgraded. Two processes with different hash
seeds run the same call with one request ID.

Expected: both print the same version.

With --control, the upgrade is finalized first.
"""

import os
import subprocess
import sys

import tiermem
from harness import BINARY, Cluster, run_main, select_binary

COMMIT_SCRIPT = """
import sys, tiermem
group = tiermem.Client(sys.argv[1]).group("bela", "chat")
print(group.commit(appends={"log": [b"record"]}, deletes=set("abcdef"), request_id=sys.argv[2]).version)
"""


def main(is_control):
    with Cluster(5, omits_stopped_nodes=True) as cluster:
        select_binary(os.environ["TIERMEM_RELEASED_BINARY"])
        cluster.start(shard_count=1)
        select_binary(BINARY)
        cluster.restart_all_nodes()
        cluster.wait_until_healthy(30)
        if is_control:
            cluster.run_checked_command("upgrade", "finalize")
        request_id = tiermem.Client(cluster.endpoints).create_request_id()
        first, retry = [
            subprocess.run(
                [sys.executable, "-c", COMMIT_SCRIPT, cluster.endpoints, request_id],
                env={**os.environ, "PYTHONHASHSEED": seed},
                capture_output=True,
                text=True,
            )
            for seed in "12"
        ]
        assert first.returncode == 0, first.stderr
        print(f"expected: {first.stdout}actual:   {retry.stdout or retry.stderr.splitlines()[-1]}")
        return retry.stdout != first.stdout


run_main(main)
