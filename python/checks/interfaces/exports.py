"""Exports and imports namespaces that are in use, kills those commands, and records each copy."""

import argparse
import itertools
import json
import shutil
import subprocess
import time
import zlib
from multiprocessing.synchronize import Event
from random import Random

import clients
import load
from items import TRACE_NAME, Json, hash_search_fields

import tiermem
from harness import BINARY

# With more than 1,000 objects, the import of a group takes several commits.
LARGE_GROUP, LARGE_GROUP_COMMIT_COUNT = ("large", "g"), 16


def repeat_command(arguments: list[object], random: Random) -> None:
    """Kill half of the attempts. A failed or killed command must resume when it is repeated."""
    deadline, error_text = time.monotonic() + clients.RESOLUTION_TIMEOUT, ""
    while time.monotonic() < deadline:
        timeout = random.choice([random.uniform(0.02, 0.3), 200])
        command = [BINARY, *map(str, arguments)]
        try:
            result = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired:
            continue
        error_text = result.stderr.strip()
        # The kill of the previous attempt can follow its last write.
        if result.returncode == 0 or "complete export" in error_text:
            return
        print(f"  {arguments[0]} exited with {result.returncode}: {error_text[-300:]}", flush=True)
        time.sleep(1)
    raise TimeoutError(f"{arguments} did not succeed: {error_text}")


def describe_group(group: tiermem.Group) -> Json:
    ranges = [tiermem.RangeRead(limit=10_000)]
    snapshot = group.read(ranges=ranges, traces={TRACE_NAME: None})
    objects = [item for item in snapshot.ranges[0].objects if item.name != TRACE_NAME]
    fields = {item.name: group.get_search_fields(item.name) for item in objects}
    return {
        "objects": {item.name: zlib.crc32(item.data) for item in objects},
        "records": [
            zlib.crc32(data) for trace in snapshot.traces.values() for data in trace.records
        ],
        "search_fields": {
            name: hash_search_fields(list(item.embeddings[0]), item.text, item.attributes)
            for name, item in fields.items()
            if item
        },
    }


def copy_namespace(
    client: clients.RecordingClient, namespace: str, copy_name: str, options: argparse.Namespace
) -> Json:
    directory = options.output_directory / copy_name
    event: Json = {"operation": "export", "transport": "cli", "namespace": namespace, "group": None}
    event["start"] = time.monotonic()
    endpoints = ["--endpoints", options.endpoints]
    repeat_command(["export", directory, "--namespace", namespace, *endpoints], client.random)
    event["end"] = time.monotonic()
    repeat_command(["import", directory, "--namespace", copy_name, *endpoints], client.random)
    shutil.rmtree(directory)
    reader = client.transport.client.with_timeout(clients.RESOLUTION_TIMEOUT)
    names = list(reader.list_groups(copy_name))
    groups = {name: describe_group(reader.group(copy_name, name)) for name in names}
    reader.delete_namespace(copy_name)
    return event | {"result": {"groups": groups}}


def run_exports(options: argparse.Namespace, hosts: list[str], stop: Event) -> None:
    options.endpoints = ",".join(f"{host}:7400" for host in hosts)
    with load.open_clients(options, hosts, "python", "export", 1) as (client,):
        for index in range(LARGE_GROUP_COMMIT_COUNT):
            puts = {
                f"item/{index}-{number}": [index * 100 + number, 300, True] for number in range(100)
            }
            client.run_write("commit", LARGE_GROUP, {"puts": puts, "appends": [[index, 50]]})
        for index in itertools.count():
            if stop.wait(0.3):
                return
            user_index = int((time.monotonic() - options.start_time) / clients.SHIFT_INTERVAL)
            wave_namespace, _ = clients.get_wave_address(index)
            namespaces = [f"user-{user_index}", wave_namespace, LARGE_GROUP[0], "stream"]
            (namespace,) = client.random.choices(namespaces, [10, 6, 3, 1])
            event = copy_namespace(client, namespace, f"copy-{index}", options)
            client.history.write(json.dumps(event).encode() + b"\n")
