"""Five minutes into an outage of the name server, reads of archived data fail, although the archive runs.

Promise: R2: cold reads fail only while the archive is down. 95fe88a6 needs no name server after its start.
Trigger: the nodes have `--archive archive.tiermem.test:7403`, and the name server stops answering for 310 s.
With `--control`, it keeps answering. The duration is that of `MAX_ADDRESS_AGE`, which has no setting.
With `--late`, the outage starts only after those 310 s, together with the reads.
Expected: 128 concurrent reads of archived values succeed.
"""

import collections
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _dns import start_name_servers

import tiermem
from harness import Cluster, run_main

GROUP_COUNT, OUTAGE_S = 128, 310


def reproduce_bug(is_control):
    with Cluster() as cluster, ThreadPoolExecutor(GROUP_COUNT) as pool:
        (name_server,) = start_name_servers(cluster.directory, 1)
        archive = cluster.add_archive()
        cluster.get_archive_addresses = lambda: f"archive.tiermem.test:{archive.port}"
        cluster.start(shard_count=1)
        cluster.wait_until_settled()
        groups = [cluster.client.group("user", f"group-{index}") for index in range(GROUP_COUNT)]
        for group in groups:
            group.commit(puts={"file": b"value"})
        list(pool.map(lambda group: group.move("archive"), groups))

        errors = []

        def read_value(group):
            try:
                return "OK" if group.get("file", touch=False) == b"value" else "wrong value"
            except tiermem.TiermemError as error:
                errors.append(error)
                return type(error).__name__

        def read_values(description):
            start_time = time.monotonic()
            results = collections.Counter(pool.map(read_value, groups))
            print(
                f"actual, {description}, in {time.monotonic() - start_time:.1f} s: {dict(results)}"
            )
            return GROUP_COUNT - results["OK"]

        print(f"expected: {GROUP_COUNT} successful reads in each round")
        read_values("at the start")
        name_server.is_down = not is_control and "--late" not in sys.argv
        time.sleep(OUTAGE_S)
        name_server.is_down = not is_control
        failure_count = sum(read_values("in the outage") for _ in range(2))
        print(*map(repr, errors[-1:]))
        cluster.print_problems()
        name_server.is_down = False
        time.sleep(11)  # The blocked lookup ends.
        read_values("after the outage")
        return failure_count


run_main(reproduce_bug)
