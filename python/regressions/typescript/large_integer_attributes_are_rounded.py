"""TypeScript rounds the 64-bit integers in attributes that Python has stored, without an error.

A filter with such an ID then selects the objects of another owner. The control has small IDs.
"""

from _node import run_node_file

import tiermem
from harness import run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    other_id = 800 if is_control else 1234567890123456800
    bela_id = other_id - 11
    with start_cluster(shard_count=1) as cluster:
        cluster.client.group("chat", "notes").commit(
            puts={
                "note of Bela": tiermem.Put(b"", attributes={"owner": bela_id}),
                "note of another user": tiermem.Put(b"", attributes={"owner": other_id}),
            }
        )
        result = run_node_file(cluster, "_large_attributes.mjs")
    expected_result = {"owner": str(bela_id), "names": ["note of Bela"]}
    print(f"expected: {expected_result}, or an error\nactual:   {result}")
    return result != expected_result and "error" not in result


run_main(reproduce_bug)
