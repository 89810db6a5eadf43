"""After a change of the pin of a large namespace has returned, `move` and `explain` still use the previous pin.

Promises: P7, overrides are linearizable; P10, a move is CONFLICT against a faster pin, and only then.
Trigger: the namespace has 4,000 groups. The control has 50.
"""

from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import run_main, start_cluster, wait_until

ROUND_COUNT = 3


def move_to_archive(group):
    try:
        group.move("archive")
        return "moved"
    except tiermem.ConflictError:
        return "CONFLICT"


def reproduce_bug(is_control):
    with start_cluster(config="split.automatic = false\n") as cluster:
        client, failure_count = cluster.client.with_timeout(60), 0
        groups = [
            client.group("bela", f"g{index:04}") for index in range(50 if is_control else 4000)
        ]
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda group: group.commit(puts={"state": b"Lisbon"}), groups))
        for target, expected in [("nvme", "CONFLICT"), (None, "moved")] * ROUND_COUNT:
            group = groups.pop()
            client.set_target("bela", target)
            explained_target, actual = group.explain().target, move_to_archive(group)
            print(
                f"after set_target({target}): expected {expected}, actual {actual}; explain has target={explained_target}"
            )
            failure_count += actual != expected
            wait_until(
                lambda: groups[-1].explain().target == target,
                60,
                "the target has reached all groups",
            )
        return failure_count


if __name__ == "__main__":
    run_main(reproduce_bug)
