"""A fixture with the node directories, the backup and the export of one release.

`python release_data.py NAME` writes fixtures/NAME.tar.gz with the installed package and
`TIERMEM_BINARY`. Never regenerate the fixture of a release. It needs root for its ports.
"""

import hashlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from contextlib import contextmanager
from pathlib import Path

from cluster import PORTS_PER_NODE, run_command, wait_until

import tiermem

# A stored cluster first calls its old addresses. No other test uses these ports.
GENERATOR_BASE_PORT = 780
CENTURY_SECONDS = 100 * 365 * 86_400
DOCUMENT_COUNT = 300
FIXTURE_DIRECTORY = Path(__file__).resolve().parent / "fixtures"


@contextmanager
def start_launcher(directory, base_port, *arguments):
    """Run `tiermem up`, and yield its endpoints without waiting for a cluster."""
    command = [os.environ["TIERMEM_BINARY"], "up", "--data-dir", directory]
    process = subprocess.Popen([*command, "--base-port", str(base_port), *arguments])
    try:
        yield ",".join(f"127.0.0.1:{port}" for port in list_ports(base_port))
    finally:
        process.terminate()
        process.wait(timeout=120)


def list_ports(base_port):
    return [base_port + PORTS_PER_NODE * index for index in range(5)]


def describe_group(group):
    objects = group.read(ranges=[tiermem.RangeRead()], touch=False).ranges[0].objects
    names = [item.name for item in objects if item.kind == "trace"]
    snapshot = group.read(traces=dict.fromkeys(names), touch=False)
    description = {"": [snapshot.version, describe_overrides(group.get_overrides())]}
    for item in objects:
        parts = snapshot.traces[item.name].records if item.name in names else [item.data]
        description[item.name] = [
            *(item.kind, item.metadata, item.trace_length, item.trace_start_offset),
            hashlib.sha256(b"\n".join(parts)).hexdigest(),
            describe_overrides(group.get_overrides(object_name=item.name)),
        ]
    return description


def describe_overrides(overrides):
    return [str(overrides.target), str(overrides.ttl)]


def describe_tenant(client):
    """Return all data, overrides and tags of the tenant of `client`, as JSON values."""
    return {
        namespace: {
            "overrides": describe_overrides(client.get_overrides(namespace)),
            "tagged": list(client.list_groups(namespace, tags=tiermem.NameRange("topic/"))),
            "unmarked": list(client.list_groups(namespace, unmarked=True)),
            "groups": {
                name: describe_group(client.group(namespace, name))
                for name in client.list_groups(namespace)
            },
        }
        for namespace in client.list_namespaces()
    }


def describe_documents(client):
    """Return the search fields of `write_documents` and the hits of searches, as JSON values."""
    queries = [
        {"vector": [7.0, 1.0, 0.5]},
        {"text": "note 7"},
        {"filter": {"index": {"$gte": DOCUMENT_COUNT - 2}}},
    ]
    results = [client.search("documents", prefix="", touch=False, **query) for query in queries]
    fields = [
        client.group("documents", group_name).get_search_fields("7")
        for group_name in client.list_groups("documents")
    ]
    return {
        "hits": [[[h.group, h.name, h.data.hex(), h.attributes] for h in r.hits] for r in results],
        "fields": [[item.embeddings, item.text, item.attributes] for item in fields],
    }


def write_documents(group):
    puts = {
        str(index): tiermem.Put(
            f"{group.name} {index} ".encode() * 20,
            embedding=[float(index), 1.0, 0.5],
            text=f"note {index}",
            attributes={"index": index},
        )
        for index in range(DOCUMENT_COUNT)
    }
    group.commit(puts)


def write_groups(client, namespace):
    for name in ("a", "b", "y", "z"):
        records = [f"{namespace} {name} {offset}".encode() for offset in range(3000)]
        puts = {"state": tiermem.Put(name.encode() * 100, metadata={"é": name})}
        if name in "az":
            puts |= {f"{tiermem.TAG_PREFIX}{tag}": b"" for tag in ("", f"topic/{name}")}
        group = client.group(namespace, name)
        group.commit(puts, {"log": records}, initial_offsets={"log": 500})
        group.commit(trim_to_last={"log": 700})


def write_cluster(directory, endpoints):
    client, expected = tiermem.Client(endpoints, timeout=60), {}
    write_groups(client, "split")
    client.set_ttl("split", CENTURY_SECONDS)
    run_command("shard", "split", "--at", "split/m", "--endpoints", endpoints)
    client.group("split", "y").move("archive")
    partly_cold = client.group("split", "z")
    partly_cold.commit({"file": tiermem.Put(b"cold" * 100_000, "blob")})
    partly_cold.move("archive")
    partly_cold.move("nvme")
    partly_cold.set_target("archive", object_name="file")
    partly_cold.commit({"note": b"fresh"})
    wait_until(lambda: partly_cold.stat().cold_bytes)
    for name in ("cold", "local"):
        write_documents(client.group("documents", name))
    client.group("documents", "cold").move("archive")
    for namespace in ("first-backup", "second-backup"):
        write_groups(client, namespace)
        run_command("backup", "--endpoints", endpoints)
    run_command("export", directory / "export", "--endpoints", endpoints)
    expected["backup"] = describe_tenant(client)
    expected["documents"] = describe_documents(client)
    # The kill follows within the 1.5 s before these payloads get their locations.
    write_groups(client, "inline")
    expected["cluster"] = describe_tenant(client)
    for node in json.loads((directory / "cluster/cluster.json").read_text())["nodes"]:
        os.kill(node["pid"], signal.SIGKILL)
    (directory / "expected.json").write_text(json.dumps(expected))


def generate_fixture(path):
    assert not path.exists(), f"{path} exists"
    with tempfile.TemporaryDirectory() as name:
        directory, config_path = Path(name), Path(name, "config.toml")
        config_path.write_text("[policy]\ntime_scale = 0.0\n")
        arguments = (directory / "cluster", GENERATOR_BASE_PORT, "--config", config_path)
        with start_launcher(*arguments) as endpoints:
            wait_until((directory / "cluster/cluster.json").exists)
            write_cluster(directory, endpoints)
        # These contain the path of the directory.
        shutil.rmtree(directory / "cluster/logs")
        (directory / "cluster/cluster.json").unlink(missing_ok=True)
        options = ["--gzip", "--sparse", "--sort=name", "--owner=:0", "--group=:0"]
        subprocess.run(["tar", "--create", *options, "--file", path, "."], cwd=name, check=True)


if __name__ == "__main__":
    generate_fixture(FIXTURE_DIRECTORY / f"{sys.argv[1]}.tar.gz")
