"""The erasure of one small group never completes, although the archive has space for several of its
packs.

Promises: E1 and E2, R3 (sparse packs are collected) and erasure.md ("A full archive needs space for
the live payloads of one pack").

Trigger: 50 groups of one shard grow over 16 uploads, so that each pack of about 5 MB has a part of
each group. The archive has 14 MiB free. One group of 1.6 MB is erased. With `--control` the archive
has ample space.

Expected: `tiermem erase` completes, and the archive accepts a move of 2 MB afterwards.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import launch_cluster, run_main, wait_until

DAY_S = 86_400
GROUP_COUNT, UPLOAD_COUNT, VALUE_BYTES = 50, 16, 100_000


def check_erasure(is_control):
    capacity_mib = 1000 if is_control else 90
    with launch_cluster(f'[archive.emulator]\ncapacity = "{capacity_mib} MiB"\n') as cluster:
        client = cluster.client.with_timeout(60)
        groups = [client.group("app", f"chat-{index}") for index in range(GROUP_COUNT)]

        def add_file(group):
            group.commit(
                {os.urandom(8).hex(): tiermem.Put(os.urandom(VALUE_BYTES), "blob")},
                idle_time=30 * DAY_S,
            )

        for _ in range(UPLOAD_COUNT):
            with ThreadPoolExecutor(GROUP_COUNT) as executor:
                list(executor.map(add_file, groups))
            wait_until(
                lambda: cluster.get_status()["fresh_bytes"] == 0,
                60,
                "all payloads are uploaded",
                interval_s=0.25,
            )
        print(
            f"before: the archive has {cluster.archives[0].get_statistics()['stored_bytes'] >> 20} of {capacity_mib} MiB"
        )

        erasure = cluster.run_command("erase", "app/chat-0", "--max-wait", "90s")
        time.sleep(5)
        client.group("other", "chat").commit({"file": os.urandom(2_000_000)})
        move = cluster.run_command("move", "other/chat", "archive")
        print("expected: erase and move exit with 0")
        print(
            f"actual:   erase exits with {erasure.returncode}: {(erasure.stdout or erasure.stderr).splitlines()[-1]}"
        )
        print(f"          move exits with {move.returncode}: {move.stderr[:120]}")
        print(
            f"          the archive has {cluster.archives[0].get_statistics()['stored_bytes'] >> 20} of {capacity_mib} MiB"
        )
        return erasure.returncode != 0 or move.returncode != 0


run_main(check_erasure)
