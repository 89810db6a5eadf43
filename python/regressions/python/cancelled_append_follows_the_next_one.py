"""An append whose task was cancelled is applied after the next append of the same client.

Promises PY13 and errors.md, "Delayed commits": a commit that "was cancelled is never applied after a
later write of the same client". The packets of the first append are dropped until the second one is
acknowledged. The program calls `task.cancel()` and sends its next commit without awaiting the task.
With --close, the first append times out instead, and the program calls `client.close()`.
With --control, it awaits the cancelled task, or does not close the client.
The script needs `iptables` and its own network namespace.
"""

import asyncio
import sys
from contextlib import suppress

import tiermem
from harness import run_main, start_cluster
from harness.network import run_iptables

TRIAL_COUNT = 3


async def append_records(cluster, index, is_control):
    client = tiermem.AsyncClient(cluster.endpoints, timeout=3)
    group, ports = client.group("agent", f"run-{index}"), ",".join(map(str, cluster.ports))
    match = f"-m multiport --dports {ports} -m string --algo bm --string first-record"
    rule = f"INPUT -p tcp {match} -j DROP"
    await group.commit(appends={"log": [b"start"]})
    run_iptables(f"-A {rule}")
    task = asyncio.ensure_future(group.commit(appends={"log": [b"first-record"]}))
    if "--close" in sys.argv:
        with suppress(tiermem.OutcomeUnknownError):
            await task
        if not is_control:
            await client.close()
    else:
        await asyncio.sleep(0.1)
        task.cancel()
        if is_control:
            await asyncio.wait([task])
    await group.commit(appends={"log": [b"second-record"]})
    run_iptables(f"-D {rule}")
    for _ in range(25):
        await asyncio.sleep(0.2)
        records = (await group.read(traces={"log": None})).traces["log"].records
        if len(records) > 2:
            break
    print(f"expected: b'second-record' is the last record\nactual:   {records}")
    return records[-1] != b"second-record"


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        trials = (append_records(cluster, index, is_control) for index in range(TRIAL_COUNT))
        return sum(map(asyncio.run, trials))


if __name__ == "__main__":
    run_main(reproduce_bug)
