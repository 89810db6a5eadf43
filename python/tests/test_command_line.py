"""A command checks its rights before its first change, and succeeds only after all its work."""

import json
import os
import signal
import subprocess
from contextlib import contextmanager
from datetime import UTC, datetime

import pytest
from cluster import run_cluster, run_command, wait_until

BINARY = os.environ.get("TIERMEM_BINARY")


@contextmanager
def start_command(*arguments, **options):
    options = {"stderr": subprocess.PIPE, "text": True} | options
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
        arguments = ["node", "restart", endpoints, "--", "sh", "-c", 'touch "$NODE_NAME"']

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
                assert restart.wait(120) == 130
                wait_until(lambda: not is_repair_deferred())


def test_output_to_a_descriptor_keeps_the_earlier_content(group, namespace, endpoints, tmp_path):
    group.commit({"a": b"value "})
    path, arguments = tmp_path / "log", ["get", f"{namespace}/group/a", endpoints, "--output"]
    with path.open("wb", buffering=0) as log:
        log.write(b"first ")
        assert run_to_end(*arguments, "/dev/stdout", stdout=log)[0] == 0
        log.write(b"second ")
        assert run_to_end(*arguments, "/dev/stderr", stderr=log)[0] == 0
    assert path.read_bytes() == b"first value second value "


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file to another user")
def test_replaced_output_keeps_its_owner(group, namespace, endpoints, tmp_path):
    group.commit({"a": b"value"})
    path = tmp_path / "state"
    path.touch(0o600)
    os.chown(path, 1234, 5678)
    run_command("get", f"{namespace}/group/a", "--output", path, endpoints)
    assert (path.read_bytes(), path.stat().st_uid, path.stat().st_gid) == (b"value", 1234, 5678)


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
        assert append.wait(60) == 128 + number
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
