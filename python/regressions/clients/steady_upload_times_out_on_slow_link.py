"""On a link of 1 Mbit/s, a commit of 1.8 MB times out with an unknown outcome while its bytes move.

Promise: CL3: for a value of over 1 MiB, the timeout limits the time without progress, and an upload makes
progress with each MiB. One MiB takes under 9 s here, and the timeout is 10 s.
Trigger: `tc` limits the traffic to the client ports to 1 Mbit/s. `--control` has 20 Mbit/s.
Expected: the commit succeeds.
"""

import os
import time
from pathlib import Path

import tiermem
from harness import SetupError, run_checked, run_main, start_cluster


def limit_uploads(ports, mbit):
    if b"run_isolated" not in Path("/proc/1/cmdline").read_bytes():
        raise SetupError("this script changes the loopback interface, so it needs run_isolated")
    run_checked("ip", "link", "set", "lo", "mtu", "1500", "gso_max_size", "1500")
    commands = [
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {mbit}mbit",
        f"qdisc add dev lo parent 1:1 bfifo limit {15_000 * mbit}",
    ]
    for port in ports:
        match = f"u32 match ip dport {port} 0xffff"
        commands.append(f"filter add dev lo parent 1: protocol ip {match} flowid 1:1")
    for command in commands:
        run_checked("tc", *command.split())


def reproduce_bug(is_control):
    with start_cluster(shard_count=1) as cluster:
        cluster.wait_until_settled()
        group = cluster.client.group("bela", "files")
        group.commit(puts={"upload": b""})
        limit_uploads(cluster.ports, 20 if is_control else 1)
        start_time, result = time.monotonic(), "OK"
        try:
            group.commit(puts={"upload": os.urandom(1_800_000)})
        except (tiermem.UnavailableError, tiermem.OutcomeUnknownError) as error:
            result = repr(error)
        print(f"expected: OK\nactual, after {time.monotonic() - start_time:.1f} s: {result}")
        return result != "OK"


run_main(reproduce_bug)
