"""api.md: a commit deletes ranges before it puts. search.md: only a mix of lengths is refused.

Trigger: a group has 1,000 embeddings of 3 dimensions, and 20,000 objects without any. One commit
deletes the embeddings by a name range, and puts some of 2 dimensions.

Expected: the commit succeeds. With --control, the group has 2,000 other objects.
"""

import tiermem
from harness import run_main, start_cluster


def main(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        group = cluster.client.group("bela", "memories")
        old_put = tiermem.Put(b"fact", embedding=[1, 2, 3])
        group.commit(puts={f"fact-{index:05}": old_put for index in range(1_000)})
        for start in range(0, 2_000 if is_control else 20_000, 1_000):
            group.commit(
                puts={f"file-{index:05}": b"file" for index in range(start, start + 1_000)}
            )
        new_put = tiermem.Put(b"fact", embedding=[1, 2])
        try:
            group.commit(
                delete_ranges=[tiermem.NameRange(prefix="fact-")],
                puts={"fact-01000": new_put, "fact-99999": new_put},
            )
        except tiermem.InvalidArgumentError as error:
            print(f"expected: no refusal\nactual:   {error}")
            return True
        return False


run_main(main)
