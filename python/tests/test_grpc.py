"""A client that grpcio-tools generates from the .proto files; see docs/reference/api.md."""

import asyncio
import importlib
import io
import itertools
import os
import queue
import re
import secrets
import signal
import subprocess
import sys
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import grpc
import pytest
from cluster import REPOSITORY, Cluster, run_cluster
from secure_cluster import SecureCluster

from tiermem import AsyncClient

PROTO_DIRECTORY = REPOSITORY / "crates/tiermem-proto/proto"
DOCUMENTED_ENDPOINT = "127.0.0.1:7400"


@pytest.fixture(scope="module")
def generated(tmp_path_factory: pytest.TempPathFactory) -> Iterator[SimpleNamespace]:
    """The generated modules by name, such as `memory_pb2`."""
    directory = tmp_path_factory.mktemp("generated")
    command = [sys.executable, "-m", "grpc_tools.protoc", f"-I{PROTO_DIRECTORY}"]
    command += ["--python_out=.", "--grpc_python_out=."]
    command += [path.name for path in PROTO_DIRECTORY.glob("*.proto")]
    subprocess.run(command, cwd=directory, check=True)
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.syspath_prepend(directory)
        names = [path.stem for path in directory.glob("*.py")]
        yield SimpleNamespace(**{name: importlib.import_module(name) for name in names})


def run_example(marker: str, endpoint: str) -> dict[str, Any]:
    """Run the example of docs/reference/api.md that contains `marker`, and return its variables."""
    examples = re.findall(
        r"```python\n(.*?)```", (REPOSITORY / "docs/reference/api.md").read_text(), re.S
    )
    (example,) = (example for example in examples if marker in example)
    assert DOCUMENTED_ENDPOINT in example
    variables: dict[str, Any] = {"grpc": grpc}
    exec(example.replace(DOCUMENTED_ENDPOINT, endpoint), variables)
    return variables


def capture_error(api: Any, call: Callable[..., Any], request: Any, **options: Any) -> Any:
    """Return the status code and the `ErrorKind` of a call, or `None` if it succeeds."""
    try:
        call(request, **options)
    except grpc.RpcError as error:
        detail = api.ErrorDetail.FromString(dict(error.trailing_metadata())["tiermem-error-bin"])
        return error.code(), detail.kind
    return None


def check_every_node(generated: SimpleNamespace, channels: list[Any], namespace: str) -> None:
    """Use one group through each node, so that at most one of them leads its shard."""
    api, address = generated.memory_pb2, {"namespace": namespace, "group": "group"}
    stubs = [generated.memory_pb2_grpc.MemoryStub(channel) for channel in channels]
    read = api.ReadRequest(**address, objects=[api.ObjectRead(name="state")])
    follower_count = 0
    for index, memory in enumerate(stubs):
        next_memory, value = stubs[(index + 1) % len(stubs)], os.urandom(16)
        request_id = api.RequestId(
            issue_time_us=memory.GetRouting(api.GetRoutingRequest()).cluster_time_us,
            nonce_high=secrets.randbits(64),
            nonce_low=secrets.randbits(64),
        )
        puts = [api.Put(name="state", data=value)]
        commit = api.CommitRequest(**address, request_id=request_id, puts=puts)
        version = memory.Commit(commit).version
        assert next_memory.Commit(commit).version == version
        response = memory.Read(read)
        assert (response.version, response.objects[0].data) == (version, value)

        conflict = api.CommitRequest(**address, if_version=0, puts=puts)
        error = capture_error(api, memory.Commit, conflict)
        assert error == (grpc.StatusCode.ABORTED, api.ERROR_KIND_CONFLICT)

        # The value exceeds the default message limit of the library, 4 MiB.
        chunks = [os.urandom(1 << 20) for _ in range(5)]
        parts = [api.CommitPart(header=api.CommitRequest(**address, puts=[api.Put(name="state")]))]
        parts += [api.CommitPart(put_data=api.CommitPart.PutData(data=chunk)) for chunk in chunks]
        memory.CommitStream(iter([*parts, api.CommitPart(end=api.CommitPart.End())]))
        header, *data_parts = memory.ReadStream(read)
        assert header.header.streamed
        assert b"".join(part.data for part in data_parts) == b"".join(chunks)

        assert memory.ListGroups(api.ListGroupsRequest(namespace=namespace)).names == ["group"]
        namespaces = memory.ListNamespaces(api.ListNamespacesRequest(prefix=namespace))
        assert namespaces.names == [namespace]
        direct = [("tiermem-direct", "1")]
        if error := capture_error(api, memory.Read, api.ReadRequest(**address), metadata=direct):
            assert error[1] == api.ERROR_KIND_NOT_LEADER
            follower_count += 1
    assert follower_count > 0


def test_documented_example_runs_on_every_node(generated: Any, cluster: Cluster) -> None:
    for endpoint in cluster.endpoints.split(","):
        assert run_example("insecure_channel", endpoint)["response"].version > 0


def test_plain_client_works_on_every_node(generated: Any, cluster: Cluster, namespace: str) -> None:
    with ExitStack() as stack:
        endpoints = cluster.endpoints.split(",")
        channels = [stack.enter_context(grpc.insecure_channel(endpoint)) for endpoint in endpoints]
        check_every_node(generated, channels, namespace)
        for channel in channels:
            admin = generated.admin_pb2_grpc.AdminStub(channel)
            assert len(admin.GetStatus(generated.admin_pb2.GetStatusRequest()).nodes) == 5


def test_tls_client_with_a_token_works_on_every_node(
    generated: Any, secure: SecureCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    Path("credentials").symlink_to(secure.directory)
    secure.run_command("tenant", "create", "acme")
    secure.run_command("token", "create", "acme", "--output", "acme.token")
    endpoints = secure.endpoints.split(",")
    with ExitStack() as stack:
        examples = [run_example("ssl_channel_credentials", endpoint) for endpoint in endpoints]
        channels = [stack.enter_context(example["channel"]) for example in examples]
        check_every_node(generated, channels, "namespace")

    api, admin_token = generated.memory_pb2, Path("credentials/admin.token").read_text().strip()
    request = api.StatRequest(namespace="namespace", group="group")
    admin_metadata = [("authorization", f"Bearer {admin_token}")]
    for endpoint in endpoints:
        with grpc.secure_channel(endpoint, examples[0]["tls"]) as channel:
            get_stat = generated.memory_pb2_grpc.MemoryStub(channel).Stat
            assert capture_error(api, get_stat, request)[0] == grpc.StatusCode.PERMISSION_DENIED
            assert get_stat(request, metadata=admin_metadata).version == 0
            tenant_metadata = [*admin_metadata, ("tiermem-tenant", "acme")]
            assert get_stat(request, metadata=tenant_metadata).version > 0


def test_reused_nonce_does_not_confirm_a_read(generated):
    api, pipeline = generated.memory_pb2, generated.pipeline_pb2
    with run_cluster() as cluster, ExitStack() as stack:
        endpoints = cluster.endpoints.split(",")
        channels = [stack.enter_context(grpc.insecure_channel(address)) for address in endpoints]
        queues = [queue.SimpleQueue() for _ in channels]
        streams = [
            generated.pipeline_pb2_grpc.PipelineStub(channel).Run(iter(requests.get, None))
            for channel, requests in zip(channels, queues, strict=True)
        ]
        for requests in queues:
            stack.callback(requests.put, None)
        memory = generated.memory_pb2_grpc.MemoryStub(channels[0])
        confirmations = [
            pipeline.ReadConfirmation(shard_id=shard.shard_id, nonce=bytes(16))
            for shard in memory.GetRouting(api.GetRoutingRequest()).shards
        ]
        read = api.ReadRequest(namespace="bela", group="trip")
        memory.Read(read)

        def is_read_served(index):
            queues[index].put(pipeline.PipelineRequest(read=read, confirmation=confirmations[0]))
            return next(streams[index]).HasField("read")

        indexes = range(len(channels))
        leader_index = next(filter(is_read_served, [*indexes] * 1000))
        for requests, confirmation in itertools.product(queues, confirmations):
            requests.put(pipeline.PipelineRequest(confirmation=confirmation))
        time.sleep(0.03)
        for pid in set(cluster.node_pids) - {cluster.node_pids[leader_index]}:
            os.kill(pid, signal.SIGSTOP)
            stack.callback(os.kill, pid, signal.SIGCONT)
            wait_until_stopped(pid)
        assert not is_read_served(leader_index), "the leader has answered without a quorum"


def wait_until_stopped(pid):
    for path in Path(f"/proc/{pid}/task").glob("*/stat"):
        with suppress(FileNotFoundError, ProcessLookupError):
            while path.read_text().rpartition(") ")[2][0] != "T":
                time.sleep(0.001)


def test_late_attempts_are_refused_by_every_node(generated, cluster, client, namespace):
    api = generated.memory_pb2
    conflict = grpc.StatusCode.ABORTED, api.ERROR_KIND_CONFLICT
    for endpoint in cluster.endpoints.split(","):
        group, address = (
            client.group(namespace, endpoint),
            {"namespace": namespace, "group": endpoint},
        )
        with grpc.insecure_channel(endpoint) as channel:
            memory = generated.memory_pb2_grpc.MemoryStub(channel)
            time_us = memory.GetRouting(api.GetRoutingRequest()).cluster_time_us
            request_id = api.RequestId(issue_time_us=time_us, nonce_low=secrets.randbits(64))
            late = api.CommitRequest(
                **address, request_id=request_id, if_version=0, puts=[api.Put(name="a")], call_id=1
            )
            calls = [api.WriteCall(request_id=request_id, call_id=1)]
            cancellation = api.CommitRequest(**address, if_version=2**64 - 1, cancelled_calls=calls)
            for request in cancellation, late:
                assert capture_error(api, memory.Commit, request) == conflict

            late.call_id, late.observed_version = 2, group.commit({"b": b""}).version
            group.delete()
            assert capture_error(api, memory.Commit, late) == conflict
            assert group.stat().version == 0
            # The client sends another attempt by itself. The fields are no part of the content.
            text_id = f"{time_us:016x}{0:016x}{request_id.nonce_low:016x}"
            late.observed_version = group.commit(
                {"a": b""}, if_version=0, request_id=text_id
            ).version
            assert memory.Commit(late).version == late.observed_version


@pytest.mark.parametrize("write", ["deletion", "namespace TTL", "group TTL"])
def test_cancelled_write_is_refused_by_every_node(generated, cluster, group, write):
    api, address = generated.memory_pb2, {"namespace": group.namespace, "group": group.name}
    group.commit({"a": b""})
    for endpoint in cluster.endpoints.split(","):
        with grpc.insecure_channel(endpoint) as channel:
            memory = generated.memory_pb2_grpc.MemoryStub(channel)
            time_us = memory.GetRouting(api.GetRoutingRequest()).cluster_time_us
            request_id = api.RequestId(issue_time_us=time_us, nonce_low=secrets.randbits(64))
            fields = {"request_id": request_id, "call_id": 1}
            calls = [api.WriteCall(**fields, covers_namespace=write != "group TTL")]
            cancellation = api.CommitRequest(**address, if_version=0, cancelled_calls=calls)
            send, late = memory.SetOverrides, api.SetOverridesRequest(**address, **fields, ttl_us=1)
            if write == "namespace TTL":
                late.ClearField("group")
            if write == "deletion":
                send = memory.DeleteNamespace
                late = api.DeleteNamespaceRequest(namespace=group.namespace, **fields)
            for call, request in (memory.Commit, cancellation), (send, late):
                assert capture_error(api, call, request)[1] == api.ERROR_KIND_CONFLICT
    assert (group.get("a"), group.explain().expiry_delay) == (b"", None)


@pytest.fixture
def mock_node(generated):
    """A node that records its commits. It does not answer a pipelined put of "first"."""
    api, node = generated.memory_pb2, SimpleNamespace(commits=queue.Queue())

    class Memory(generated.memory_pb2_grpc.MemoryServicer):
        def GetRouting(self, request, context):
            return api.Routing(
                map_version=1,
                cluster_time_us=time.time_ns() // 1000,
                cluster_version=7,
                max_cluster_version=7,
                nodes=[api.Routing.Node(node_id=1, endpoint=node.endpoint)],
                shards=[api.Routing.Shard(shard_id=1, replica_ids=[1], leader_id=1)],
            )

        def Commit(self, request, context):
            node.commits.put(request)
            return api.CommitResponse(version=1)

        def CommitStream(self, parts, context):
            response = self.Commit(next(parts).header, context)
            deque(parts, maxlen=0)
            return response

    class Pipeline(generated.pipeline_pb2_grpc.PipelineServicer):
        def Run(self, requests, context):
            for request in requests:
                response = Memory().Commit(request.commit, context)
                if request.commit.puts[0].name != "first":
                    yield generated.pipeline_pb2.PipelineResponse(
                        call_id=request.call_id, commit=response
                    )

    server = grpc.server(ThreadPoolExecutor(8))
    generated.memory_pb2_grpc.add_MemoryServicer_to_server(Memory(), server)
    generated.pipeline_pb2_grpc.add_PipelineServicer_to_server(Pipeline(), server)
    node.endpoint = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
    server.start()
    yield node
    server.stop(None).wait()


def check_cancellation(generated, mock_node, first):
    expected = generated.memory_pb2.WriteCall(request_id=first.request_id, call_id=first.call_id)
    assert [list(commit.cancelled_calls) for commit in mock_node.commits.queue] == [[expected], []]


@pytest.mark.parametrize("value", [b"", io.BytesIO()])
@pytest.mark.parametrize(
    ("closes_client", "task_depth"), [(False, 0), (True, 0), (False, 1), (False, 8)]
)
def test_next_write_cancels_an_abandoned_one(
    generated, mock_node, closes_client, task_depth, value
):
    """The program does not await the cancelled task, or closes the client in between."""

    async def run_in_inner_task(coroutine):
        """As `wait_for` before Python 3.12, it cancels that task in the next iteration."""
        task = asyncio.ensure_future(coroutine)
        try:
            await asyncio.wait([task])
        finally:
            task.cancel()

    async def send_commits():
        client = AsyncClient(mock_node.endpoint, timeout=60)
        group = client.group("n", "g")
        coroutine = group.commit({"first": b""})
        for _ in range(task_depth):
            coroutine = run_in_inner_task(coroutine)
        task = asyncio.ensure_future(coroutine)
        first = await asyncio.to_thread(mock_node.commits.get, timeout=60)
        # A busy loop delays the cancelled task, but not the native call of the next commit.
        asyncio.get_running_loop().call_soon(time.sleep, 0.2)
        task.cancel()
        if closes_client:
            await asyncio.wait([task])
            await client.close()
        await group.commit({"second": value})
        return first

    check_cancellation(generated, mock_node, asyncio.run(send_commits()))


FORK_PROGRAM = """
import asyncio, os, sys, tiermem

group = tiermem.AsyncClient(sys.argv[1], timeout=60).group("n", "g")

async def abandon_commit():
    task = asyncio.ensure_future(group.commit({"first": b""}))
    await asyncio.to_thread(sys.stdin.read)
    task.cancel()

asyncio.run(abandon_commit())
for _ in range(2):
    if os.fork():
        os._exit(os.waitstatus_to_exitcode(os.wait()[1]))
asyncio.run(group.commit({"second": b""}))
"""


def test_write_after_a_fork_cancels_an_abandoned_one(generated, mock_node):
    command = [sys.executable, "-c", FORK_PROGRAM, mock_node.endpoint]
    with subprocess.Popen(command, stdin=subprocess.PIPE, cwd=Path(__file__).parent) as process:
        first = mock_node.commits.get(timeout=120)
    assert process.returncode == 0
    check_cancellation(generated, mock_node, first)


def test_large_stream_that_requires_absence_has_an_observed_version(mock_node):
    group = AsyncClient(mock_node.endpoint, timeout=60).group("n", "g")
    asyncio.run(group.commit({"large": io.BytesIO(bytes(65 << 20))}, if_version=0))
    assert mock_node.commits.get().HasField("observed_version")


def test_digest_of_http_is_refused(cluster: Cluster, generated: SimpleNamespace) -> None:
    api = generated.memory_pb2
    with grpc.insecure_channel(cluster.endpoints.split(",")[0]) as channel:
        commit = generated.memory_pb2_grpc.MemoryStub(channel).Commit
        request = api.CommitRequest(namespace="digest", group="group")
        error = capture_error(api, commit, request, metadata=[("content-digest", "sha-256=:AA==:")])
        assert error
        assert error[0] == grpc.StatusCode.INVALID_ARGUMENT
