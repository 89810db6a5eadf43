"""Generates the gRPC stubs from the .proto files of TIERMEM_CHECKOUT."""

import os
import sys
import tempfile
from pathlib import Path

os.environ.setdefault("GRPC_VERBOSITY", "NONE")
os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")

import grpc
from grpc_tools import protoc

with tempfile.TemporaryDirectory() as _stub_directory:
    _proto_directory = Path(os.environ["TIERMEM_CHECKOUT"], "crates/tiermem-proto/proto")
    protoc.main(
        [
            "protoc",
            f"-I{_proto_directory}",
            f"--python_out={_stub_directory}",
            f"--grpc_python_out={_stub_directory}",
        ]
        + [path.name for path in _proto_directory.glob("*.proto")]
    )
    sys.path.insert(0, _stub_directory)
    import access_pb2 as access_api
    import admin_pb2 as admin_api
    import memory_pb2 as memory_api
    from access_pb2_grpc import AccessStub
    from admin_pb2_grpc import AdminStub
    from memory_pb2_grpc import MemoryStub

__all__ = [
    "AccessStub",
    "AdminStub",
    "MemoryStub",
    "access_api",
    "admin_api",
    "grpc",
    "memory_api",
    "open_channel",
]


def open_channel(port: int) -> grpc.Channel:
    return grpc.insecure_channel(f"127.0.0.1:{port}", options=[("grpc.enable_http_proxy", 0)])
