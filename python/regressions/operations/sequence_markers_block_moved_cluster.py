"""The sequence markers of a moved cluster accumulate until their listing times out, which blocks the archive.

Promises: "Reads, commits and moves work as usual" in a copy (docs/operations), and "The archive may be
slow" (docs/reference/guarantees.md).

Trigger: a cluster with two archive services is moved, and runs without `take-ownership`. It deletes no markers,
and writes up to 34,560 a day. Instead of waiting, this script writes the markers of ADVANCE_COUNT advances
through the S3 interface, with the names and the content that the cluster uses.

Expected: a move to the archive and `take-ownership` succeed.
With `--control`, the script writes the markers of 10 advances.
"""

import os
import re
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection

from _archive_load import set_archive_faults

from harness import poll_until, run_main, start_cluster
from harness.http_client import send_http_request
from harness.values import write_groups

ADVANCE_COUNT = int(os.environ.get("ADVANCE_COUNT", "45000"))
THREAD_COUNT = 8


def append_markers(cluster, advance_count: int) -> None:
    listing = send_http_request(cluster.archives[0].port, "/tiermem?list-type=2")[1]
    # The newest marker is from the current control leader.
    entries = [entry for entry in listing.split("<Contents>") if "/sequence/" in entry]
    newest_entry = max(entries, key=lambda entry: re.findall(r"<LastModified>([^<]+)", entry))
    [(prefix, last_number)] = re.findall(r"<Key>(\w+/sequence/\w+)/(\d+)-0</Key>", newest_entry)

    def write_markers(thread_index: int) -> None:
        for index, archive in enumerate(cluster.archives):
            with closing(HTTPConnection("127.0.0.1", archive.port, timeout=10)) as connection:
                for offset in range(thread_index, advance_count + 1, THREAD_COUNT):
                    path = f"/tiermem/{prefix}/{int(last_number) + offset:020}-{index}"
                    connection.request("PUT", path, b"")
                    response = connection.getresponse()
                    body = response.read()
                    if response.status != 200:
                        raise RuntimeError(f"PUT {path} returned {response.status}: {body}")

    set_archive_faults(cluster, {"latency": {"min": "0ms", "p99": "0ms"}})
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        list(pool.map(write_markers, range(THREAD_COUNT)))
    set_archive_faults(cluster, {})


def try_command(cluster, *arguments: str) -> bool:
    try:
        result = cluster.run_command(*arguments, timeout_s=20)
    except subprocess.TimeoutExpired:
        print(f"{' '.join(arguments)}: no result after 20 s")
        return False
    print(f"{' '.join(arguments)}: exit code {result.returncode} {result.stderr.strip()}")
    return result.returncode == 0


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5, shard_count=1, archive_count=2) as cluster:
        write_groups(cluster.create_client(), "user", 3, 5_000)
        cluster.run_checked_command("move", "user-0/group", "archive")
        cluster.stop_nodes(signal_number=signal.SIGTERM)
        for number, node in cluster.nodes_by_number.items():
            new_directory = cluster.directory / f"moved-{number}"
            node.data_directory = shutil.copytree(node.data_directory, new_directory)
        for number in cluster.nodes_by_number:
            cluster.start_node(number)
        cluster.wait_until_healthy(90)
        cluster.run_checked_command("move", "user-2/group", "archive")
        append_markers(cluster, 10 if is_control else ADVANCE_COUNT)

        has_ownership = poll_until(lambda: try_command(cluster, "archive", "take-ownership"), 15)
        is_moved = try_command(cluster, "move", "user-1/group", "archive")
        print(f"warnings={str(cluster.get_status()['warnings'])[:1200]}")
        print("expected: has_ownership=True, is_moved=True")
        print(f"actual:   {has_ownership=}, {is_moved=}")
        return not (has_ownership and is_moved)


run_main(reproduce_bug)
