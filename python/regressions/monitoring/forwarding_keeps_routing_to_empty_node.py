"""Healthy nodes keep forwarding calls to a former leader that answers without belonging to the
cluster.

Promise: C1 (any node forwards) and G2 (a shard serves after the failure of its leader).

Trigger: a plain gRPC client has read through each node. The leader of the shard then loses its
disk, and starts again after 5 s without --join, as a first node may be configured. The settings are
the defaults.

Expected: each of the other four nodes answers the read again.

With --control, the node keeps its --join. The script needs grpcio-tools.
"""

import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import grpc

from harness import SetupError, launch_cluster, poll_until, run_main

TIMEOUT_S = 60


def run(is_control):
    with launch_cluster() as cluster:
        output_directory = str(cluster.directory)
        proto_directory = Path(os.environ["TIERMEM_CHECKOUT"], "crates", "tiermem-proto", "proto")
        options = [
            f"-I{proto_directory}",
            f"--python_out={output_directory}",
            f"--grpc_python_out={output_directory}",
        ]
        subprocess.run(
            [sys.executable, "-m", "grpc_tools.protoc", *options, "memory.proto"], check=True
        )
        sys.path.insert(0, output_directory)
        import memory_pb2 as api
        from memory_pb2_grpc import MemoryStub

        def list_errors(nodes):
            request, errors = (
                api.ReadRequest(
                    namespace="bela", group="trip", objects=[api.ObjectRead(name="state")]
                ),
                {},
            )
            for node in nodes:
                with grpc.insecure_channel(
                    node.endpoint, [("grpc.enable_http_proxy", 0)]
                ) as channel:
                    try:
                        MemoryStub(channel).Read(request, timeout=3)
                    except grpc.RpcError as error:
                        errors[node.name] = error.details()[-90:]
            return errors

        cluster.client.group("bela", "trip").commit(puts={"state": b"Lisbon"})
        time.sleep(5)
        if list_errors(cluster.nodes):
            raise SetupError("a read failed before the fault")
        shards = json.loads(cluster.run_checked_command("shard", "list", "--json"))
        leader_name = next(shard["leader"] for shard in shards if shard["group_count"])
        leader = next(node for node in cluster.nodes if node.name == leader_name)
        leader.stop()
        shutil.rmtree(leader.data_directory)
        if not is_control:
            index = leader.command.index("--join")
            del leader.command[index : index + 2]
        time.sleep(5)
        leader.start()
        time.sleep(3)
        other_nodes = [node for node in cluster.nodes if node is not leader]
        poll_until(lambda: not list_errors(other_nodes), TIMEOUT_S, interval_s=0.25)
        errors = list_errors(other_nodes)
        print(
            f"expected: no error within {TIMEOUT_S} s\nactual: {len(errors)} of 4 nodes fail: {errors}"
        )
        return bool(errors)


run_main(run)
