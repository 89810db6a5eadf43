"""One damaged pack keeps the trimmed records of intact groups in the archive.

Promise: E1, and docs/operations/erasure.md, "Other data is erased meanwhile".
Trigger: a pack with the payloads of 100 trimmed traces is corrupt. A later group of the same shard has a trimmed
record in an intact pack. With --control, the pack is corrupt too, but only one of its traces is trimmed.
Expected: no file has the trimmed record of the intact group after TIMEOUT_S.
"""

import os
import time

from harness import SetupError, find_files, launch_cluster, poll_until, run_main

CONFIG = '[erasure]\ndeadline = "30s"\n'
TIMEOUT_S = 150


def check_erasure(is_control):
    with launch_cluster(CONFIG) as cluster:
        damaged, intact = cluster.client.group("app", "a"), cluster.client.group("app", "b")
        marker, record = (os.urandom(32).hex().encode() for _ in range(2))
        names = [f"trace{index}" for index in range(100)]
        damaged.commit(appends={name: [b"trimmed", marker] for name in names})
        intact.commit(appends={"trace": [record, b"remaining"]})
        for group in (damaged, intact):
            group.set_target("archive")
            group.move("archive")
        packs = [path for path in find_files(cluster.directory, marker) if "archive" in path.parts]
        if not packs or set(packs) & set(find_files(cluster.directory, record)):
            raise SetupError(
                f"the groups have no separate packs: {find_files(cluster.directory, marker)}"
            )
        for path in packs:
            path.write_bytes(path.read_bytes().replace(marker, bytes(len(marker))))

        damaged.commit(trim_to_last=dict.fromkeys(names[:1] if is_control else names, 1))
        intact.commit(trim_to_last={"trace": 1})
        start_time = time.monotonic()
        poll_until(lambda: not find_files(cluster.directory, record), TIMEOUT_S, interval_s=2)
        paths = find_files(cluster.directory, record)
        print(cluster.run_command("status").stdout)
        print("expected: 0 files have the trimmed record of the intact group")
        print(f"actual:   {len(paths)} after {time.monotonic() - start_time:.0f} s")
        return bool(paths)


run_main(check_erasure)
