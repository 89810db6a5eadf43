"""Nodes that were declared lost return, stop the survivors, and serve old values.

Promise: O5 (`declare-lost` bars that name), B1 and B2. docs/operations: "A node that was declared lost cannot
return under its name".

Trigger, with default settings and without a partition:
1. Two of five nodes stop. Three nodes join and replace the other three, which are then destroyed. The new
   nodes are paused.
2. The two restart. All six are declared lost with --accept-data-loss, as the error of the command advises.
3. Three replacements join, the cluster becomes healthy, and values are written.
4. The three nodes that joined in step 1 resume.

Expected: the survivors keep running, and no node returns a value from before step 3.

With --control, step 4 is left out.
"""

import time

from harness import Cluster, join_endpoints, poll_until, run_main
from harness.membership import get_voters
from harness.values import count_values, write_value

GROUPS = [f"group-{index}" for index in range(10)]


def main(is_control):
    with Cluster(5, omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        for group in GROUPS:
            assert write_value(cluster.endpoints, "bela", group, b"old")
            cluster.run_checked_command("move", f"bela/{group}", "archive")
        time.sleep(1)
        survivors, retired_nodes = cluster.nodes[:2], cluster.nodes[2:]
        for node in survivors:
            node.stop()
        unknown_nodes = [cluster.join_node() for _ in range(3)]
        for node in retired_nodes:
            cluster.run_checked_command("node", "drain", node.name, "--no-wait")

            def is_removed():
                voters = get_voters(cluster).values()
                return [len(nodes) == 5 and node not in nodes for nodes in voters] == [True] * 2

            assert poll_until(is_removed, 20), f"{node.name} was not replaced"
        for node in retired_nodes:
            node.destroy()
        for node in unknown_nodes:
            node.pause()
        for node in survivors:
            node.start(survivors + retired_nodes)
        time.sleep(3)
        names = [node.name for node in retired_nodes + unknown_nodes]
        cluster.run_checked_command(
            "node",
            "declare-lost",
            *names,
            "--accept-data-loss",
            endpoints=join_endpoints(survivors),
        )
        cluster.excluded_nodes = unknown_nodes
        replacements = [cluster.add_node() for _ in range(3)]
        for node in replacements:
            node.start(survivors)
        assert cluster.poll_until_healthy(60), cluster.list_problems()
        for group in GROUPS:
            assert write_value(cluster.endpoints, "bela", group, b"new")
        endpoints = join_endpoints(survivors + replacements)
        for node in [] if is_control else unknown_nodes:
            node.resume()
        time.sleep(12)
        stopped_nodes = [node for node in survivors + replacements if not node.is_running()]
        for node in stopped_nodes:
            print(f"{node.name}: {node.read_log().splitlines()[-1][:300]}")
        expected, actual = {b"new": len(GROUPS)}, count_values(endpoints, "bela", GROUPS)
        stale = count_values(join_endpoints(unknown_nodes), "bela", GROUPS)
        print(f"expected: {expected}\nactual:   {actual}\nthrough the lost nodes: {stale}")
        is_written = write_value(
            join_endpoints(unknown_nodes), "bela", "late", b"late", timeout_s=2
        )
        print(f"commit through the lost nodes: acknowledged={is_written}")
        return bool(stopped_nodes) or actual != expected or b"old" in stale or is_written


run_main(main)
