"""Imports beside other writers, and exports of unusual groups."""

import itertools
import json
import os
import signal
import subprocess
import time

import pytest
from cluster import run_cluster, run_command

import tiermem


def export_namespace(cluster, namespace, directory):
    run_command("export", directory, "--namespace", namespace, "--endpoints", cluster.endpoints)


def start_import(cluster, directory, *arguments):
    command = [os.environ["TIERMEM_BINARY"], "import", directory, "--endpoints", cluster.endpoints]
    return subprocess.Popen([*command, *arguments], stderr=subprocess.PIPE, text=True)


def test_overwriting_import_keeps_a_commit_between_its_pages(cluster, group, tmp_path):
    for _ in range(30):
        group.commit(appends={"log": [b"record"] * 8000})
    export_namespace(cluster, group.namespace, tmp_path)
    markers = [tiermem.RangeRead(prefix=".tiermem-import-")]
    for _ in range(20):
        process = start_import(cluster, tmp_path, "--overwrite")
        while process.poll() is None and not group.read(ranges=markers).ranges[0].objects:
            pass
        group.commit({"concurrent": b"value"})
        is_between_pages = group.read(ranges=markers).ranges[0].objects
        output = process.communicate()[1]
        if is_between_pages:
            assert group.get("concurrent") == b"value"
            assert (process.returncode, "another client wrote" in output) == (1, True)
            return
    pytest.fail("each import has ended before the commit")


def test_import_keeps_a_deletion_between_its_pages(cluster, group, tmp_path):
    for _ in range(30):
        group.commit(appends={"log": [b"record"] * 8000})
    export_namespace(cluster, group.namespace, tmp_path)
    markers = [tiermem.RangeRead(prefix=".tiermem-import-")]
    for _ in range(20):
        group.delete()
        process = start_import(cluster, tmp_path)
        while process.poll() is None and not group.read(ranges=markers).ranges[0].objects:
            pass
        process.send_signal(signal.SIGSTOP)
        # One more commit may be in flight, which must not be the last.
        is_between_pages = group.read(traces={"log": 1}).traces["log"].length < 29 * 8000
        group.delete()
        process.send_signal(signal.SIGCONT)
        output = process.communicate()[1]
        if is_between_pages:
            assert group.stat().version == 0
            assert process.returncode == 1, output
            return
    pytest.fail("each import has ended before the deletion")


@pytest.mark.parametrize("record_count", [7000, 9000], ids=["one_page", "two_pages"])
def test_import_keeps_a_deletion_after_a_first_page_with_an_unknown_outcome(
    cluster, client, group, tmp_path, record_count
):
    names = [f"chat-{index}" for index in range(24)]
    for name in names:
        client.group(group.namespace, name).commit(appends={"log": [b"record"] * record_count})
    export_namespace(cluster, group.namespace, tmp_path)
    for namespace in (f"{group.namespace}-{index}" for index in range(2)):
        targets = [client.group(namespace, name) for name in names]
        process = start_import(cluster, tmp_path, "--namespace", namespace, "--timeout", "3s")
        while process.poll() is None and not any(target.stat().version for target in targets):
            pass
        process.send_signal(signal.SIGSTOP)
        try:
            time.sleep(3.5)
            deleted = [target for target in targets if target.stat().version]
            for target in deleted:
                target.delete()
        finally:
            process.send_signal(signal.SIGCONT)
        output = process.communicate()[1]
        assert [target.stat().version for target in deleted] == [0] * len(deleted), output


@pytest.mark.parametrize("options", [[], ["--overwrite"]])
def test_resumed_import_keeps_a_commit_to_its_incomplete_group(cluster, group, tmp_path, options):
    group.commit({"state": b"value"})
    export_namespace(cluster, group.namespace, tmp_path)
    export_id = json.loads((tmp_path / "manifest.json").read_text())["export"]["id"]
    group.commit({f".tiermem-import-{export_id}": b""})
    group.commit({"concurrent": b"value"})
    process = start_import(cluster, tmp_path, *options)
    output = process.communicate()[1]
    assert group.get("concurrent") == b"value"
    assert (process.returncode, "another client wrote" in output) == (1, True)


def test_import_reports_a_group_that_another_import_left_incomplete(cluster, group, tmp_path):
    group.commit({"state": b"value"})
    export_namespace(cluster, group.namespace, tmp_path)
    group.commit({f".tiermem-import-{0:032}": b""}, delete_group=True)
    process = start_import(cluster, tmp_path)
    assert "another export" in process.communicate()[1]
    assert process.returncode == 1


def test_import_continues_after_a_refused_pin(tmp_path):
    with run_cluster('[dram]\ncapacity = "16 MiB"\n') as cluster:
        client = tiermem.Client(cluster.endpoints, timeout=60)
        for name in "ab":
            client.group("source", name).commit({"state": b"value"})
        pinned = client.group("source", "a")
        pinned.set_target("dram")
        pinned.set_ttl(86_400)
        pinned.commit({"file": os.urandom(5 << 20)})
        export_namespace(cluster, "source", tmp_path)
        process = start_import(cluster, tmp_path, "--namespace", "copy", "--concurrency", "1")
        assert "'copy/a' lacks a target" in process.communicate()[1]
        assert process.returncode == 1
        assert [client.group("copy", name).stat().object_count for name in "ab"] == [2, 1]
        assert client.group("copy", "a").get_overrides().ttl == pinned.get_overrides().ttl


def test_import_continues_after_a_refused_pin_of_a_namespace(tmp_path):
    with run_cluster('[dram]\ncapacity = "16 MiB"\n') as cluster:
        client = tiermem.Client(cluster.endpoints, timeout=60)
        client.set_target("source", "dram")
        client.group("source", "grown").commit({"file": os.urandom(5 << 20)})
        client.group("source", "deleted").commit({"state": b"value"})
        export_namespace(cluster, "source", tmp_path)
        for keeps_pin in (True, False):
            if not keeps_pin:
                client.set_target("source", None)
            client.set_ttl("source", 3600)
            client.group("source", "deleted").delete()
            process = start_import(cluster, tmp_path, "--overwrite")
            assert ('"source" lacks a target' in process.communicate()[1]) != keeps_pin
            assert process.returncode == (0 if keeps_pin else 1)
            assert client.group("source", "deleted").get("state") == b"value"
            assert client.get_overrides("source").ttl is None


@pytest.mark.parametrize("arguments", [(), ("--overwrite",)])
def test_import_warns_of_a_ttl_that_only_the_target_has(
    cluster, client, group, tmp_path, arguments
):
    group.commit({"state": b"value"})
    export_namespace(cluster, group.namespace, tmp_path)
    assert "warning" not in start_import(cluster, tmp_path, *arguments).communicate()[1]
    client.set_ttl(group.namespace, 3600)
    process = start_import(cluster, tmp_path, *arguments)
    assert "its TTL applies to the imported groups" in process.communicate()[1]
    assert process.returncode == 0
    assert client.get_overrides(group.namespace).ttl is not None


def test_objects_with_the_most_metadata_keys_are_exported(cluster, client, group, tmp_path):
    characters = list(map(chr, range(128)))
    pairs = itertools.islice(map("".join, itertools.product(characters, repeat=2)), 1983)
    metadata = {"": "v", **dict.fromkeys([*characters, *pairs], "")}
    for batch in range(10):
        group.commit({f"{batch}-{i}": tiermem.Put(b"", metadata=metadata) for i in range(100)})
    export_namespace(cluster, group.namespace, tmp_path)
    assert sum(path.stat().st_size for path in tmp_path.iterdir()) > 1000 * 4096
    run_command("import", tmp_path, "--verify-only")
    group.delete()
