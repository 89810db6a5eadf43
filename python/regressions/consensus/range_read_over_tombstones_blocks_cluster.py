"""One valid read of an emptied group blocks nodes, because planning does not count the tombstones that it skips.

Promise: A2 (a read may have 10,000 selections), A9 (tenants get equal shares) and G2 (the shards serve).

Trigger: no fault. A group with 200,000 objects is emptied by one range deletion, and the collection finishes. Then one
read asks for the first object from each of 1,000 start names, with `limit=1`.

Expected: the read returns empty pages, and the commits of another client to other namespaces all succeed.

With --control, the objects are not deleted, so the same read returns 1,000 objects.
"""

import threading
import time

import tiermem
from harness import Cluster, poll_until, run_main

OBJECT_COUNT, BATCH_LENGTH, SELECTION_COUNT, PROBE_COUNT, PROBE_DURATION_S = (
    200_000,
    10_000,
    1000,
    10,
    20,
)


def main(is_control):
    with Cluster() as cluster:
        cluster.start()
        group = tiermem.Client(cluster.endpoints).group("user", "events")
        for first in range(0, OBJECT_COUNT, BATCH_LENGTH):
            group.commit(
                puts={f"event/{index:07}": b"" for index in range(first, first + BATCH_LENGTH)}
            )
        # The index flushes the rows, so that their deletion leaves tombstones.
        time.sleep(6)
        if not is_control:
            group.commit(delete_ranges=[tiermem.NameRange(prefix="event/")])
            assert poll_until(lambda: group.stat().object_count == 0, 60), (
                "the deleted range was not collected"
            )
        client, latencies_s, errors = tiermem.Client(cluster.endpoints), [], []
        deadline = time.monotonic() + PROBE_DURATION_S

        def run_probe(index):
            while (start_time := time.monotonic()) < deadline:
                try:
                    client.group(f"other-{index}", "profile").commit(puts={"state": b"value"})
                except tiermem.TiermemError as error:
                    errors.append(type(error).__name__)
                latencies_s.append(time.monotonic() - start_time)
                time.sleep(0.2)

        threads = [threading.Thread(target=run_probe, args=[index]) for index in range(PROBE_COUNT)]
        for thread in threads:
            thread.start()
        time.sleep(1)
        starts = range(0, OBJECT_COUNT, OBJECT_COUNT // SELECTION_COUNT)
        start_time = time.monotonic()
        try:
            pages = group.read(
                ranges=[tiermem.RangeRead(start=f"event/{start:07}", limit=1) for start in starts]
            ).ranges
            outcome = f"{sum(len(page.objects) for page in pages)} objects"
        except tiermem.TiermemError as error:
            outcome = type(error).__name__
        print(f"the read ended after {time.monotonic() - start_time:.1f} s with {outcome}")
        for thread in threads:
            thread.join()
        print("expected: no commit to another namespace fails or takes 5 s")
        print(
            f"actual:   {len(errors)} failed {set(errors) or ''}; the longest took {max(latencies_s):.1f} s"
        )
        return bool(errors) or max(latencies_s) > 5


run_main(main)
