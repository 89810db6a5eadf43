"""upgrade.md: while a node is stopped, "its warm data is read from the archive".

Trigger: a warm group has 5,000 thumbnails of 30 kB, whose embeddings are coordinates within one
city. The node with its NVMe copy stops after `can-stop --defer-repairs`. The group has no cold
bytes, so the second pass of a search fetches its candidates from the archive 1 MiB at a time.

Expected: one of two searches completes within the default timeout, as in 95fe88a6. With --control,
`limit` is 800. That search fetches more, but needs no second pass.
"""

import os
import signal
import time

import numpy

import tiermem
from harness import SetupError, run_main, start_cluster, wait_until

CONFIG = '[policy]\nupload_delay = "1s"\n[dram]\ncapacity = "16 MiB"\n'
DOCUMENT_COUNT, BATCH_LENGTH, VALUE_BYTES, ATTEMPT_COUNT = 5000, 50, 30_000, 2
CENTER = numpy.array([38.72, -9.14])


def try_search(group: tiermem.Group, limit: int) -> bool:
    start_time = time.monotonic()
    try:
        result = group.search(vector=CENTER + 0.03, metric="l2", limit=limit, touch=False)
    except tiermem.UnavailableError as error:
        print(f"UnavailableError after {time.monotonic() - start_time:.1f} s: {error}")
        return False
    print(f"{len(result.hits)} hits after {time.monotonic() - start_time:.1f} s")
    return len(result.hits) == limit


def reproduce_bug(is_control: bool) -> bool:
    generator, limit = numpy.random.default_rng(1), 800 if is_control else 10
    with start_cluster(config=CONFIG, shard_count=1) as cluster:
        writer = cluster.create_client(timeout_s=120).group("bela", "photos")
        # Each commit has less than 2 MiB, so that the client does not stream it.
        for batch_index in range(DOCUMENT_COUNT // BATCH_LENGTH):
            coordinates = CENTER + generator.uniform(-0.05, 0.05, (BATCH_LENGTH, 2))
            puts = {
                f"{batch_index}-{index}": tiermem.Put(os.urandom(VALUE_BYTES), embedding=row)
                for index, row in enumerate(coordinates)
            }
            writer.commit(puts=puts)
        # The leader stores the index pages in the background.
        time.sleep(4)
        wait_until(lambda: cluster.get_status()["fresh_bytes"] == 0, 90, "the group is warm")
        if not try_search(cluster.client.group("bela", "photos"), limit):
            raise SetupError("the search has failed before the stop")
        # The leader holds the warm copies.
        name = cluster.list_shards()[-1]["leader"]
        cluster.run_checked_command("node", "can-stop", name, "--wait=30s", "--defer-repairs=30m")
        next(node for node in cluster.nodes if node.name == name).stop(signal.SIGTERM)
        group = cluster.create_client().group("bela", "photos")
        print(f"expected: {limit} hits from the archive")
        return not any(try_search(group, limit) for _ in range(ATTEMPT_COUNT))


run_main(reproduce_bug)
