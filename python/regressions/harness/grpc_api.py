"""Generates gRPC stubs from the .proto files of TIERMEM_CHECKOUT, and connects them to nodes."""

import os
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from harness.cluster import Cluster

os.environ.setdefault("GRPC_VERBOSITY", "NONE")
os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")

import grpc
from grpc_tools import protoc

with tempfile.TemporaryDirectory() as _stub_directory:
    _proto_directory = Path(os.environ["TIERMEM_CHECKOUT"], "crates/tiermem-proto/proto")
    _outputs = [f"--{name}_out={_stub_directory}" for name in ("python", "grpc_python")]
    _sources = [path.name for path in _proto_directory.glob("*.proto")]
    protoc.main(["protoc", f"-I{_proto_directory}", *_outputs, *_sources])
    sys.path.insert(0, _stub_directory)
    # The scripts import these from this module.
    import access_pb2 as access_api  # noqa: F401
    import admin_pb2 as admin_api  # noqa: F401
    import memory_pb2 as api
    import pipeline_pb2 as pipeline_api  # noqa: F401
    from access_pb2_grpc import AccessStub  # noqa: F401
    from admin_pb2_grpc import AdminStub  # noqa: F401
    from memory_pb2_grpc import MemoryStub
    from pipeline_pb2_grpc import PipelineStub  # noqa: F401


def open_plain_channel(port: int) -> grpc.Channel:
    """Opens a channel with the default limits of gRPC."""
    return grpc.insecure_channel(f"127.0.0.1:{port}", [("grpc.enable_http_proxy", 0)])


def open_channel(
    cluster: Cluster, index: int, token: str | None = None, options: Iterable[Any] = ()
) -> grpc.Channel:
    """Opens a new connection to node `index`. With credentials, `token` defaults to admin.token."""
    endpoint = cluster.nodes[index].endpoint
    options = [
        ("grpc.max_receive_message_length", -1),
        ("grpc.use_local_subchannel_pool", 1),
        ("grpc.enable_http_proxy", 0),
        *options,
    ]
    if not cluster.credentials:
        return grpc.insecure_channel(endpoint, options)
    credentials = grpc.ssl_channel_credentials((cluster.credentials / "ca.pem").read_bytes())
    if token != "":
        token = token or (cluster.credentials / "admin.token").read_text().strip()
        call_credentials = grpc.access_token_call_credentials(token)
        credentials = grpc.composite_channel_credentials(credentials, call_credentials)
    return grpc.secure_channel(endpoint, credentials, options)


def open_memory_stub(cluster: Cluster, index: int, token: str | None = None) -> MemoryStub:
    return MemoryStub(open_channel(cluster, index, token))


def describe_error(error: grpc.RpcError) -> str:
    entries, kind = dict(error.trailing_metadata() or ()), "no tiermem-error-bin"
    if "tiermem-error-bin" in entries:
        detail = api.ErrorDetail.FromString(entries["tiermem-error-bin"])
        kind = api.ErrorKind.Name(detail.kind).removeprefix("ERROR_KIND_")
    return f"{error.code().name} ({kind}): {(error.details() or '')[:170]}"


def run_call(
    method: Callable[..., Any], request: Any, timeout_s: float = 10, **options: Any
) -> str:
    """Returns "OK", or the description of the error."""
    try:
        method(request, timeout=timeout_s, **options)
        return "OK"
    except grpc.RpcError as error:
        return describe_error(error)


def find_leader(cluster: Cluster, namespace: str, group: str, token: str | None = None) -> int:
    """Returns the index of the node that leads the shard of the group."""
    request = api.StatRequest(namespace=namespace, group=group)
    for _ in range(50):
        for index in range(len(cluster.nodes)):
            stub = open_memory_stub(cluster, index, token)
            if run_call(stub.Stat, request, 2, metadata=[("tiermem-direct", "1")]) == "OK":
                return index
        time.sleep(0.2)
    raise TimeoutError(f"no node leads the group {namespace!r}/{group!r}")
