"""Promises K2 and O1, and the runbook "An object is unreadable": `backup` fails only until the damaged data is
repaired or deleted, and a condition ends with its cause.

Trigger (ordinary fault): one bit flips in the archived index page of a group with 200 searchable objects.
Every object stays readable, so the runbook finds no object to copy or to delete.
Expected: the cluster becomes healthy, `backup` succeeds, and `restore` needs no --accept-data-loss.
With --control, the bit flips in an object, which the script then deletes as the runbook says.
"""

import os
import random
import struct
import time

import tiermem
from harness import SetupError, poll_until, run_main, start_deployment

FOOTER_BYTES = 28


def check_backup(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster = deployment.create_cluster("--shards", "1")
        client = tiermem.Client(cluster.endpoints, timeout=3)
        group = client.group("bela", "notes")
        values = {f"note-{index}": os.urandom(100) for index in range(200)}
        group.commit(
            puts={
                name: tiermem.Put(
                    value, text="note", embedding=[random.random() for _ in range(64)]
                )
                for name, value in values.items()
            }
        )
        stored_bytes = group.stat().stored_bytes
        if not poll_until(lambda: group.stat().stored_bytes > stored_bytes, 20):
            raise SetupError("the group has no stored page")
        cluster.run_checked_command("move", "bela/notes", "archive")

        [key] = [
            key
            for key in deployment.list_object_keys()
            if "/shard-1/" in key and "/backups/" not in key
        ]
        pack = bytearray(deployment.request_object("GET", key))
        [directory_offset] = struct.unpack("<Q", pack[-FOOTER_BYTES:][:8])
        # The page is the last payload of the pack.
        pack[pack.index(values["note-7"]) if is_control else directory_offset - 100] ^= 1
        deployment.request_object("DELETE", key)
        deployment.request_object("PUT", key, bytes(pack))

        group.get("note-0")
        time.sleep(10)
        unreadable_names = []
        for name, value in values.items():
            try:
                assert group.get(name) == value
            except tiermem.TiermemError:
                unreadable_names.append(name)
        print(f"unreadable objects, which the runbook deletes: {unreadable_names}")
        group.commit(deletes=unreadable_names)
        print(f"hits of a search: {len(group.search(text='note', limit=1000).hits)}")
        time.sleep(5)
        is_healthy = cluster.poll_until_healthy(60)
        print(f"healthy: expected True, actual {is_healthy}: {cluster.list_problems()}")
        backup = cluster.run_command("backup", "--max-wait", "30s")
        print(f"backup: expected exit code 0, actual {backup.returncode}: {backup.stderr.strip()}")
        cluster.stop_nodes()
        restore = deployment.start_empty_nodes().run_command("restore")
        print(
            f"restore: expected exit code 0, actual {restore.returncode}: {restore.stderr.strip()}"
        )
        return bool(not is_healthy or backup.returncode or restore.returncode)


run_main(check_backup)
