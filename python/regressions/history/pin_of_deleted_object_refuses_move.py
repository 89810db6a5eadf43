"""After a large range deletion has returned, the pin of a deleted object still makes `move` fail with CONFLICT.

Promises: P7, an override ends with the deletion of its object; P10, a move is CONFLICT only against a pin.
Trigger: the deleted range has 9,000 objects. The control has 50.
"""

import tiermem
from harness import SetupError, run_main, start_cluster

ROUND_COUNT = 5


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        names, conflict_count = (
            [f"turn/{index:04}" for index in range(50 if is_control else 9000)],
            0,
        )
        for index in range(ROUND_COUNT):
            group = cluster.client.with_timeout(60).group("bela", f"trip-{index}")
            group.commit(puts=dict.fromkeys([*names, "state"], b"1"))
            group.set_target("nvme", object_name=names[-1])
            group.commit(delete_ranges=[tiermem.NameRange("turn/")])
            if group.get(names[-1], touch=False) is not None:
                raise SetupError("the pinned object still exists")
            try:
                group.move("archive")
            except tiermem.ConflictError as error:
                conflict_count += 1
                print(error)
        print(f"expected: 0 of {ROUND_COUNT} moves fail with CONFLICT; actual: {conflict_count}")
        return conflict_count


if __name__ == "__main__":
    run_main(reproduce_bug)
