"""operations.md: if the archive fills during the hold of a restored cluster, `status` names the hold,
and `tiermem erase` ends it, so that deletions make space.

Trigger: the archive of a restored cluster has no space for another pack. An archived group is
deleted to make space, and a client repeats the move of another group. Small commits continue, whose
backups still fit.

Expected: the move succeeds within TIMEOUT_S after that command.
With --control, there are no small commits.
"""

import contextlib
import os
import time

import tiermem
from harness import run_main, start_deployment

CONFIG = 'archive.emulator.capacity = "12 MiB"\n'
TIMEOUT_S = 150


def check_move(is_control: bool) -> bool:
    with start_deployment(CONFIG) as deployment:
        source = deployment.create_cluster("--shards", "1")
        group = tiermem.Client(source.endpoints, timeout=60).group("app", "old")
        group.commit(puts={"state": os.urandom(8 << 20)})
        group.set_target("archive")
        group.move("archive")
        source.run_checked_command("backup")
        source.stop_nodes()
        cluster = deployment.restore_cluster()
        client = tiermem.Client(cluster.endpoints, timeout=5)
        client.group("app", "old").delete()
        time.sleep(3)
        cluster.run_checked_command("backup")
        client.group("app", "new").commit(puts={"state": os.urandom(5 << 20)})
        with contextlib.suppress(tiermem.TierFullError):
            client.group("app", "new").move("archive")
            raise RuntimeError("the archive is not full")
        time.sleep(5)
        status_text = cluster.run_command("status").stdout
        if "frees no space" not in status_text or "tiermem erase" not in status_text:
            print(f"expected: a warning that names the hold\nactual:   {status_text}")
            return True
        cluster.run_checked_command("erase", timeout_s=TIMEOUT_S)
        start_time = time.monotonic()
        while (elapsed_s := time.monotonic() - start_time) < TIMEOUT_S:
            try:
                client.group("app", "new").move("archive")
                print(f"the move succeeded after {elapsed_s:.0f} s")
                return False
            except tiermem.TiermemError as error:
                last_error = error
            if not is_control:
                small_group = client.group("app", f"small-{elapsed_s:.0f}")
                small_group.commit(puts={"state": b"value"})
                try:
                    small_group.move("archive")
                except tiermem.TiermemError as error:
                    print(f"{elapsed_s:.0f} s: {error}")
            time.sleep(10)
        print(cluster.run_command("status").stdout)
        print(f"expected: the move succeeds within {TIMEOUT_S} s\nactual:   {last_error}")
        return True


run_main(check_move)
