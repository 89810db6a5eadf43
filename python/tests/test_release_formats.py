"""The directories, the backup and the export of a release open whole."""

import json
import shutil
import subprocess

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
