"""Starts a loopback cluster with `tiermem up`, and provides plain gRPC stubs for it."""

import contextlib
import json
import os
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

os.environ.setdefault("GRPC_VERBOSITY", "NONE")
os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")

import grpc
from grpc_tools import protoc

BINARY = os.environ["TIERMEM_BINARY"]
MIB = 1 << 20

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
    # The scripts import these from this module.
    import access_pb2 as access_api  # noqa: F401
    import admin_pb2 as admin_api  # noqa: F401
    import memory_pb2 as api
    import pipeline_pb2 as pipeline_api  # noqa: F401
    from access_pb2_grpc import AccessStub  # noqa: F401
    from admin_pb2_grpc import AdminStub  # noqa: F401
    from memory_pb2_grpc import MemoryStub
    from pipeline_pb2_grpc import PipelineStub  # noqa: F401


def wait_until(predicate, timeout_s, description):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description}: not true after {timeout_s} s")
        time.sleep(0.1)


def is_running(pid):
    try:
        is_zombie = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "Z"
        return not is_zombie or len(os.listdir(f"/proc/{pid}/task")) > 1
    except OSError:
        return False


def get_memory_mib(pid, field="VmRSS"):
    """Returns `field` of /proc/PID/status in MiB, or 0 if the process has exited."""
    with contextlib.suppress(OSError):
        for line in Path(f"/proc/{pid}/status").read_text().splitlines():
            if line.startswith(field):
                return int(line.split()[1]) >> 10
    return 0


def get_error_detail(error):
    """Decodes `tiermem-error-bin`; None if the error has no such entry."""
    entries = dict(error.trailing_metadata() or ())
    return (
        api.ErrorDetail.FromString(entries["tiermem-error-bin"])
        if "tiermem-error-bin" in entries
        else None
    )


def describe_error(error):
    detail = get_error_detail(error)
    kind = (
        "no tiermem-error-bin"
        if detail is None
        else api.ErrorKind.Name(detail.kind).removeprefix("ERROR_KIND_")
    )
    return f"{error.code().name} ({kind}): {(error.details() or '')[:170]}"


def run_call(method, request, timeout_s=10, **options):
    """Returns "OK", or the description of the error."""
    try:
        method(request, timeout=timeout_s, **options)
        return "OK"
    except grpc.RpcError as error:
        return describe_error(error)


class Cluster:
    def __init__(self, directory, manifest, credentials):
        self.directory, self.manifest, self.credentials = directory, manifest, credentials
        self.nodes, self.endpoints = manifest["nodes"], manifest["endpoints"]
        self.admin_token = (
            (credentials / "admin.token").read_text().strip() if credentials else None
        )
        self.memory_limit_kills = []

    def open_channel(self, index, token=None, options=()):
        """Opens a new connection to node `index`. With credentials, `token` defaults to admin.token."""
        options = [
            ("grpc.max_receive_message_length", -1),
            ("grpc.use_local_subchannel_pool", 1),
            ("grpc.enable_http_proxy", 0),
            *options,
        ]
        if not self.credentials:
            return grpc.insecure_channel(self.endpoints[index], options)
        credentials = grpc.ssl_channel_credentials((self.credentials / "ca.pem").read_bytes())
        if token != "":
            call_credentials = grpc.access_token_call_credentials(token or self.admin_token)
            credentials = grpc.composite_channel_credentials(credentials, call_credentials)
        return grpc.secure_channel(self.endpoints[index], credentials, options)

    def open_memory_stub(self, index, token=None):
        return MemoryStub(self.open_channel(index, token))

    def create_tenant(self, name, **quotas):
        """Creates the tenant `name`, and returns a token of it."""
        options = [f"--{key.replace('_', '-')}={value}" for key, value in quotas.items()]
        if name != "default":
            self.run_command("tenant", "create", name, "--timeout=60s", *options).check_returncode()
        result = self.run_command("token", "create", name, "--timeout=60s")
        result.check_returncode()
        return result.stdout.strip()

    def find_leader(self, namespace, group, token=None):
        """Returns the index of the node that leads the shard of the group."""
        request = api.StatRequest(namespace=namespace, group=group)
        for _ in range(50):
            for index in range(len(self.nodes)):
                stub = self.open_memory_stub(index, token)
                if run_call(stub.Stat, request, 2, metadata=[("tiermem-direct", "1")]) == "OK":
                    return index
            time.sleep(0.2)
        raise TimeoutError(f"no node leads the group {namespace!r}/{group!r}")

    def run_command(self, *arguments, timeout_s=120, **variables):
        environment = {**os.environ, "TIERMEM_ENDPOINTS": ",".join(self.endpoints), **variables}
        if self.credentials:
            environment["TIERMEM_CREDENTIALS"] = str(self.credentials)
        return subprocess.run(
            [BINARY, *arguments], env=environment, capture_output=True, text=True, timeout=timeout_s
        )

    def is_healthy(self):
        output = self.run_command("status", "--json").stdout
        return bool(output) and json.loads(output)["healthy"]

    def fetch_http(self, index, path, token=None, headers=None, method="GET"):
        """Returns the status and the body of a request to the HTTP port of node `index`."""
        host, port = self.endpoints[index].rsplit(":", 1)
        token = self.admin_token if token is None else token
        headers = {**({"Authorization": f"Bearer {token}"} if token else {}), **(headers or {})}
        handlers = [urllib.request.ProxyHandler({})]
        if self.credentials:
            context = ssl.create_default_context(cafile=self.credentials / "ca.pem")
            context.verify_flags &= ~ssl.VERIFY_X509_STRICT
            handlers.append(urllib.request.HTTPSHandler(context=context))
        url = f"{'https' if self.credentials else 'http'}://{host}:{int(port) + 2}{path}"
        try:
            request = urllib.request.Request(url, headers=headers, method=method)
            with urllib.request.build_opener(*handlers).open(request, timeout=15) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()

    def list_memory_mib(self, field="VmRSS"):
        return [get_memory_mib(node["pid"], field) for node in self.nodes]

    def list_exited_nodes(self):
        return [node["name"] for node in self.nodes if not is_running(node["pid"])]

    def send_signal(self, index, signal_number):
        os.kill(self.nodes[index]["pid"], signal_number)

    def kill_node(self, index):
        with contextlib.suppress(ProcessLookupError):
            self.send_signal(index, signal.SIGKILL)
        wait_until(lambda: not is_running(self.nodes[index]["pid"]), 30, f"node {index} has exited")

    def start_node(self, index):
        node = self.nodes[index]
        with open(node["log"], "ab") as log:
            node["pid"] = subprocess.Popen(node["command"], stdout=log, stderr=log).pid

    def enforce_memory_limit(self, node_limit_mib, stop_event):
        """Kills a node whose resident memory exceeds `node_limit_mib`, as a container limit would."""
        while not stop_event.wait(0.02):
            for index, memory_mib in enumerate(self.list_memory_mib()):
                if memory_mib > node_limit_mib:
                    self.memory_limit_kills.append((self.nodes[index]["name"], memory_mib))
                    self.kill_node(index)


@contextlib.contextmanager
def start_cluster(config="", has_credentials=False, node_count=5, node_limit_mib=2048):
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        (directory / "config.toml").write_text(config)
        command = [BINARY, "up", "--nodes", str(node_count), "--data-dir", directory / "data"]
        command += ["--config", directory / "config.toml"]
        credentials = directory / "credentials" if has_credentials else None
        if credentials:
            subprocess.run(
                [BINARY, "init", "--credentials", credentials], check=True, capture_output=True
            )
            command += ["--credentials", credentials]
        launcher = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        manifest_path, stop_event, cluster = (
            directory / "data/cluster.json",
            threading.Event(),
            None,
        )
        try:
            wait_until(manifest_path.exists, 90, "cluster.json exists")
            cluster = Cluster(directory, json.loads(manifest_path.read_text()), credentials)
            threading.Thread(
                target=cluster.enforce_memory_limit, args=(node_limit_mib, stop_event), daemon=True
            ).start()
            time.sleep(4)  # The balancer moves leaderships during the first seconds.
            yield cluster
        finally:
            stop_event.set()
            for index in range(len(cluster.nodes) if cluster else 0):
                cluster.kill_node(index)
            launcher.terminate()
            launcher.wait(60)


def run_main(show_bug):
    """Exits with 1 if `show_bug(is_control)` is true, with 0 if it is false, and with 2 if it raises."""
    try:
        exit_code = int(bool(show_bug("--control" in sys.argv)))
    except Exception:
        traceback.print_exc()
        exit_code = 2
    print(["PASS", "FAIL: the bug shows", "ERROR: the set-up failed"][exit_code], flush=True)
    os._exit(exit_code)
