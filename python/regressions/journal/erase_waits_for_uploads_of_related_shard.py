"""`tiermem erase` does not return, and the deleted value stays in the archive, while a related
shard uploads.

Promises: E1 (deleted data leaves all files within `erasure.deadline`) and E2.

Trigger, without a fault: a shard splits. Its upper half gets 20,000 commits and splits again.
Clients keep moving groups of the lowest shard to the archive, while an archived object of the
highest shard is erased.
--deadline Sets `erasure.deadline` to 60 s and only deletes the object, without `tiermem erase`.
--control The load is the same, but the 20,000 commits precede both splits.

Expected: the erasure completes within 75 s, and no file of the archive has the value.
"""

import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import find_files, poll_until, run_main, start_cluster

COMMIT_COUNT, MOVER_COUNT, MAX_WAIT_S = 20_000, 6, 75
USES_DEADLINE = "--deadline" in sys.argv


def reproduce_bug(is_control: bool) -> bool:
    config = '[erasure]\ndeadline = "60s"\n' if USES_DEADLINE else ""
    with start_cluster(config=config) as cluster, ThreadPoolExecutor(64) as pool:
        client, marker, stop_event = (
            cluster.create_client(timeout_s=30),
            os.urandom(4096),
            threading.Event(),
        )

        def send_commits() -> None:
            list(
                pool.map(
                    lambda index: client.group("app", f"n-{index % 64}").commit({"state": b"1"}),
                    range(COMMIT_COUNT),
                )
            )

        def move_groups(index: int) -> int:
            deadline, move_count = time.monotonic() + MAX_WAIT_S + 20, 0
            while not stop_event.is_set() and time.monotonic() < deadline:
                group = client.group("app", f"a-{index}-{move_count}")
                group.commit({"file": os.urandom(4096)})
                group.move("archive")
                move_count += 1
            return move_count

        def is_marker_archived() -> bool:
            return bool(find_files(cluster.archives[0].data_directory, marker))

        if is_control:
            send_commits()
        cluster.run_checked_command("shard", "split", "--at", "app/m")
        if not is_control:
            send_commits()
        cluster.run_checked_command("shard", "split", "--at", "app/t")
        client.group("app", "z").commit({"secret": marker, "other": os.urandom(100_000)})
        client.group("app", "z").move("archive")
        assert is_marker_archived(), "the value is not in the archive before the erasure"

        movers = [pool.submit(move_groups, index) for index in range(MOVER_COUNT)]
        time.sleep(2)
        start_time, exit_code = time.monotonic(), 0
        if USES_DEADLINE:
            client.group("app", "z").commit(deletes=["secret"])
            poll_until(lambda: not is_marker_archived(), MAX_WAIT_S, 2)
        else:
            result = cluster.run_command("erase", "app/z/secret", "--max-wait", f"{MAX_WAIT_S}s")
            exit_code = result.returncode
            print(
                f"erase exits with {exit_code}: {(result.stdout or result.stderr).splitlines()[-1]}"
            )
        duration_s, is_archived = time.monotonic() - start_time, is_marker_archived()
        stop_event.set()
        print(f"expected: the value has left the archive within {MAX_WAIT_S} s")
        print(
            f"actual:   is_archived={is_archived} after {duration_s:.0f} s and {sum(m.result() for m in movers)} moves"
        )
        return is_archived or exit_code != 0


run_main(reproduce_bug)
