"""A request ID that is older than the deduplication window is applied.

Promise: A4. A retry later than the window gets REQUEST_EXPIRED. docs/reference/api.md: "An ID that is older
than the deduplication window is never applied. Its outcome stays unknown, so read the group to find
out."

Trigger: a shard has no recorded result that expires, because it has had no write for a while. A
caller issues an ID, and its commit does not arrive. After three windows, the caller reads the group
as documented, finds no record, and appends it with a new ID. Then the commit with the old ID
arrives. `cluster.deduplication_window` is 3 s only to shorten the test; the second check uses an ID
of one day ago, which also exceeds the default.

Expected: both old IDs are refused, and the trace has the record once.

With --control, the shard also receives other writes during the wait, which raise its floor.
"""

import time

import tiermem
from harness import Cluster, run_main

WINDOW_S = 3


def try_append(group, request_id):
    try:
        return f"applied as version {group.commit(appends={'log': [b'record']}, request_id=request_id).version}"
    except tiermem.TiermemError as error:
        return f"refused: {str(error)[:60]}"


def main(is_control):
    with Cluster(config=f'[cluster]\ndeduplication_window = "{WINDOW_S}s"\n') as cluster:
        cluster.start()
        client = tiermem.Client(cluster.endpoints)
        group, request_id = client.group("bela", "trip"), client.create_request_id()
        for _ in range(3 * WINDOW_S):
            time.sleep(1)
            if is_control:
                client.group("bela", "other").commit(puts={"state": b"value"})
        assert group.read(traces={"log": None}).version == 0, (
            "the group exists before its first commit"
        )
        group.commit(appends={"log": [b"record"]})
        late_result = try_append(group, request_id)
        records = list(group.read(traces={"log": None}).traces["log"].records)
        day_old_id = f"{int(request_id[:16], 16) - 86_400_000_000:016x}{request_id[16:]}"
        day_old_result = try_append(client.group("bela", "day-old"), day_old_id)
        print("expected: both IDs are refused, and the trace is [b'record']")
        print(
            f"actual:   ID of {3 * WINDOW_S} s ago: {late_result}; ID of a day ago: {day_old_result}; trace {records}"
        )
        return len(records) != 1 or day_old_result.startswith("applied")


run_main(main)
