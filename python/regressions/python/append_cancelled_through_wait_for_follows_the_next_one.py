"""A cancelled append inside `asyncio.wait_for` is applied after the next append of the same client.

Promises PY13 and errors.md, "Delayed commits". The packets of the first append are dropped until the
second one is acknowledged. The program cancels the task, and sends its next commit without awaiting
it. Before Python 3.12, `wait_for` cancels its inner task only in the next iteration of the loop.
With --control, the task has no `wait_for`. The script needs `iptables` and its own network namespace.
"""

import asyncio

import tiermem
from harness import run_main, start_cluster
from harness.network import run_iptables

TRIAL_COUNT = 5


async def append_records(cluster, index, is_control):
    client = tiermem.AsyncClient(cluster.endpoints, timeout=3)
    group, ports = client.group("agent", f"run-{index}"), ",".join(map(str, cluster.ports))
    match = f"-m multiport --dports {ports} -m string --algo bm --string first-record"
    rule = f"INPUT -p tcp {match} -j DROP"
    await group.commit(appends={"log": [b"start"]})
    run_iptables(f"-A {rule}")
    append = group.commit(appends={"log": [b"first-record"]})
    task = asyncio.ensure_future(append if is_control else asyncio.wait_for(append, 30))
    await asyncio.sleep(0.1)
    task.cancel()
    await group.commit(appends={"log": [b"second-record"]})
    run_iptables(f"-D {rule}")
    for _ in range(12):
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
