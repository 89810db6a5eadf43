"""clocks.md: "up to two machines may have arbitrarily wrong clocks". search.md: `written_after` and
`written_before` select objects by the time of their commit.

Trigger: both clocks of one follower jump a day ahead, five times, while a client puts documents.
It needs a C compiler.

Expected: a search for the period of the puts finds all documents. With --control, no clock jumps.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tiermem
from harness import Cluster, run_main

sys.path.append(str(Path(os.environ["TIERMEM_CHECKOUT"], "python/regressions/consensus")))
from _machine_pause import install_clock_offsets, jump_clocks


def main(is_control: bool) -> bool:
    with Cluster() as cluster, ThreadPoolExecutor(8) as pool:
        install_clock_offsets(cluster)
        cluster.start(shard_count=1)
        group, start_time = cluster.client.group("bela", "memories"), time.time()

        def put_documents(writer_index: int) -> int:
            count = 0
            while time.time() < start_time + 12:
                group.commit(puts={f"{writer_index}-{count}": tiermem.Put(b"", text="note")})
                count += 1
                time.sleep(0.002)
            return count

        counts = pool.map(put_documents, range(4))
        time.sleep(3)
        leader_name = cluster.list_shards()[-1]["leader"]
        follower = next(node for node in cluster.nodes if node.name != leader_name)
        for _ in range(0 if is_control else 5):
            jump_clocks(follower, 86400)
            time.sleep(1.5)
        expected = sum(counts)
        period = {"written_after": start_time - 60, "written_before": time.time() + 60}
        actual = len(group.search(**period, limit=100_000).hits)
        print(f"expected: {expected} hits\nactual:   {actual} hits")
        for hit in group.search(written_after=period["written_before"], limit=3).hits:
            error_s = hit.write_time.timestamp() - start_time
            print(f"the write time of {hit.name} is {error_s / 3600:.1f} h ahead")
        return actual != expected


run_main(main)
