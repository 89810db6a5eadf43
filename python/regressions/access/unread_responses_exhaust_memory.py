"""Read responses that a slow client has not received are outside the memory admission of the node.

Promise: A9 and docs/reference/api.md (`call_memory` bounds the memory of large reads at 384 MiB, and a node
ends a download that is not read for 60 s); overload must not crash a node.
Trigger: one client opens 700 `ReadStream` calls for one 4 MiB object, one after another, and does
not read them. `--unary` instead makes 50 `Read` calls for a 60 MiB object through a link of 1 MB/s.
`--control` reads each response.
Expected: the node refuses or ends calls, and stays below 2 GiB. The script kills a node above that
limit.
"""

import os
import socket
import sys
import threading
import time

import grpc

from harness import run_main
from harness.grpc_api import MemoryStub, api, find_leader, open_channel
from harness.memory_limit import launch_limited_cluster, list_exited_names, list_memory_mib

MIB = 1 << 20


def start_slow_proxy(endpoint):
    """Forwards one connection to `endpoint`, with responses limited to 1 MB/s. Returns the proxy address."""
    listener = socket.create_server(("127.0.0.1", 0))

    def copy_bytes(source, target, delay_s):
        try:
            while data := source.recv(20_000):
                target.sendall(data)
                time.sleep(delay_s)
        except OSError:
            pass

    def serve_connection():
        client, _ = listener.accept()
        host, port = endpoint.rsplit(":", 1)
        server = socket.create_connection((host, int(port)))
        threading.Thread(target=copy_bytes, args=(client, server, 0), daemon=True).start()
        copy_bytes(server, client, 0.02)

    threading.Thread(target=serve_connection, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def show_bug(is_control):
    is_unary = "--unary" in sys.argv and not is_control
    size, call_count = (60 * MIB, 50) if is_unary else (4 * MIB, 700)
    with launch_limited_cluster(node_limit_mib=2048) as cluster:
        leader = find_leader(cluster, "n", "g")
        # Without BDP probes the HTTP/2 window stays at 64 KiB, so the client does not buffer whole responses.
        memory = MemoryStub(open_channel(cluster, leader, options=[("grpc.http2.bdp_probe", 0)]))
        put = api.Put(name="file", kind=api.KIND_BLOB, data=os.urandom(size))
        memory.Commit(api.CommitRequest(namespace="n", group="g", puts=[put]), timeout=30)
        request = api.ReadRequest(namespace="n", group="g", objects=[api.ObjectRead(name="file")])
        if is_unary:
            options = [("grpc.max_receive_message_length", -1), ("grpc.enable_http_proxy", 0)]
            memory = MemoryStub(
                grpc.insecure_channel(start_slow_proxy(cluster.nodes[leader].endpoint), options)
            )
        calls, peak_mib = [], 0
        while len(calls) < call_count and not cluster.memory_limit_kills:
            calls.append(memory.Read.future(request) if is_unary else memory.ReadStream(request))
            if is_control:
                list(calls[-1])
            time.sleep(0.3 if is_unary else 0.02)
            peak_mib = max(peak_mib, *list_memory_mib(cluster))
        print("expected: every node stays below 2048 MiB")
        print(
            f"actual: {peak_mib} MiB after {len(calls)} calls; killed at the limit: {cluster.memory_limit_kills}"
        )
        return cluster.memory_limit_kills or list_exited_names(cluster)


run_main(show_bug)
