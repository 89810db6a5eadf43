"""During an upgrade, `erase` prints `erased` although no node has checked the shard boundaries.

Promise: erasure.md: the command "withholds `erased` if it cannot check a boundary, as during an
upgrade".

Trigger: a boundary has the whole name of a deleted group. Four of five nodes are upgraded, and the
one that runs 95fe88a6 serves the `erase` of the new command line.
--control  An upgraded node serves it.

Expected: the command does not print `erased`.
"""

import os
import signal

from harness import BINARY, run_main, select_binary, start_cluster


def check_erasure(is_control: bool) -> bool:
    select_binary(os.environ["TIERMEM_RELEASED_BINARY"])
    with start_cluster(shard_count=1) as cluster:
        select_binary(BINARY)
        for name in ["alice", "patient-bruno"]:
            cluster.client.group("clinic", name).commit({"state": b"value"})
        cluster.run_checked_command("shard", "split", "--at", "clinic/patient-bruno")
        cluster.client.group("clinic", "patient-bruno").delete()
        for node in cluster.nodes[1:]:
            node.stop(signal.SIGTERM)
            node.start().wait_until_started()
            cluster.wait_until_healthy()
        nodes = cluster.nodes[1:] if is_control else cluster.nodes
        endpoints = ",".join(node.endpoint for node in nodes)
        output = cluster.run_checked_command("erase", "--max-wait=60s", endpoints=endpoints).strip()
        print(f"expected: not 'erased'\nactual:   {output!r}")
        return output == "erased"


run_main(check_erasure)
