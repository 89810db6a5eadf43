"""Erasure never completes on a drained node, whose files keep the deleted data.

Promises: E1 and E2 (deleted data leaves all files, and `erase` completes; erasure.md says to "wait"
for this message), and O2 (`node drain` returns when the node holds nothing).

Trigger: with default settings, two nodes of an idle cluster of seven are drained one after the
other, and `tiermem erase` runs. One drain suffices, but not every drain has this effect. With
`--control` no node is drained.

Expected: `erase` prints `erased` within 75 s, and no file has the deleted value.
"""

import os
import time

from harness import find_files, launch_cluster, run_main


def check_erasure(is_control):
    with launch_cluster(node_count=7) as cluster:
        value = os.urandom(32).hex().encode()
        groups = [cluster.client.group(f"user-{index}", "chat") for index in range(30)]
        for group in groups:
            group.commit({"state": value})
        time.sleep(8)  # The index is flushed every 5 s.
        for name in [] if is_control else ["node-2", "node-3"]:
            cluster.run_checked_command("node", "drain", name)
        cluster.wait_until_healthy()
        for group in groups:
            group.delete()

        result = cluster.run_command("erase", "--max-wait", "75s")
        paths = [
            str(path.relative_to(cluster.directory))
            for path in find_files(cluster.directory, value)
        ]
        print("expected: erased, and no file has the value")
        print(
            f"actual:   {(result.stdout or result.stderr).splitlines()[-1]}; files with the value: {paths}"
        )
        return result.returncode != 0 or bool(paths)


run_main(check_erasure)
