"""Moves of a live group preempt the rewrite of the pack that it shares with a deleted one, so `erase` does not end.

Promise: E3: an erasure pass survives continuous moves.
Trigger: a group with two objects is archived, and one is deleted. The group is moved between tiers during `erase`.
`--control` does not move it.
Expected: `erase --max-wait 60s` succeeds.
"""

import os
import threading
import time

import tiermem
from harness import run_main, start_cluster


def show_bug(is_control):
    with start_cluster(shard_count=1) as cluster:
        groups = [cluster.client.group("n", f"g{index}") for index in range(4)]
        for group in groups:
            group.commit({"kept": os.urandom(500_000), "deleted": os.urandom(10_000)})
            group.move("archive")
            group.commit(deletes=["deleted"])
        stop_event, move_count = threading.Event(), 0

        def move_group(group):
            nonlocal move_count
            while not stop_event.wait(0.02):
                try:
                    group.move("nvme")
                    group.move("archive")
                    move_count += 2
                except tiermem.TiermemError as error:
                    print(repr(error))

        for group in [] if is_control else groups:
            threading.Thread(target=move_group, args=(group,), daemon=True).start()
        start_time = time.monotonic()
        result = cluster.run_command("erase", "--max-wait", "60s")
        stop_event.set()
        print("expected: exit code 0")
        print(
            f"actual: {result.returncode} after {time.monotonic() - start_time:.0f} s and {move_count} moves:",
            result.stderr[-400:],
        )
        return result.returncode != 0


run_main(show_bug)
