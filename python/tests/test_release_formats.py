"""The directories, the backup and the export of a release open whole."""

import json
import os
import shutil
import subprocess
from contextlib import ExitStack, contextmanager

import pytest
from cluster import find_base_port, run_cluster, run_command, wait_until
from release_data import (
    FIXTURE_DIRECTORY,
    describe_documents,
    describe_tenant,
    list_ports,
    start_launcher,
)

import tiermem


@pytest.fixture(params=["release-4", "release-5", "release-6", "release-7"])
def expected(request, tmp_path):
    """Extract the fixture to `tmp_path`, and return what its release has read."""
    path = FIXTURE_DIRECTORY / f"{request.param}.tar.gz"
    subprocess.run(["tar", "--extract", "--file", path], cwd=tmp_path, check=True)
    return json.loads((tmp_path / "expected.json").read_text())


def start_on_free_ports(directory):
    base_port, path = find_base_port(), directory / "layout.json"
    ports = {"base_port": base_port, "node_ports": list_ports(base_port)}
    path.write_text(json.dumps(json.loads(path.read_text()) | ports))
    return start_launcher(directory, base_port)


def get_active_version(endpoints):
    output = run_command("upgrade", "status", "--json", "--endpoints", endpoints)
    return json.loads(output)["active_version"]


def check_documents(endpoints, expected):
    """Releases before format 6 have no search."""
    if "documents" in expected:
        assert describe_documents(tiermem.Client(endpoints, timeout=60)) == expected["documents"]


def test_directories_open_before_and_after_finalization(expected, tmp_path):
    for command in (["upgrade", "finalize"], ["backup"]):
        (tmp_path / "cluster/cluster.json").unlink(missing_ok=True)
        with start_on_free_ports(tmp_path / "cluster") as endpoints:
            wait_until((tmp_path / "cluster/cluster.json").exists)
            assert describe_tenant(tiermem.Client(endpoints, timeout=60)) == expected["cluster"]
            check_documents(endpoints, expected)
            run_command("archive", "take-ownership", "--endpoints", endpoints)
            run_command(*command, "--endpoints", endpoints)
            assert get_active_version(endpoints) == 8


def test_backup_is_restored(expected, tmp_path, request):
    for directory in tmp_path.glob("cluster/node-*"):
        shutil.rmtree(directory)
    with start_on_free_ports(tmp_path / "cluster") as endpoints:
        command = ["restore", "--endpoints", endpoints, "--timeout", "60s"]
        if request.node.callspec.params["expected"] == "release-4":
            # That release has not recorded its archive services, so one could be missing.
            for options in ([], ["--archive-service-count", "2"]):
                with pytest.raises(subprocess.CalledProcessError) as refusal:
                    run_command(*command, *options)
                assert "--archive-service-count" in refusal.value.stderr
            command += ["--archive-service-count", "1"]
        run_command(*command)
        for version in (7, 8):
            assert get_active_version(endpoints) == version
            assert describe_tenant(tiermem.Client(endpoints, timeout=60)) == expected["backup"]
            check_documents(endpoints, expected)
            run_command("upgrade", "finalize", "--endpoints", endpoints)


def move_latest_backup(archive_directory, target_directory):
    """Move the second backup of shard 5 of `release-4` to the directory of another service."""
    bucket, key = "buckets/tiermem", b"/backups/shard-5/00000000000000000010-"
    (path,) = (path for path in (archive_directory / bucket).iterdir() if key in path.read_bytes())
    (target_directory / bucket).mkdir(parents=True)
    shutil.copy(archive_directory / "ARCHIVE_FORMAT", target_directory)
    shutil.move(path, target_directory / bucket)


@contextmanager
def start_empty_nodes(directory, archive_directories):
    """Run five nodes with a service for each of `archive_directories`, and yield the endpoints."""
    base_port = find_base_port()
    endpoints = [f"127.0.0.1:{port}" for port in list_ports(base_port)]
    services = {f"127.0.0.1:{base_port + 23 - i}": p for i, p in enumerate(archive_directories)}
    servers = [("archive", address, path, []) for address, path in services.items()]
    for index, endpoint in enumerate(endpoints):
        options = ["--name", f"new-{index}", "--archive", ",".join(services)]
        servers.append(("node", endpoint, directory / f"new-{index}", options))
    with ExitStack() as stack:
        for role, address, path, options in servers:
            command = [os.environ["TIERMEM_BINARY"], role, "run", "--listen", address, *options]
            process = stack.enter_context(subprocess.Popen([*command, "--data-dir", path]))
            stack.callback(process.kill)
        yield ",".join(endpoints)


def restore_backup(endpoints, service_count):
    options = ["--archive-service-count", service_count, "--timeout", "60s"]
    run_command("restore", "--endpoints", endpoints, *options)


@pytest.mark.parametrize("expected", ["release-4"], indirect=True)
def test_restore_refuses_an_unrecorded_service_without_its_volume(expected, tmp_path):
    archive_directory, volume = tmp_path / "cluster/archive", tmp_path / "volume"
    move_latest_backup(archive_directory, volume)
    with start_empty_nodes(tmp_path / "a", [archive_directory, tmp_path / "empty"]) as endpoints:
        with pytest.raises(subprocess.CalledProcessError) as refusal:
            restore_backup(endpoints, 2)
        assert "only 1 of the archive services" in refusal.value.stderr
    with start_empty_nodes(tmp_path / "b", [archive_directory, volume]) as endpoints:
        restore_backup(endpoints, 2)
        assert describe_tenant(tiermem.Client(endpoints, timeout=60)) == expected["backup"]


@pytest.mark.xfail(reason="BACKUP-36", raises=AssertionError, strict=True)
@pytest.mark.parametrize("expected", ["release-4"], indirect=True)
def test_restore_with_too_low_a_service_count_loses_nothing(expected, tmp_path):
    move_latest_backup(tmp_path / "cluster/archive", tmp_path / "volume")
    with start_empty_nodes(tmp_path, [tmp_path / "cluster/archive"]) as endpoints:
        restore_backup(endpoints, 1)
        assert describe_tenant(tiermem.Client(endpoints, timeout=60)) == expected["backup"]


def test_export_is_imported(expected, tmp_path):
    with run_cluster() as cluster:
        run_command("import", tmp_path / "export", "--endpoints", cluster.endpoints)
        actual = describe_tenant(tiermem.Client(cluster.endpoints, timeout=60))
        check_documents(cluster.endpoints, expected)
    for namespace in (*actual.values(), *expected["backup"].values()):
        for group in namespace["groups"].values():
            del group[""][0]  # An import assigns new versions.
    assert actual == expected["backup"]


def test_commit_is_retried_before_and_after_finalization(expected, tmp_path):
    class ReversedSet(set):
        def __iter__(self):
            return reversed(list(super().__iter__()))

    (tmp_path / "cluster/cluster.json").unlink(missing_ok=True)
    with start_on_free_ports(tmp_path / "cluster") as endpoints:
        wait_until((tmp_path / "cluster/cluster.json").exists)
        client = tiermem.Client(endpoints, timeout=60)
        group, request_id = client.group("retries", "group"), client.create_request_id()
        group.commit(appends={"b": [b"first"]})

        def commit_records(set_type):
            appends = {"b": [b"record"], "a": [b"record"]}
            return group.commit(appends=appends, deletes=set_type("cdef"), request_id=request_id)

        result = commit_records(set)
        assert commit_records(ReversedSet) == result
        run_command("upgrade", "finalize", "--endpoints", endpoints)
        assert commit_records(set) == result
        assert result.first_offsets == {"a": 0, "b": 1}
