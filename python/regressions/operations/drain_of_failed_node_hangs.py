"""`node drain` never returns if its node has failed, and `status` no longer reports that node.

Promises: O2 (`node drain` returns when the node holds nothing); M2 (the warning `node_down`: "A
node is unreachable, and other nodes have taken its replicas").

Trigger: the operator drains a failing machine, which dies at the start of the drain.
`cluster.failure_timeout` is 5 s, only to shorten the run.

Expected: the command ends, with or without an error, or `status` warns of the node. With
`--control`, the node keeps running.
"""

import subprocess

from harness import run_main, start_cluster
from harness.values import write_groups

DRAIN_TIMEOUT_S = 45


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(6, '[cluster]\nfailure_timeout = "5s"\n') as cluster:
        write_groups(cluster.create_client(), "user", 50, 300_000)
        cluster.run_checked_command("node", "drain", "node-6", "--no-wait")
        if not is_control:
            cluster.stop_nodes([6])
        print(f"expected: node drain ends within {DRAIN_TIMEOUT_S} s, or status has a condition")
        try:
            result = cluster.run_command("node", "drain", "node-6", timeout_s=DRAIN_TIMEOUT_S)
        except subprocess.TimeoutExpired as error:
            conditions = cluster.get_status()["conditions"]
            print(
                f"actual:   it still runs, and has printed {error.stderr!r}; conditions={conditions}"
            )
            return not conditions
        print(f"actual:   exit code {result.returncode}")
        return False


run_main(reproduce_bug)
