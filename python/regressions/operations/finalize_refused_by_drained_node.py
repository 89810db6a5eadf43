"""`upgrade finalize` is refused because of a drained node that still runs the old build.

Promise: U2. docs/operations: "refused while a node supports less or does not answer, unless that node is lost or drained".
Trigger (plain use): node-6 is drained and left running, and the other five are upgraded.
Expected: `finalize` activates the next version.
Only a build with debug assertions can act as that version: TIERMEM_DEVELOPMENT_BINARY, or else TIERMEM_BINARY.
Control: the drained node is stopped.
"""

import json
import os
import signal

from harness import BINARY, Cluster, run_main, select_binary, start_cluster


def get_active_version(cluster: Cluster) -> int:
    result = cluster.run_command(
        "upgrade", "status", "--json", endpoints=cluster.format_endpoints([1])
    )
    return json.loads(result.stdout)["active_version"]


def reproduce_bug(is_control: bool) -> bool:
    select_binary(os.environ.get("TIERMEM_DEVELOPMENT_BINARY", BINARY))
    with start_cluster(6) as cluster:
        cluster.run_checked_command("node", "drain", "node-6")
        expected_version = get_active_version(cluster) + 1
        os.environ["TIERMEM_DEBUG_NEXT_VERSION"] = "1"
        for number in range(1, 6):
            cluster.stop_nodes([number], signal.SIGTERM)
            cluster.start_node(number)
            cluster.wait_until_healthy(90)
        if is_control:
            cluster.stop_nodes([6])
        result = cluster.run_command("upgrade", "finalize", endpoints=cluster.format_endpoints([1]))
        print(
            f"finalize: expected exit code 0, actual {result.returncode}: {(result.stdout + result.stderr).strip()}"
        )
        return result.returncode != 0 or f"version {expected_version} is" not in result.stdout


if __name__ == "__main__":
    run_main(reproduce_bug)
