"""`read_many` applies the timeout to each read, so the call can take many times as long.

Promise CL3: the timeout covers a whole call. The call has 20,000 reads of archived groups, and a
timeout of 2 s. A result or an error within 5 s passes. With --control, it has 200 reads.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import run_main, start_cluster


def reproduce_bug(is_control):
    with start_cluster() as cluster, ThreadPoolExecutor(64) as executor:
        addresses = [("sessions", str(index)) for index in range(1000)]

        def archive_group(address):
            group = cluster.client.with_timeout(60).group(*address)
            group.commit({"summary": b"text"})
            group.move("archive")

        list(executor.map(archive_group, addresses))
        addresses = addresses[:200] if is_control else addresses * 20
        start_time = time.monotonic()
        try:
            snapshots = cluster.client.with_timeout(2).read_many(
                addresses, ["summary"], touch=False
            )
            result = f"{len(snapshots)} snapshots"
        except tiermem.TiermemError as error:
            result = repr(error)
        seconds = time.monotonic() - start_time
        print(f"expected: an end within 5 s\nactual:   {result} after {seconds:.1f} s")
        return seconds > 5


run_main(reproduce_bug)
