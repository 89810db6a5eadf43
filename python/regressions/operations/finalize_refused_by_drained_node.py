"""`upgrade finalize` is refused because of a drained node that still runs the old build.

Promise: U2. docs/operations.md: "refused while a node supports less or does not answer, unless that node is lost or drained".
Trigger (plain use): node-6 is drained and left running, and the other five are upgraded.
Expected: `finalize` succeeds. TIERMEM_NEXT_BINARY must name a build that supports one more cluster version.
Control: the drained node is stopped.
"""

import os
import signal

from _cluster import run_reproduction, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    next_binary = os.environ["TIERMEM_NEXT_BINARY"]
    with start_cluster(6) as cluster:
        cluster.check_command("node", "drain", "node-6")
        cluster.binary = next_binary
        for number in range(1, 6):
            cluster.stop_nodes([number], signal.SIGTERM)
            cluster.start_node(number)
            cluster.wait_until_healthy()
        if is_control:
            cluster.stop_nodes([6])
        result = cluster.run_command("upgrade", "finalize", numbers=[1])
        print(
            f"finalize: expected exit code 0, actual {result.returncode}: {(result.stdout + result.stderr).strip()}"
        )
        return result.returncode != 0


if __name__ == "__main__":
    run_reproduction(reproduce_bug, __doc__)
