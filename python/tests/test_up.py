"""Reopening the directory of `tiermem up`."""

import json
import os
import signal
import socket
import subprocess

import pytest
from cluster import find_base_port, run_cluster, run_command, wait_until
from release_data import start_launcher


def test_cluster_reopens_after_a_node_was_declared_lost(tmp_path):
    base_port, manifest_path = find_base_port(), tmp_path / "cluster.json"
    with start_launcher(tmp_path, base_port, "--nodes", "6") as endpoints:
        wait_until(manifest_path.exists)
        run_command("put", "bela/trip/state", "--value", "Lisbon", "--endpoints", endpoints)
        run_command("node", "drain", "node-6", "--endpoints", endpoints)
        os.kill(json.loads(manifest_path.read_text())["nodes"][5]["pid"], signal.SIGKILL)
        run_command("node", "declare-lost", "node-6", "--endpoints", endpoints)
    # At the second start, the node knows from its own files that it is lost.
    for _ in range(2):
        manifest_path.unlink(missing_ok=True)
        with start_launcher(tmp_path, base_port) as endpoints:
            wait_until(manifest_path.exists)
            assert run_command("get", "bela/trip/state", "--endpoints", endpoints) == "Lisbon"
            assert json.loads(manifest_path.read_text())["endpoints"] == endpoints.split(",")
            assert "5 of 5 reachable" in run_command("status", "--endpoints", endpoints)


def start_and_fail(directory, *arguments):
    command = [os.environ["TIERMEM_BINARY"], "up", "--data-dir", directory, *arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1
    return result.stderr


@pytest.mark.parametrize("name", ["cluster.json", "config.generated.toml", "layout.json"])
def test_files_of_the_user_are_kept(tmp_path, name):
    files = dict.fromkeys({name, "cluster.json", "lock"}, "of the user")
    if name == "config.generated.toml":
        del files["cluster.json"]
    for file_name, text in files.items():
        (tmp_path / file_name).write_text(text)
    assert name in start_and_fail(tmp_path, f"--base-port={find_base_port()}")
    assert {file_name: (tmp_path / file_name).read_text() for file_name in files} == files


def test_failed_start_keeps_the_stored_options(tmp_path):
    base_port, config_path = find_base_port(), tmp_path / "invalid.toml"
    with start_launcher(tmp_path, base_port):
        wait_until((tmp_path / "cluster.json").exists)
    paths = [tmp_path / "layout.json", tmp_path / "config.generated.toml"]
    expected = [path.read_text() for path in paths]
    config_path.write_text("dram.capacity = '256 TiB'")
    run_command("init", "--credentials", tmp_path / "credentials", "--endpoints=127.0.0.1:1")
    options = ["--config", config_path, "--nodes=6", "--credentials", tmp_path / "credentials"]
    assert "dram.capacity" in start_and_fail(tmp_path, *options)
    with socket.create_server(("127.0.0.1", base_port + 20)):
        assert str(base_port + 20) in start_and_fail(tmp_path, "--nodes=6")
    assert [path.read_text() for path in paths] == expected


def test_servers_run_without_a_log(monkeypatch):
    monkeypatch.setenv("RUST_LOG", "off")
    with run_cluster() as cluster:
        assert json.loads(run_command("status", "--json", "--endpoints", cluster.endpoints))[
            "nodes"
        ]
