"""A follower ends a plain gRPC read after 10 s, although its deadline is 60 s.

Promise A11: any node forwards any request. The archive has a bandwidth of 4 MB/s, so a read of
60 MiB takes about 16 s. It succeeds at the leader. With --control, only the leader is called.
"""

import os
import time

from harness import SetupError, run_main, start_cluster
from harness.grpc_api import api, find_leader, open_memory_stub, run_call

CONFIG = '[archive.emulator]\nbandwidth = "4 MB"\n'
ADDRESS = {"namespace": "bela", "group": "files"}


def read_group(cluster, node_index):
    request = api.ReadRequest(**ADDRESS, ranges=[api.RangeRead()], no_touch=True)
    start_time = time.monotonic()
    result = run_call(open_memory_stub(cluster, node_index).Read, request, timeout_s=60)
    print(
        f"actual:   node_index={node_index} after {time.monotonic() - start_time:.1f} s: {result}"
    )
    return result


def reproduce_bug(is_control):
    with start_cluster(config=CONFIG) as cluster:
        group = cluster.create_client(timeout_s=100).group(*ADDRESS.values())
        for index in range(3):
            group.commit(puts={f"file-{index}": os.urandom(20 << 20)})
        group.move("archive")
        leader_index = find_leader(cluster, **ADDRESS)
        print(f"expected: OK at each node; leader_index={leader_index}")
        if read_group(cluster, leader_index) != "OK":
            raise SetupError("the read fails at the leader")
        node_index = leader_index if is_control else (leader_index + 1) % len(cluster.nodes)
        return read_group(cluster, node_index) != "OK"


run_main(reproduce_bug)
