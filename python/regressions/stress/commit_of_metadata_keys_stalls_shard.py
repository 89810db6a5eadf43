"""One valid commit with 2.5 million metadata keys stalls the other commits of its shard.

Promise: L7: a large call does not block others for seconds.
Trigger: 1,250 objects with 2,000 metadata keys each. `--control` puts the same bytes into one key.
Expected: each small commit to another group succeeds within 1 s.
"""

import contextlib
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import run_main, start_cluster

MAX_LATENCY_S = 1


def show_bug(is_control):
    pairs = itertools.islice(itertools.product(map(chr, range(48, 98)), repeat=2), 2000)
    keys = ["".join(pair) for pair in pairs]
    put = tiermem.Put(b"", metadata=dict.fromkeys(["".join(keys)] if is_control else keys, ""))
    with start_cluster(shard_count=1) as cluster, ThreadPoolExecutor(1) as pool:
        cluster.wait_until_settled()
        large_group = cluster.create_client(timeout_s=15).group("n", "large")
        group, latencies = cluster.create_client().group("n", "small"), [0]
        commit = pool.submit(large_group.commit, {str(index): put for index in range(1250)})
        while not commit.done():
            start_time = time.monotonic()
            with contextlib.suppress(tiermem.UnavailableError, tiermem.OutcomeUnknownError):
                group.commit({"a": b"1"})
            latencies.append(time.monotonic() - start_time)
        print(f"expected: at most {MAX_LATENCY_S} s; actual: {max(latencies):.1f} s")
        return max(latencies) > MAX_LATENCY_S


run_main(show_bug)
