"""`erase ADDRESS` prints `erased` while three nodes have a refused put to that address.

Promise: E2.

Trigger (plain use): a put of 600 kB to an existing group fails its `if_version`, so the object is
not created. Other groups are written before and after it. The operator erases the address of the
object.
--control  The commit has no condition, and succeeds.

Expected: after `erased`, no file of a node has the value.
"""

import os
import secrets

import tiermem
from harness import SetupError, find_files, run_main, start_cluster
from harness.values import write_groups

SECRET = secrets.token_hex(12).encode()


def list_leaks(cluster):
    return [
        str(path.relative_to(cluster.directory))
        for node in cluster.nodes
        for path in find_files(node.data_directory, SECRET)
    ]


def check_erasure(is_control):
    with start_cluster() as cluster:
        group = cluster.client.group("alice", "documents")
        group.commit(puts={"notes": os.urandom(3000)})
        write_groups(cluster.client, "before", 100, 300_000)
        value = SECRET + os.urandom(600_000)
        try:
            group.commit(puts={"passport": value}, if_version=None if is_control else 0)
        except tiermem.ConflictError as error:
            print(f"the commit has failed: {error}")
        write_groups(cluster.client, "after", 100, 300_000)
        if not list_leaks(cluster):
            raise SetupError("no node has stored the value")

        for attempt in ["first", "second"]:
            result = cluster.run_command("erase", "alice/documents/passport", "--max-wait", "60s")
            leaks = list_leaks(cluster)
            print(f"{attempt} erase exited with {result.returncode}: {result.stdout.strip()!r}")
            print(f"last diagnostic: {result.stderr.splitlines()[-1:]}")
            print(f"files with the value: expected [], actual {leaks}")
        return result.returncode == 0 and bool(leaks)


run_main(check_erasure)
