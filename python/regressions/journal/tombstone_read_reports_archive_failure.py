"""`status` shows `archive_read_failing` ("cold data is unavailable") while the archive is healthy.

Promises: M2 (a condition has its documented cause, and ends with it) and M3.

Trigger: some PUTs lose their response and succeed at a retry, so those packs are later replaced
with tombstones instead of being deleted. The fault ends, and the status has no warning. Clients
then delete groups while `tiermem erase` runs. With `--control`, no PUT loses its response.

Expected: `archive_read_failing` never appears after the end of the fault.
"""

import contextlib
import json
import random
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import run_main, start_cluster, wait_until

GROUP_COUNT, DELETION_INTERVAL_S = 400, 0.1


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster() as cluster, ThreadPoolExecutor(16) as pool:
        client = cluster.create_client(timeout_s=30)
        groups = [client.group("app", f"chat-{index}") for index in range(GROUP_COUNT)]

        def archive_group(group: tiermem.Group) -> None:
            group.commit({"file": random.randbytes(4096)})
            with contextlib.suppress(tiermem.TiermemError):
                group.move("archive")

        def delete_groups() -> None:
            for group in random.sample(groups, len(groups)):
                group.delete()
                time.sleep(DELETION_INTERVAL_S)

        def list_warnings(text: str) -> list[str]:
            return [
                line for line in cluster.run_command("status").stdout.splitlines() if text in line
            ]

        cluster.archives[0].set_faults(
            late_write_probability=0 if is_control else 0.4, late_write_delay="1ms"
        )
        list(pool.map(archive_group, groups))
        cluster.archives[0].set_faults()
        time.sleep(12)
        wait_until(
            lambda: "_failing" not in json.dumps(cluster.try_get_status()),
            70,
            "the status has no archive warning",
        )

        deletions, start_time = pool.submit(delete_groups), time.monotonic()
        erasure, warnings = pool.submit(cluster.run_command, "erase", "--max-wait", "90s"), []
        while not erasure.done():
            warnings += list_warnings("reads from the archive fail")[:1]
            time.sleep(1)
        result = erasure.result()
        print(
            f"erase exits with {result.returncode} after {time.monotonic() - start_time:.0f} s",
            end="; ",
        )
        print(
            f"failed passes: {result.stderr.count('retries after an error')}; deletions have ended: {deletions.done()}"
        )
        deletions.result()
        print(
            f"expected: 0 status samples with archive_read_failing\nactual:   {len(warnings)}",
            *warnings[:1],
            sep="\n",
        )
        return bool(warnings)


run_main(reproduce_bug)
