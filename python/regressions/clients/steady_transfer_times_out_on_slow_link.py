"""On a slow link, a read of 4 MB times out while its bytes arrive, but one of 5 MB succeeds.

Promise CL3: for a large value, the timeout limits the time without progress. `tc` limits the client
ports to 2 Mbit/s from the nodes and 1 Mbit/s to them. The client has the default timeout of 10 s.
With --upload, the script writes 1.8 MB and 3 MB. With --shared, 50 readers share 100 Mbit/s.
With --control, the rates are 20 Mbit/s, or 1,000 Mbit/s with --shared.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tiermem
from harness import SetupError, run_checked, run_main, start_cluster


def limit_client_ports(ports, download_mbit, upload_mbit):
    if b"run_isolated" not in Path("/proc/1/cmdline").read_bytes():
        raise SetupError("this script changes the loopback interface, so it needs run_isolated")
    run_checked("ip", "link", "set", "lo", "mtu", "1500", "gso_max_size", "1500")
    commands = ["qdisc add dev lo root handle 1: htb"]
    for index, field, mbit in ((1, "sport", download_mbit), (2, "dport", upload_mbit)):
        commands.append(f"class add dev lo parent 1: classid 1:{index} htb rate {mbit}mbit")
        commands.append(f"qdisc add dev lo parent 1:{index} bfifo limit {15_000 * mbit}")
        for port in ports:
            match = f"u32 match ip {field} {port} 0xffff"
            commands.append(f"filter add dev lo parent 1: protocol ip {match} flowid 1:{index}")
    for command in commands:
        run_checked("tc", *command.split())


def try_transfer(cluster, size, is_upload):
    """Returns whether the transfer succeeds."""
    group, start_time = cluster.create_client().group("bela", "files"), time.monotonic()
    try:
        if is_upload:
            group.commit(puts={"upload": os.urandom(size)})
        elif len(group.get(str(size))) != size:
            raise SetupError(f"the value does not have size={size}")
        result = "OK"
    except (tiermem.UnavailableError, tiermem.OutcomeUnknownError) as error:
        result = repr(error)
    duration_s = time.monotonic() - start_time
    sys.stdout.write(f"actual:   size={size} after {duration_s:.1f} s: {result}\n")
    return result == "OK"


def reproduce_bug(is_control):
    is_upload, is_shared = "--upload" in sys.argv, "--shared" in sys.argv
    sizes = [1_800_000, 3_000_000] if is_upload else [5_000_000, 4_000_000]
    with start_cluster() as cluster:
        puts = {str(size): os.urandom(size) for size in sizes}
        cluster.client.group("bela", "files").commit(puts=puts)
        rates = (20, 20) if is_control else (2, 1)
        if is_shared:
            rates = (1000, 1000) if is_control else (100, 100)
        limit_client_ports(cluster.ports, *rates)
        print("expected: each transfer succeeds, because its bytes move continuously")
        transfer_count, failure_count = 50 if is_shared else 1, 0
        with ThreadPoolExecutor(transfer_count) as pool:
            for size in sizes:
                arguments = (try_transfer, cluster, size, is_upload)
                futures = [pool.submit(*arguments) for _ in range(transfer_count)]
                failure_count += sum(not future.result() for future in futures)
        return failure_count > 0


run_main(reproduce_bug)
