"""The scrub does not find segment files that have disappeared, because it reads them through cached
descriptors.

Promise: G6. A damaged segment is found by the scrub, "without a read or a restart", and is repaired
from peers. M1: `healthy` means that no repair is pending.

Trigger: `nvme.scrub_interval` is 2 s, to shorten the test. The segment files of one running node
are deleted. The script waits for five scrub intervals and for health, and repeats that on the next
node. Then it restarts all nodes.

Expected: each deletion is repaired before the next one, so all values stay readable.

With --control, the files are truncated to 0 bytes instead of deleted.
"""

import contextlib
import os
import signal
import time

import tiermem
from harness import Cluster, run_main

VALUE_COUNT, SCRUB_INTERVAL_S = 20, 2


def main(is_control):
    with Cluster(config=f'[nvme]\nscrub_interval = "{SCRUB_INTERVAL_S}s"\n') as cluster:
        cluster.start()
        client = tiermem.Client(cluster.endpoints)
        for index in range(VALUE_COUNT):
            client.group(f"user-{index}", "profile").commit(puts={"state": b"value"})
        time.sleep(8)
        for node in cluster.nodes:
            paths = list((node.data_directory / "segments").glob("*.segment"))
            for path in paths:
                os.truncate(path, 0) if is_control else path.unlink()
            time.sleep(5 * SCRUB_INTERVAL_S)
            assert cluster.poll_until_healthy(30), (
                f"the cluster is not healthy after the damage on {node.name}"
            )
            status = next(
                status for status in cluster.list_node_statuses() if status["name"] == node.name
            )
            print(
                f"{node.name}: damaged {len(paths)} files; scrub counters {status['scrub']['segments']}"
            )
        for node in cluster.nodes:
            node.stop(signal.SIGTERM)
        for node in cluster.nodes:
            node.start()
        cluster.poll_until_healthy(10)
        client, readable_count = tiermem.Client(cluster.endpoints, timeout=1.5), 0
        for index in range(VALUE_COUNT):
            with contextlib.suppress(tiermem.TiermemError):
                readable_count += client.group(f"user-{index}", "profile").get("state") == b"value"
        print(f"expected: {VALUE_COUNT} of {VALUE_COUNT} acknowledged values are readable")
        print(f"actual:   {readable_count} are readable")
        return readable_count < VALUE_COUNT


run_main(main)
