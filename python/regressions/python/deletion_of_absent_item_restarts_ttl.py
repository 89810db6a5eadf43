"""The deletion of an absent store item restarts the TTL of the other items, and promotes them.

Promises CL11 and PY14: a namespace TTL deletes a group that long after its last write. A cleanup job
repeats `store.delete` for a key that has never existed, which changes no item.
With --control, the job deletes that key in another store namespace.
"""

import time

from harness import SetupError, poll_until, run_main, start_cluster
from tiermem.langgraph import TiermemStore

TTL_S = 5


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        client, store = cluster.client, TiermemStore(cluster.client)
        namespace = ("other",) if is_control else ("ada",)
        store.put(("ada",), "seat", {"text": "window"})
        group = client.group("langgraph-store", "ada.")
        group.move("archive")
        store.delete(namespace, "absent")
        time.sleep(4)
        print(f"tier after the deletion of an absent item: {group.stat().tier}")
        client.set_ttl("langgraph-store", TTL_S)
        if not group.stat().version:
            raise SetupError("the group has expired before its TTL")

        def delete_and_check_expiry():
            store.delete(namespace, "absent")
            time.sleep(2)
            return not group.stat().version

        poll_until(delete_and_check_expiry, 5 * TTL_S)
        actual = store.get(("ada",), "seat")
        print(f"expected: None\nactual:   {actual}")
        return actual is not None


if __name__ == "__main__":
    run_main(reproduce_bug)
