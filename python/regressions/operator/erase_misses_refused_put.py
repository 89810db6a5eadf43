"""`erase` prints `erased` while three nodes have the value of a refused put. The rest of ERASE-44.

Promise: E2, and the changelog ("`erase` covers ... the bytes of refused puts").

Trigger: a put is refused. Its name is then deleted by a prefix that matches no stored object. With
--group, its absent group is deleted, and the agent then writes another object to that group.

Expected: no file has the value after `erase`. With --control, the put succeeds.
"""

import contextlib
import os
import sys

import tiermem
from harness import SetupError, find_files, poll_until, run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        group, marker = cluster.client.group("bela", "chat"), os.urandom(16).hex().encode()
        if "--group" not in sys.argv:
            group.commit(puts={"state": b"state"})
        with contextlib.suppress(tiermem.ConflictError):
            puts = {"photos/1": marker + os.urandom(200_000)}
            group.commit(puts=puts, if_version=None if is_control else 987654)
        if not poll_until(lambda: find_files(cluster.directory, marker), 5):
            raise SetupError("no node has stored the value")
        if "--group" in sys.argv:
            group.delete()
            group.commit(puts={"state": b"state"})
        else:
            group.commit(delete_ranges=[tiermem.NameRange(prefix="photos/")])
        output = cluster.run_checked_command("erase", "--max-wait", "60s").strip()
        paths = find_files(cluster.directory, marker)
        print("expected: no file has the value")
        print(f"actual:   {output}; {[str(path.relative_to(cluster.directory)) for path in paths]}")
        return bool(paths)


run_main(reproduce_bug)
