"""Step 3 of the changelog: after `upgrade finalize`, searches use a stored index.

Trigger (plain use): a cluster of TIERMEM_RELEASED_BINARY is upgraded. Before `upgrade finalize`,
a group is written and searched. After it, the group is only searched. The index of the group
exceeds a quarter of `dram.capacity`, so each search without a stored index reads all objects.
Expected: the stored bytes of the group include its index within 20 s of searches.
With --control, the first search follows `upgrade finalize`.
"""

import os
import signal
import time

import numpy

import tiermem
from harness import BINARY, poll_until, run_main, select_binary, start_cluster

BATCH_COUNT, BATCH_LENGTH, DIMENSION_COUNT = 8, 1000, 1536
INDEX_TIMEOUT_S = 20


def check_index(is_control: bool) -> bool:
    select_binary(os.environ["TIERMEM_RELEASED_BINARY"])
    with start_cluster(config='dram.capacity = "32 MiB"', shard_count=1) as cluster:
        select_binary(BINARY)
        for node in cluster.nodes:
            node.stop(signal.SIGTERM)
            node.start().wait_until_started()
            cluster.wait_until_healthy()
        group, generator = cluster.client.group("bela", "memories"), numpy.random.default_rng(1)
        for batch_index in range(BATCH_COUNT):
            vectors = generator.standard_normal((BATCH_LENGTH, DIMENSION_COUNT), numpy.float32)
            puts = {
                f"{batch_index}-{index}": tiermem.Put(b"v", embedding=vector)
                for index, vector in enumerate(vectors)
            }
            group.commit(puts)
        if not is_control:
            group.search(vector=vectors[0])
        # The scheduled writes of pages end without an effect at cluster version 6.
        time.sleep(5)
        cluster.run_checked_command("upgrade", "finalize")
        time.sleep(3)
        min_indexed_bytes = group.stat().stored_bytes + BATCH_COUNT * BATCH_LENGTH * DIMENSION_COUNT

        def search_and_check_index() -> bool:
            group.search(vector=vectors[0])
            return group.stat().stored_bytes >= min_indexed_bytes

        has_index = poll_until(search_and_check_index, INDEX_TIMEOUT_S)
        start_time = time.monotonic()
        group.search(vector=vectors[0])
        print(f"the last search took {time.monotonic() - start_time:.3f} s")
        print(f"stored_bytes: expected {min_indexed_bytes}+, actual {group.stat().stored_bytes}")
        return not has_index


run_main(check_index)
