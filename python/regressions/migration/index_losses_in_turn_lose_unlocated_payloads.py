"""Nodes that lose their index in turn lose payloads that have no location yet.

Promises: B1, G3, G10 and G11.

Trigger: 16 writers add tiny values, 200 in each commit, so that the locations lag. Then one node after
the other is restarted without its index, and keeps its segments. The next follows once the previous one
has caught up, as `/health/ready` shows.
--healthy  The next follows only once `status` is healthy. That passes.
--control  `nvme.max_inline_commit_size = 0`, so that each payload has its locations at once.

Expected: the first value of every acknowledged commit is readable.
"""

import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import Cluster, poll_until, run_main

WRITER_COUNT, PUTS_PER_COMMIT, LOAD_DURATION_S = 16, 200, 25


def load_values(group):
    """Returns the number of acknowledged values."""
    value_count, deadline = 0, time.monotonic() + LOAD_DURATION_S
    while time.monotonic() < deadline:
        indexes = range(value_count, value_count + PUTS_PER_COMMIT)
        try:
            group.commit({str(index): b"%08d" % index for index in indexes})
            value_count += PUTS_PER_COMMIT
        except tiermem.TiermemError:
            time.sleep(0.1)
    return value_count


def check_values(group, value_count):
    """Describes the first failed or wrong read of `group`."""
    for start in range(0, value_count, 100 * PUTS_PER_COMMIT):
        indexes = range(start, min(value_count, start + 100 * PUTS_PER_COMMIT), PUTS_PER_COMMIT)
        try:
            objects = group.read(map(str, indexes), touch=False).objects
        except tiermem.TiermemError as error:
            return f"{type(error).__name__}: {error}"
        if {name: item.data for name, item in objects.items()} != {
            str(i): b"%08d" % i for i in indexes
        }:
            return "wrong values"
    return None


def is_ready(node):
    try:
        return node.fetch_http("/health/ready")[0] == 200
    except OSError:
        return False


def main(is_control):
    config = "[nvme]\nmax_inline_commit_size = 0\n" if is_control else ""
    with Cluster(5, config) as cluster:
        cluster.start(shard_count=1)
        client = cluster.create_client(timeout_s=10)
        groups = [client.group("bulk", f"group-{index}") for index in range(WRITER_COUNT)]
        with ThreadPoolExecutor(WRITER_COUNT) as pool:
            value_counts = list(pool.map(load_values, groups))
        print(f"{sum(value_counts)} values; healthy={cluster.is_healthy()}")
        for node in cluster.nodes:
            start_time = time.monotonic()
            node.stop()
            shutil.rmtree(node.data_directory / "index")
            node.start()
            time.sleep(1)
            predicate = cluster.is_healthy if "--healthy" in sys.argv else lambda: True
            has_recovered = poll_until(lambda: is_ready(node) and predicate(), 90)
            print(
                f"{node.name}: recovered={has_recovered} after {time.monotonic() - start_time:.1f} s;",
                str(cluster.list_problems())[:200],
            )
            if not has_recovered:
                break
        cluster.poll_until_healthy(10)
        with ThreadPoolExecutor(WRITER_COUNT) as pool:
            failures = list(filter(None, pool.map(check_values, groups, value_counts)))
        print(f"expected: 0 of {WRITER_COUNT} groups have unreadable values")
        print(
            f"actual:   {len(failures)}",
            str(failures[:1])[:400],
            str(cluster.list_problems())[:500],
        )
        return bool(failures)


run_main(main)
