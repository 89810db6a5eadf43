"""Destroys three of five nodes after a backup, and recovers as docs/operations describes."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _observations import list_unreadable_groups

import tiermem
from harness import read_decoded_bytes


def write_backed_up_groups(cluster):
    values = {f"user-{index}": {"chat": os.urandom(1000)} for index in range(60)}
    for namespace, groups in values.items():
        cluster.client.group(namespace, "chat").commit(puts={"state": groups["chat"]})
    cluster.run_checked_command("backup")
    time.sleep(5)
    return values


def list_holders(cluster, payload):
    def has_payload(node):
        paths = Path(node.data_directory, "segments").rglob("*")
        return any(path.is_file() and payload in read_decoded_bytes(path) for path in paths)

    return list(filter(has_payload, cluster.nodes))


def replace_three_nodes(cluster, values):
    """Selects the three nodes that have the segment copies of one of `values`."""
    holder_lists = (list_holders(cluster, groups["chat"]) for groups in values.values())
    nodes = next(holders for holders in holder_lists if len(holders) == 3)
    for node in nodes:
        node.stop()
        shutil.rmtree(node.data_directory)
    cluster.run_checked_command(
        "node", "declare-lost", *[node.name for node in nodes], "--accept-data-loss"
    )
    for node in nodes:
        node.name += "-new"
        node.command[node.command.index("--name") + 1] = node.name
        node.start()
    time.sleep(25)


def count_unreadable_groups(cluster, values):
    cluster.client = tiermem.Client(cluster.endpoints)
    with ThreadPoolExecutor(len(values)) as executor:
        return sum(
            executor.map(lambda item: len(list_unreadable_groups(cluster, *item)), values.items())
        )
