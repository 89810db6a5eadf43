"""On a slow link, small calls time out behind the responses of cancelled reads of under 1 MiB.

Promises CL2 and PY13. `tc` limits the traffic from the client ports to 2 Mbit/s. The client starts
six reads of 900 kB, and cancels them after 1 s. Their responses share the pipeline stream, whose
frames count as activity, so the client keeps that connection, and its next calls wait behind them.
With --control, each value has 1.1 MB, so that its read has its own stream.
"""

import asyncio
import contextlib
import os
import time
from pathlib import Path

import tiermem
from harness import SetupError, run_checked, run_main, start_cluster

NAMES = [f"photo-{index}" for index in range(6)]


def limit_downloads(ports):
    if b"run_isolated" not in Path("/proc/1/cmdline").read_bytes():
        raise SetupError("this script changes the loopback interface, so it needs run_isolated")
    run_checked("ip", "link", "set", "lo", "mtu", "1500", "gso_max_size", "1500")
    commands = [
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 2mbit",
        "qdisc add dev lo parent 1:1 bfifo limit 60000",
    ]
    for port in ports:
        match = f"u32 match ip sport {port} 0xffff"
        commands.append(f"filter add dev lo parent 1: protocol ip {match} flowid 1:1")
    for command in commands:
        run_checked("tc", *command.split())


async def check_commit(cluster, value_bytes):
    group = tiermem.AsyncClient(cluster.endpoints).group("bela", "files")
    for name in NAMES:
        await group.commit(puts={name: os.urandom(value_bytes)})
    limit_downloads(cluster.ports)
    with contextlib.suppress(asyncio.TimeoutError):
        await asyncio.wait_for(asyncio.gather(*map(group.get, NAMES)), 1)
    start_time, result = time.monotonic(), "OK"
    try:
        await group.commit(puts={"note": b"text"})
    except (tiermem.UnavailableError, tiermem.OutcomeUnknownError) as error:
        result = repr(error)
    print(f"expected: OK\nactual, after {time.monotonic() - start_time:.1f} s: {result}")
    return result != "OK"


def reproduce_bug(is_control):
    with start_cluster(shard_count=1) as cluster:
        cluster.wait_until_settled()
        return asyncio.run(check_commit(cluster, 1_100_000 if is_control else 900_000))


run_main(reproduce_bug)
