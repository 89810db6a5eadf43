"""Promise: cli.md, `expire` fails for an absent object or trace.

Trigger: `tiermem expire TRACE none` runs at the end of the TTL of that trace, which then expires between the
read and the commit of the command.

Expected: the exit code is 0 only if the trace remains.
With --control, the TTL is one hour.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from harness import run_main, start_cluster

CALL_COUNT, THREAD_COUNT, TTL_S = 500, 40, 1


def check_exit_codes(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:

        def remove_ttl(index: int) -> tuple[bool, bool]:
            """Returns whether the command has succeeded, and whether the trace exists."""
            group = cluster.client.group("n", str(index))
            group.commit(appends={"log": [b"1"]}, ttls={"log": 3600 if is_control else TTL_S})
            time.sleep(TTL_S + index % 30 / 100)
            result = cluster.run_command("expire", f"n/{index}/log", "none")
            return result.returncode == 0, group.stat().object_count == 1

        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            counts = collections.Counter(executor.map(remove_ttl, range(CALL_COUNT)))
        print(f"counts by (has_succeeded, trace_exists): {dict(counts)}")
        return counts[True, False] > 0


run_main(check_exit_codes)
