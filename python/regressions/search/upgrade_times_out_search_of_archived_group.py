"""Promise U1, and step 3 of the changelog: only the first search after an upgrade reads all
objects.

Trigger (plain use): a cluster of TIERMEM_RELEASED_BINARY, which must be 95fe88a6, has an
archived group with 70,000 embeddings. It is upgraded and finalized. The group is searched with
`touch=False`.
Expected: one of three text searches completes within the default timeout, as each did before the
upgrade.
With --control, the nodes restart with the released build.
"""

import os
import signal
import time

import numpy

import tiermem
from harness import BINARY, SetupError, run_main, select_binary, start_cluster

BATCH_COUNT, BATCH_LENGTH, DIMENSION_COUNT = 70, 1000, 1536
ATTEMPT_COUNT = 3


def try_search(group: tiermem.Group, phase: str) -> bool:
    start_time = time.monotonic()
    try:
        result = f"{len(group.search(text='7', touch=False).hits)} hits"
    except tiermem.UnavailableError:
        result = None
    print(f"{phase}: {result or 'UnavailableError'} after {time.monotonic() - start_time:.1f} s")
    return result is not None


def check_archived_search(is_control: bool) -> bool:
    select_binary(os.environ["TIERMEM_RELEASED_BINARY"])
    with start_cluster(shard_count=1) as cluster:
        writer = cluster.create_client(timeout_s=120).group("bela", "memories")
        generator = numpy.random.default_rng(1)
        for batch_index in range(BATCH_COUNT):
            vectors = generator.standard_normal((BATCH_LENGTH, DIMENSION_COUNT), numpy.float32)
            puts = {
                f"{batch_index}-{index}": tiermem.Put(b"v", embedding=vector, text=f"note {index}")
                for index, vector in enumerate(vectors)
            }
            writer.commit(puts)
        # The leader stores the index pages in the background.
        time.sleep(8)
        writer.move("archive")
        group = cluster.client.group("bela", "memories")
        if not try_search(group, "before the restart"):
            raise SetupError("the released build has not completed the search")

        if not is_control:
            select_binary(BINARY)
        cluster.restart_all_nodes(signal.SIGTERM)
        cluster.wait_until_healthy()
        cluster.run_checked_command("upgrade", "finalize")
        time.sleep(3)
        return not any(try_search(group, "after finalize") for _ in range(ATTEMPT_COUNT))


run_main(check_archived_search)
