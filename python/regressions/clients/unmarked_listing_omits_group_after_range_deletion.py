"""`list_groups(unmarked=True)` omits a group whose empty tag a large range deletion has deleted.

Promise (A8, A5, B2): tags change atomically with the data, `unmarked` listings find their groups,
and a deleted range disappears at once.

Trigger: one commit deletes a range with the empty tag and 30,000 objects whose names sort before
it, so the tag is left to the background collection. There is no fault. `--control` uses 100
objects.

Expected: after the commit, the listing of unmarked groups has the group.
"""

import time

import tiermem
from harness import launch_cluster, run_main, wait_until


def check_listing(is_control: bool) -> bool:
    failure_count = 0
    with launch_cluster() as cluster:
        client = tiermem.Client(cluster.endpoints, timeout=60)
        for namespace in ["a", "b", "c"]:
            group = client.group(namespace, "trip")
            for batch_index in range(1 if is_control else 6):
                group.commit(
                    puts={
                        f".cache/{batch_index}/{i}": b"x"
                        for i in range(100 if is_control else 5000)
                    }
                )
            group.commit(puts={tiermem.TAG_PREFIX: b""})
            group.commit(delete_ranges=[tiermem.NameRange()], puts={"state": b"new"})
            start_time = time.monotonic()
            marker = group.get(tiermem.TAG_PREFIX)
            tagged = list(client.list_groups(namespace, tags=tiermem.NameRange()))
            unmarked = list(client.list_groups(namespace, unmarked=True))
            wait_until(
                lambda: any(client.list_groups(namespace, unmarked=True)),
                60,
                "the group is listed",
                interval_s=0.1,
            )
            print("expected: marker=None tagged=[] unmarked=['trip']")
            print(
                f"actual:   {marker=} {tagged=} {unmarked=}; listed after {time.monotonic() - start_time:.2f} s"
            )
            failure_count += unmarked != ["trip"]
    return failure_count > 0


run_main(check_listing)
