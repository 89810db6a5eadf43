"""A command checks its rights before its first change, and succeeds only after all its work."""

import itertools
import json
import os
import select
import signal
import socket
import socketserver
import struct
import subprocess
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from pathlib import Path

import pytest
from cluster import run_cluster, run_command, wait_until

BINARY = os.environ.get("TIERMEM_BINARY")


def reset_signals(action=signal.SIG_DFL):
    for number in (signal.SIGINT, signal.SIGHUP):
        signal.signal(number, action)


@contextmanager
def start_command(*arguments, **options):
    options = {"stderr": subprocess.PIPE, "text": True, "preexec_fn": reset_signals} | options
    with subprocess.Popen([BINARY, *map(str, arguments)], **options) as process:
        try:
            yield process
        finally:
            process.kill()


def run_to_end(*arguments, **options):
    """Return the exit code and the diagnostics."""
    with start_command(*arguments, **options) as process:
        diagnostics = process.communicate(timeout=120)[1]
        return process.returncode, diagnostics


@pytest.fixture
def closed_pipe():
    reader, writer = os.pipe()
    os.close(reader)
    yield writer
    os.close(writer)


@pytest.fixture
def endpoints(cluster):
    return f"--endpoints={cluster.endpoints}"


def test_refused_erase_deletes_nothing(secure):
    token = secure.create_tenant("erasing")
    group = secure.connect(token).group("n", "g")
    group.commit({"a": b"kept"})
    arguments = ["erase", "n", "--recursive", f"--endpoints={secure.endpoints}"]
    environment = {"TIERMEM_TOKEN": token, "TIERMEM_CREDENTIALS": str(secure.directory)}
    code, diagnostics = run_to_end(*arguments, env=environment)
    assert (code, "admin token" in diagnostics, group.get("a")) == (1, True, b"kept")


def test_empty_token_variable_does_not_act_as_the_admin(secure):
    environment = {"TIERMEM_TOKEN": "", "TIERMEM_CREDENTIALS": str(secure.directory)}
    code, diagnostics = run_to_end("ls", f"--endpoints={secure.endpoints}", env=environment)
    assert (code, "TIERMEM_TOKEN is set but empty" in diagnostics) == (1, True)


def test_token_that_nobody_receives_is_a_failure(secure, closed_pipe):
    connection = [f"--endpoints={secure.endpoints}", f"--credentials={secure.directory}"]
    code, diagnostics = run_to_end("token", "create", "--admin", *connection, stdout=closed_pipe)
    assert (code, "revoke it" in diagnostics) == (1, True)


def test_restart_continues_without_output_and_ends_its_deferral_at_a_signal(tmp_path, closed_pipe):
    with run_cluster() as cluster:
        endpoints = f"--endpoints={cluster.endpoints}"
        script = 'echo stopping && touch "$NODE_NAME"; [ "$NODE_NAME" = node-1 ] && exit; '
        script += (
            "for _ in $(seq 1200); do [ -e released ] && break; sleep 0.1; done; touch finished"
        )
        arguments = ["node", "restart", endpoints, "--", "sh", "-c", script]

        def get_status():
            return json.loads(run_command("status", "--json", endpoints))

        def stop_node(index):
            wait_until(
                lambda: (tmp_path / f"node-{index + 1}").exists() or restart.poll() is not None
            )
            assert restart.poll() is None
            os.kill(cluster.node_pids[index], signal.SIGTERM)
            wait_until(lambda: not os.path.exists(f"/proc/{cluster.node_pids[index]}"))

        def is_repair_deferred():
            return any(item["code"] == "repair_deferred" for item in get_status()["conditions"])

        with start_command(*arguments, cwd=tmp_path, stdout=closed_pipe) as restart:
            stop_node(0)
            with start_command(*cluster.node_commands[0][1:], stderr=subprocess.DEVNULL):
                stop_node(1)
                wait_until(is_repair_deferred)
                restart.send_signal(signal.SIGINT)
                assert restart.wait(120) == -signal.SIGINT
                wait_until(lambda: not is_repair_deferred())
                (tmp_path / "released").touch()
                wait_until((tmp_path / "finished").exists)


def test_restart_command_survives_the_exit_of_the_reader(tmp_path):
    script = "echo stopping; for _ in $(seq 1200); do [ -e released ] && break; sleep 0.1; done; "
    script += "seq 100000 && seq 100000 >&2 && touch finished; exit 1"
    options = {"cwd": tmp_path, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    with run_cluster() as cluster:
        arguments = ["node", "restart", "--endpoints", cluster.endpoints, "--", "sh", "-c", script]
        with start_command(*arguments, **options) as restart:
            assert "stopping\n" in restart.stdout
            restart.stdout.close()
            (tmp_path / "released").touch()
            assert restart.wait(120) == 1
    assert (tmp_path / "finished").exists()


def test_output_to_a_descriptor_keeps_the_earlier_content(group, namespace, endpoints, tmp_path):
    group.commit({"a": b"value "})
    path, arguments = tmp_path / "log", ["get", f"{namespace}/group/a", endpoints, "--output"]
    with path.open("wb", buffering=0) as log:
        log.write(b"first ")
        assert run_to_end(*arguments, "/dev/stdout", stdout=log)[0] == 0
        log.write(b"second ")
        assert run_to_end(*arguments, "/dev/stderr", stderr=log)[0] == 0
        log.write(b"third")
    assert path.read_bytes() == b"first value second value third"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file to another user")
def test_replaced_output_keeps_its_owner(group, namespace, endpoints, tmp_path):
    group.commit({"a": b"value"})
    path = tmp_path / "state"
    path.touch(0o600)
    os.chown(path, 1234, 5678)
    # The tag, the rights and the ID of the owner, one reader, the group, the mask and all others.
    entries = [(1, 6, -1), (2, 4, 4321), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
    acl = struct.pack("<I" + "HHi" * len(entries), 2, *itertools.chain(*entries))
    with suppress(OSError):  # The file system may have no ACLs.
        os.setxattr(path, "system.posix_acl_access", acl)
    attributes = {name: os.getxattr(path, name) for name in os.listxattr(path)}
    run_command("get", f"{namespace}/group/a", "--output", path, endpoints)
    assert {name: os.getxattr(path, name) for name in os.listxattr(path)} == attributes
    assert (path.read_bytes(), path.stat().st_uid, path.stat().st_gid) == (b"value", 1234, 5678)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can run a command as another user")
def test_output_replaces_a_writable_file_of_another_user(group, namespace, endpoints):
    group.commit({"a": b"value"})
    with tempfile.TemporaryDirectory() as directory, open(BINARY, "rb") as program:
        path = Path(directory, "shared")
        path.write_text("longer content")
        path.chmod(0o666)
        path.parent.chmod(0o777)
        # That user may be unable to reach the directory of the program.
        command = [f"/proc/self/fd/{program.fileno()}", "get", f"{namespace}/group/a", endpoints]
        options = {"user": 1234, "group": 1234, "pass_fds": [program.fileno()], "timeout": 120}
        subprocess.run([*command, "--output", path], check=True, **options)
        assert (path.read_text(), path.stat().st_uid) == ("value", 0)


def test_append_keeps_ignoring_a_signal(group, namespace, endpoints):
    options = {"stdin": subprocess.PIPE, "preexec_fn": lambda: reset_signals(signal.SIG_IGN)}
    with start_command("append", f"{namespace}/group/trace", endpoints, **options) as append:
        for count in (1, 2, 3):
            print("line", file=append.stdin, flush=True)
            wait_until(lambda count=count: group.stat().logical_bytes == 4 * count)
            append.send_signal(signal.SIGINT)
        append.stdin.close()
        assert append.wait(60) == 0


def test_follow_ends_after_its_reader(group, namespace, endpoints):
    group.commit(appends={"trace": [b"done"]})
    arguments = ["tail", "--follow", f"{namespace}/group/trace", endpoints]
    with start_command(*arguments, stdout=subprocess.PIPE) as tail:
        assert tail.stdout.readline() == "done\n"
        tail.stdout.close()
        assert tail.wait(60) == 0


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGHUP])
def test_interrupted_append_reports_its_lines(group, namespace, endpoints, number):
    arguments = ["append", f"{namespace}/group/trace", endpoints]
    with start_command(*arguments, stdin=subprocess.PIPE) as append:
        for count in (1, 2):
            print("line", file=append.stdin, flush=True)
            wait_until(lambda count=count: group.stat().logical_bytes == 4 * count)
        append.send_signal(number)
        assert append.wait(60) == -number
        diagnostics = append.stderr.read()
        assert "appending 2 lines" in diagnostics or "appending 1 lines: the next 1" in diagnostics


@pytest.mark.parametrize(
    "command",
    [
        "tenant set default",
        "token revoke abc",
        "tenant create Acme",
        "up --nodes 3",
        "ls --endpoints 127.0.0.1",
        "ls --tenant Acme",
        "override n/g/a --ttl 1h",
    ],
)
def test_invalid_usage_exits_with_2(cluster, tmp_path, command):
    environment = {"TIERMEM_ENDPOINTS": cluster.endpoints}
    assert run_to_end(*command.split(), cwd=tmp_path, env=environment)[0] == 2


def test_search_applies_the_offset_of_a_time(group, namespace, endpoints):
    run_command("put", f"{namespace}/group/a", "--value=1", "--text=note", endpoints)
    [hit] = json.loads(run_command("search", namespace, "--json", endpoints))["hits"]
    time = datetime.fromtimestamp(hit["write_time_us"] // 10**6, UTC)
    for offset, expected_count in [("+02:00", 1), ("-02:00", 0)]:
        option = f"--written-after={time:%Y-%m-%dT%H:%M:%S}{offset}"
        output = run_command("search", namespace, option, "--json", endpoints)
        assert len(json.loads(output)["hits"]) == expected_count


def test_one_of_two_contradicting_policy_changes_is_refused():
    changes = ["backup.retention=7d", "erasure.deadline=8h"]
    with run_cluster() as cluster, ThreadPoolExecutor(2) as pool:
        endpoints = [f"--endpoints={endpoint}" for endpoint in cluster.endpoints.split(",")]

        def change_policy(index):
            return run_to_end("policy", "set", changes[index], endpoints[index])[0]

        for _ in range(40):
            run_command(
                "policy", "set", "backup.retention=30m", "erasure.deadline=56d", endpoints[0]
            )
            assert sorted(pool.map(change_policy, range(2))) == [0, 1]


def test_forget_succeeds_after_a_lost_reply():
    claim_requests = []

    class Proxy(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection(cluster.endpoints.split(",")[0].split(":")) as node:
                while True:
                    source = select.select([self.request, node], [], [])[0][0]
                    if not (data := source.recv(1 << 16)):
                        return
                    (self.request if source is node else node).sendall(data)
                    if source is not node and claim.encode() in data and not claim_requests:
                        claim_requests.append(data)
                        wait_until(lambda: claim not in run_command("archive", "claims", endpoints))
                        return

    with (
        run_cluster() as cluster,
        socketserver.ThreadingTCPServer(("127.0.0.1", 0), Proxy) as proxy,
    ):
        endpoints = f"--endpoints={cluster.endpoints}"
        claim = run_command("archive", "hold", endpoints)
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        arguments = ["archive", "forget", claim, f"--endpoints=127.0.0.1:{proxy.server_address[1]}"]
        codes = [run_to_end(*arguments)[0] for _ in range(2)]
        proxy.shutdown()
    assert (codes, len(claim_requests)) == ([0, 1], 1)
