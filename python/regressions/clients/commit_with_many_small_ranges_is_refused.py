"""A commit that deletes 400 ranges of 10 objects each always fails with `LimitExceededError`.

Promise (A2, A5; api.md): a commit may have 10,000 operations. Only a range with more than "500 or
so" objects counts towards the 256 ranges that await collection, and "a further one waits for the
collection".

Trigger: one commit with 400 `delete_ranges` of 10 objects each. `--control` deletes 200 of them.

Expected: the commit succeeds, and the objects are absent.
"""

import tiermem
from harness import launch_cluster, run_main


def check_commit(is_control: bool) -> bool:
    prefixes = [f"turn/{index}/" for index in range(200 if is_control else 400)]
    with launch_cluster() as cluster:
        group = tiermem.Client(cluster.endpoints, timeout=30).group("bela", "trip")
        group.commit(puts={f"{prefix}{index}": b"x" for prefix in prefixes for index in range(10)})
        print("expected: 0 objects remain")
        try:
            group.commit(delete_ranges=[tiermem.NameRange(prefix=prefix) for prefix in prefixes])
        except tiermem.TiermemError as error:
            print(f"error:    {error!r}")
        object_count = len(group.read(ranges=[tiermem.RangeRead(limit=10_000)]).ranges[0].objects)
    print(f"actual:   {object_count} objects remain")
    return object_count > 0


run_main(check_commit)
