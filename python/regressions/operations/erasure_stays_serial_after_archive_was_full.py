"""After the archive was full for a few seconds, erasure rewrites one pack at a time, and misses its deadline.

Promise: E1 (a deleted object leaves all files within `erasure.deadline`, here 2 minutes).

Trigger: one object is deleted in each of 100 small cold groups, and `tiermem erase` runs. Just before it rewrites the
packs, the archive is full for 10 s. Afterwards it has 100 GiB of free space.

Expected: at the deadline, no object of the archive has a deleted value.
With `--control`, the archive is never full.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from _archive_load import list_object_files, set_archive_faults

from harness import BINARY, read_decoded_bytes, run_main, start_cluster

DEADLINE_S, FULL_DURATION_S, SECRET = 120, 10, b"passport-number-73519024"


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5, f'[erasure]\ndeadline = "{DEADLINE_S}s"\n', shard_count=1) as cluster:
        client, pool = cluster.create_client(timeout_s=30), ThreadPoolExecutor(16)
        groups = [client.group(f"user-{index}", "group") for index in range(100)]
        list(
            pool.map(
                lambda group: group.commit(puts={"kept": os.urandom(5000), "deleted": SECRET}),
                groups,
            )
        )
        list(pool.map(lambda group: group.move("archive"), groups))
        cluster.run_checked_command("backup")
        list(pool.map(lambda group: group.commit(deletes=["deleted"]), groups))

        start_time = time.monotonic()
        command = [BINARY, "erase", "--max-wait", f"{DEADLINE_S}s"]
        environment = {**os.environ, "TIERMEM_ENDPOINTS": cluster.endpoints}
        erasure = subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True)
        assert any("reads their directories" in line for line in erasure.stderr), (
            "erase did not report that step"
        )
        set_archive_faults(cluster, {"full": not is_control})
        time.sleep(FULL_DURATION_S)
        set_archive_faults(cluster, {})
        last_lines = erasure.stderr.readlines()[-2:]
        print(
            f"erase: exit code {erasure.wait()} after {time.monotonic() - start_time:.0f} s: {last_lines}"
        )
        cluster.kill_servers()
        remaining_count = sum(
            SECRET in read_decoded_bytes(path) for path in list_object_files(cluster.archives[0])
        )
        print("expected: 0 objects with a deleted value")
        print(f"actual:   {remaining_count}")
        return remaining_count > 0


run_main(reproduce_bug)
