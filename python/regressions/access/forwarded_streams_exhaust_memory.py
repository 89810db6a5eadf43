"""A node that forwards streams buffers their data without any admission.

Promise: A9 and docs/reference/api.md (`call_memory` and `stream_buffers` bound the memory of streams), C1
(any node forwards); overload must not crash a node.
Trigger: a plain gRPC client runs 20 concurrent `CommitStream` uploads of 60 MiB through a node that
does not lead the shard. All have sent their data before any ends; the script then cancels them.
`--download` instead opens 150 `ReadStream` calls for a 16 MiB object through that node, and does
not read them. `--control` sends the same calls to the leader.
Expected: the node refuses or delays streams, and stays below 1,024 MiB, which is twice the
documented capacities. The script kills a node above that limit.
"""

import os
import sys
import threading
import time

from harness import run_main
from harness.grpc_api import MemoryStub, api, find_leader, open_channel
from harness.memory_limit import launch_limited_cluster, list_exited_names, list_memory_mib

MIB = 1 << 20
NODE_LIMIT_MIB = 1024
ADDRESS = {"namespace": "n", "group": "g"}


def generate_parts(index, sent_indexes, stop_event):
    yield api.CommitPart(
        header=api.CommitRequest(
            **ADDRESS, puts=[api.Put(name=f"file-{index}", kind=api.KIND_BLOB)]
        )
    )
    yield from [api.CommitPart(put_data=api.CommitPart.PutData(data=os.urandom(MIB)))] * 60
    sent_indexes.append(index)
    stop_event.wait()


def show_bug(is_control):
    with launch_limited_cluster(node_limit_mib=NODE_LIMIT_MIB) as cluster:
        leader = find_leader(cluster, "n", "g")
        node_index = leader if is_control else (leader + 1) % 5
        # Without BDP probes the HTTP/2 window stays at 64 KiB, so the client does not buffer whole responses.
        memory = MemoryStub(
            open_channel(cluster, node_index, options=[("grpc.http2.bdp_probe", 0)])
        )
        calls, sent_indexes, stop_event = [], [], threading.Event()
        if "--download" in sys.argv:
            put = api.Put(name="file", kind=api.KIND_BLOB, data=os.urandom(16 * MIB))
            memory.Commit(api.CommitRequest(**ADDRESS, puts=[put]), timeout=30)
            while len(calls) < 150 and not cluster.memory_limit_kills:
                calls.append(
                    memory.ReadStream(
                        api.ReadRequest(**ADDRESS, objects=[api.ObjectRead(name="file")])
                    )
                )
                time.sleep(0.05)
        else:
            calls = [
                memory.CommitStream.future(generate_parts(index, sent_indexes, stop_event))
                for index in range(20)
            ]
            deadline = time.monotonic() + 120
            while time.monotonic() < deadline and not cluster.memory_limit_kills:
                if all(call.done() or index in sent_indexes for index, call in enumerate(calls)):
                    break
                time.sleep(0.1)
        print(f"expected: every node stays below {NODE_LIMIT_MIB} MiB")
        print(
            f"actual: after {len(calls)} calls to node-{node_index + 1}, peak MiB {list_memory_mib(cluster, 'VmHWM')}"
        )
        print(f"killed at the limit: {cluster.memory_limit_kills}")
        for call in calls:
            call.cancel()
        stop_event.set()
        return cluster.memory_limit_kills or list_exited_names(cluster)


run_main(show_bug)
