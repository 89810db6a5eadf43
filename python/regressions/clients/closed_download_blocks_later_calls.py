"""On a slow link, small calls time out behind the discarded bytes of a closed download.

Promises CL2 and PY13. `tc` limits the traffic from the client ports to 2 Mbit/s, after one download
at full speed. The client reads the start of a value of 20 MB and closes the reader. The node has
already written megabytes to its socket. They count as activity, so the client keeps that
connection, and its next calls wait behind them. With --control, the client opens only the range
that it reads.
"""

import os
import time
from pathlib import Path

import tiermem
from harness import SetupError, run_checked, run_main, start_cluster

READ_BYTES = 100_000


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


def reproduce_bug(is_control):
    with start_cluster(shard_count=1) as cluster:
        cluster.wait_until_settled()
        group = cluster.client.group("bela", "files")
        group.commit(puts={"video": os.urandom(20_000_000)})
        group.get("video")  # The kernel enlarges the send buffer of the node.
        limit_downloads(cluster.ports)
        with group.open("video", length=READ_BYTES if is_control else None) as reader:
            reader.read(READ_BYTES)
        results = []
        for call in (lambda: group.commit(puts={"note": b"second"}), lambda: group.get("note")):
            start_time, result = time.monotonic(), "OK"
            try:
                call()
            except (tiermem.UnavailableError, tiermem.OutcomeUnknownError) as error:
                result = repr(error)
            print(f"expected: OK\nactual, after {time.monotonic() - start_time:.1f} s: {result}")
            results.append(result)
        return results != ["OK", "OK"]


run_main(reproduce_bug)
