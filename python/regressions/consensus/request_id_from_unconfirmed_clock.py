"""One node with a wrong clock makes `create_request_id` issue IDs with which no commit succeeds.

Promise: K1. Up to two arbitrarily wrong clocks, also at the start of a node, fail no commit.

Trigger: node-1 restarts with a clock that is one year ahead, and cannot reach its peers yet. The
other four nodes serve. New clients with all five endpoints call `create_request_id()`, and commit
with that ID at once.

Expected: every commit succeeds.

With --control, node-1 restarts behind the same partition with a correct clock. The script needs
libfaketime.
"""

import glob
import time

import tiermem
from harness import Cluster, run_main
from harness.network import partition_nodes

CLIENT_COUNT = 30


def main(is_control):
    with Cluster() as cluster:
        cluster.start()
        node = cluster.nodes[0]
        node.stop()
        partition_nodes([node], cluster.nodes[1:])
        node.environment = {
            "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
            "FAKETIME": "+0d" if is_control else "+365d",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }
        node.start()
        time.sleep(4)
        assert node.is_running(), "node-1 has exited"
        errors = []
        for index in range(CLIENT_COUNT):
            client = tiermem.Client(cluster.endpoints, timeout=4.0)
            try:
                request_id = client.create_request_id()
                client.group(f"user-{index}", "trip").commit(
                    appends={"log": [b"record"]}, request_id=request_id
                )
            except tiermem.TiermemError as error:
                errors.append(repr(error)[:420])
        print(f"expected: 0 of {CLIENT_COUNT} commits fail")
        print(f"actual:   {len(errors)} fail", *errors[:1])
        return bool(errors)


run_main(main)
