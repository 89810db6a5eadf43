"""A client with a correct clock takes the issue time of a request ID from a jumped node.

Promise: P3. A retry with the same request ID returns the first result.

Trigger: two of five nodes are down, and both clocks of node-1 jump forward by a year. A client of
node-1 creates an ID and commits with it. The two nodes start, and the client repeats that commit.

Expected: the retry returns the version of the first commit.

With --control, the clocks do not jump.
"""

import time

from _machine_pause import install_clock_offsets, jump_clocks

import tiermem
from harness import Cluster, run_main

JUMP_S, CLIENT_COUNT = 365 * 86400, 3


def main(is_control):
    with Cluster() as cluster:
        install_clock_offsets(cluster)
        cluster.start(shard_count=1)
        node = cluster.nodes[0]
        for down_node in cluster.nodes[3:]:
            down_node.stop()
        if not is_control:
            jump_clocks(node, JUMP_S)
        time.sleep(12)
        group = tiermem.Client(cluster.endpoints).group("bela", "chat")

        def append_record(request_id):
            return group.commit(appends={"log": [b"record"]}, request_id=request_id).version

        request_ids = [
            tiermem.Client(node.endpoint).create_request_id() for _ in range(CLIENT_COUNT)
        ]
        expected = list(map(append_record, request_ids))
        for down_node in cluster.nodes[3:]:
            down_node.start()
        assert cluster.poll_until_healthy(40), "the cluster is not healthy after the starts"
        time.sleep(3)
        try:
            actual = list(map(append_record, request_ids))
        except tiermem.OutcomeUnknownError as error:
            actual = error
        print(f"expected: {expected}\nactual:   {actual}")
        return actual != expected


run_main(main)
