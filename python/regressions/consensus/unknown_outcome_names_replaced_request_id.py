"""After `new_request_id`, OUTCOME_UNKNOWN has the replaced ID of the header, so the documented retry appends twice.

Promise: A4, B3 and docs/reference/api.md: "Retry with the request ID of the error."
Trigger: a plain gRPC client replaces the ID of a `CommitStream`, as memory.proto describes. The followers are paused
before `end`, until the leader answers OUTCOME_UNKNOWN. The client retries with the ID of that error.
Expected: the trace has the record once.
Control: the stream has no `new_request_id`.

With --forwarded there is no fault. A follower forwards a stream whose only ID is in `new_request_id`, which arrives after a
tenth of the deduplication window. The client then retries with its ID. The control sends the stream to the leader.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import grpc

import tiermem
from harness import Cluster, run_main

IS_FORWARDED = "--forwarded" in sys.argv
# An empty record needs no copies, so the leader proposes it although its followers are paused.
RECORD = b"second" if IS_FORWARDED else b""


def main(is_control):
    with Cluster(config='cluster.deduplication_window = "60s"\n' * IS_FORWARDED) as cluster:
        include_directory = Path(os.environ["TIERMEM_CHECKOUT"], "crates/tiermem-proto/proto")
        outputs = [f"--{name}_out={cluster.directory}" for name in ("python", "grpc_python")]
        subprocess.run(
            [
                sys.executable,
                "-m",
                "grpc_tools.protoc",
                f"-I{include_directory}",
                *outputs,
                "memory.proto",
            ],
            check=True,
        )
        sys.path.append(str(cluster.directory))
        import memory_pb2 as api
        from memory_pb2_grpc import MemoryStub

        cluster.start(shard_count=1)
        group = tiermem.Client(cluster.endpoints, timeout=30).group("user", "chat")
        group.commit(appends={"trace": [b"first"]})
        nodes = cluster.list_node_statuses()
        leader_id = next(
            replica["leader_id"] for replica in nodes[0]["replicas"] if replica["shard_id"] == 1
        )
        leader_name = next(node["name"] for node in nodes if node["node_id"] == leader_id)
        leader, *followers = sorted(cluster.nodes, key=lambda node: node.name != leader_name)
        stub = MemoryStub(
            grpc.insecure_channel(
                (followers[0] if IS_FORWARDED and not is_control else leader).endpoint
            )
        )

        def create_request_id(nonce):
            return api.RequestId(
                issue_time_us=stub.GetRouting(api.GetRoutingRequest()).cluster_time_us,
                nonce_low=nonce,
            )

        def create_request(request_id):
            appends = [{"name": "trace", "records": [RECORD]}]
            return api.CommitRequest(
                namespace="user", group="chat", request_id=request_id, appends=appends
            )

        header_id, new_id = None if IS_FORWARDED else create_request_id(1), create_request_id(2)

        def generate_parts():
            yield api.CommitPart(header=create_request(header_id))
            time.sleep(8 if IS_FORWARDED else 0.2)
            if IS_FORWARDED or not is_control:
                yield api.CommitPart(new_request_id=new_id)
            if not IS_FORWARDED:
                group.commit(puts={"state": b"1"})
                for node in followers:
                    node.process.send_signal(signal.SIGSTOP)
                time.sleep(0.03)
            yield api.CommitPart(end={})

        retry_id = new_id
        try:
            stub.CommitStream(generate_parts(), timeout=40)
            assert IS_FORWARDED, "the commit succeeded without a quorum"
        except grpc.RpcError as error:
            if error.code() != grpc.StatusCode.UNKNOWN:
                raise
            retry_id = api.ErrorDetail.FromString(
                dict(error.trailing_metadata())["tiermem-error-bin"]
            ).request_id
            print(
                f"nonce of the ID in the error: expected {1 if is_control else 2}, actual {retry_id.nonce_low}"
            )
        for node in followers:
            node.process.send_signal(signal.SIGCONT)
        assert cluster.poll_until_healthy(60), "the cluster is not healthy after SIGCONT"
        stub.Commit(create_request(retry_id), timeout=20)
        records = list(group.read([], {"trace": None}).traces["trace"].records)
        print(f"records: expected {[b'first', RECORD]}, actual {records}")
        return records != [b"first", RECORD] or (not is_control and retry_id != new_id)


run_main(main)
