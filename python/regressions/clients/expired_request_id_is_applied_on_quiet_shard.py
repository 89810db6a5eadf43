"""A request ID that is older than the deduplication window is applied if its shard has had no
writes.

Promise (A4; api.md): "An ID that is older than the deduplication window is never applied."

Trigger: `cluster.deduplication_window` is 5 s. An ID is issued, and the shard gets no write for 30
s. A value is then committed, and `delete_namespace` is sent with the old ID. `--control` commits
once a second meanwhile.

Expected: the deletion is refused as expired, and the value remains.
"""

import time

import tiermem
from harness import launch_cluster, run_main


def check_expiry(is_control: bool) -> bool:
    with launch_cluster(config='[cluster]\ndeduplication_window = "5s"\n') as cluster:
        client = tiermem.Client(cluster.endpoints)
        group = client.group("bela", "trip")
        group.commit(puts={"state": b"old"})
        time.sleep(5)
        request_id = client.create_request_id()
        for _ in range(30):
            time.sleep(1)
            if is_control:
                group.commit(puts={"state": b"old"})
        group.commit(puts={"state": b"new"})
        try:
            client.delete_namespace("bela", request_id=request_id)
        except tiermem.OutcomeUnknownError as error:
            print(f"error:    {error}")
        value = group.get("state")
    print(f"expected: b'new'\nactual:   {value}")
    return value != b"new"


run_main(check_expiry)
