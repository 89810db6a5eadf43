"""`restore --accept-data-loss` rolls intact groups back, although the newest backup has their changes.

Promise: K2.

Trigger: between two confirmed backups, one group is written and archived, and intact groups get only
changes that add no payload: deletions, a trim, an empty value, and the removal of a TTL. The archive
loses the pack of the archived group, and the cluster is restored with --accept-data-loss.
--control  The pack is not lost.

Expected: every intact group is as in the newest backup.
"""

import os
import time

import tiermem
from harness import SetupError, poll_until, run_main, start_deployment

TTL_S = 25


def read_state(client):
    def get_group(name):
        return client.group("bela", name)

    return {
        "deleted object": get_group("documents").get("passport"),
        "deleted group": get_group("diary").get("entry"),
        "trimmed trace": get_group("tools").read([], {"calls": None}).traces["calls"].records,
        "empty value": get_group("drafts").get("letter"),
        "group whose TTL was removed": get_group("session").get("state"),
    }


def check_restore(is_control):
    with start_deployment() as deployment:
        source = deployment.create_cluster("--shards", "1")
        client = source.client
        client.group("bela", "documents").commit({"passport": b"number", "notes": b"notes"})
        client.group("bela", "diary").commit({"entry": b"private"})
        client.group("bela", "tools").commit(appends={"calls": [b"first", b"second"]})
        client.group("bela", "drafts").commit({"letter": b"old text"})
        client.group("bela", "session").commit({"state": b"keep this"})
        client.group("bela", "session").set_ttl(TTL_S)
        expiry_time = time.monotonic() + TTL_S
        source.run_checked_command("backup")

        client.group("bela", "session").set_ttl(None)
        client.group("bela", "documents").commit(deletes=["passport"])
        client.group("bela", "diary").delete()
        client.group("bela", "tools").commit(trim_before={"calls": 1})
        client.group("bela", "drafts").commit({"letter": b""})
        client.group("other", "trip").commit({"photo": os.urandom(100_000)})
        client.group("other", "trip").move("archive")
        source.run_checked_command("backup")
        expected_state = read_state(client)
        source.stop_nodes()

        keys = deployment.list_object_keys()
        pack_keys = [key for key in keys if key.endswith(".pack") and "/backups/" not in key]
        if len(pack_keys) != 1:
            raise SetupError(f"expected one pack, found {pack_keys}")
        if not is_control:
            deployment.request_object("DELETE", pack_keys[0])
        restored = deployment.start_empty_nodes()
        result = restored.run_command("restore", "--accept-data-loss")
        if "--incomplete-backups keep" in result.stderr:
            result = restored.run_command(
                "restore", "--accept-data-loss", "--incomplete-backups=keep"
            )
        print(f"restore exited with {result.returncode}: {result.stdout} {result.stderr}")
        if result.returncode != 0:
            raise SetupError("the restore has failed")
        client = tiermem.Client(restored.endpoints)
        session = client.group("bela", "session")
        poll_until(lambda: not session.get("state"), max(expiry_time - time.monotonic(), 0) + 15)
        actual_state = read_state(client)
        for name, expected in expected_state.items():
            print(f"{name}: expected {expected!r}, actual {actual_state[name]!r}")
        return actual_state != expected_state


run_main(check_restore)
