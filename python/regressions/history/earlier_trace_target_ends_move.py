"""A target that was set on a long trace before a move ends the hold of that move afterwards.

Promises: P10, a move holds until the next touch or change of a target; P7, overrides are
linearizable.
Trigger: the trace has 300 commits, and the move follows `set_target` at once, while the shard
collects a deleted group of 54,000 objects. The control waits 5 s before the move.
"""

import os
import time

from harness import poll_until, run_main, start_cluster

COMMIT_COUNT = 300


def reproduce_bug(is_control):
    with start_cluster(shard_count=1) as cluster:
        client = cluster.client.with_timeout(60)
        group, deleted_group = client.group("bela", "trip"), client.group("carl", "index")
        for _ in range(COMMIT_COUNT):
            group.commit(appends={"calls": [os.urandom(200)]})
        for index in range(6):
            deleted_group.commit(puts={f"page/{index}/{page}": b"1" for page in range(9000)})
        deleted_group.delete()
        group.set_target("archive", object_name="calls")
        if is_control:
            time.sleep(5)
        group.move("nvme")
        poll_until(lambda: group.stat().tier == "archive", 10)
        explanation = group.explain()
        print("expected: tier=nvme, reason=explicit_move")
        print(f"actual:   tier={explanation.stat.tier}, reason={explanation.reason}")
        return explanation.reason != "explicit_move"


if __name__ == "__main__":
    run_main(reproduce_bug)
