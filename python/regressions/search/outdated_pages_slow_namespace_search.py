"""upgrade.md: clients keep working during and after an upgrade. search.md: `touch=False` searches
archived groups without promoting them.

Trigger: 95fe88a6 (TIERMEM_RELEASED_BINARY) has stored the pages of 200 groups of one namespace,
which are in the archive. All nodes are upgraded; `upgrade finalize` has not run yet.

Expected: a search of the namespace succeeds within the default timeout, as before the upgrade.
With --control, the nodes restart with 95fe88a6. With --touch, those searches touch the groups.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import BINARY, SetupError, run_main, select_binary, start_cluster

GROUP_COUNT = 200


def measure_searches(client: tiermem.Client, label: str, count: int, touch: bool = False) -> int:
    """Returns the number of failed searches."""
    failure_count = 0
    for _ in range(count):
        start_time = time.monotonic()
        try:
            outcome = f"{len(client.search('bela', text='lisbon', touch=touch).hits)} hits"
        except tiermem.TiermemError as error:
            outcome = repr(error)
            failure_count += 1
        print(f"{label}: {outcome} after {time.monotonic() - start_time:.2f} s")
    return failure_count


def main(is_control: bool) -> bool:
    select_binary(os.environ["TIERMEM_RELEASED_BINARY"])
    with start_cluster(shard_count=1) as cluster, ThreadPoolExecutor(16) as pool:
        client = cluster.create_client()
        names = [f"chat-{index}" for index in range(GROUP_COUNT)]
        puts = {f"note-{i}": tiermem.Put(b"", text=f"Lisbon note {i}") for i in range(70)}
        list(pool.map(lambda name: client.group("bela", name).commit(puts=puts), names))
        time.sleep(6)  # The page writer waits 2 s.

        def archive_group(name: str) -> None:
            cluster.run_checked_command("move", f"bela/{name}", "archive")

        list(pool.map(archive_group, names))
        if measure_searches(client, "before the upgrade", 2):
            raise SetupError("a search fails before the upgrade")
        if not is_control:
            select_binary(BINARY)
        cluster.restart_all_nodes()
        cluster.wait_until_settled()
        failure_count = measure_searches(client, "after the restart", 2, "--touch" in sys.argv)
        if not is_control:
            cluster.run_checked_command("upgrade", "finalize")
            time.sleep(2)
            measure_searches(client, "after finalize", 3)
        return failure_count > 0


run_main(main)
