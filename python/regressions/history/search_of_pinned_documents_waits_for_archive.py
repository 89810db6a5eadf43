"""The search index of documents with their own NVMe pin goes to the archive, so their search waits for the archive.

Promises: P7 and P8, pinned data keeps its local copy; S10, the index moves with its data; R2, local reads continue
while the archive is slow.
Trigger: each document has its own pin, and the group also has an object without one. The control pins the group.
"""

import os
import time

import tiermem
from harness import SetupError, poll_until, run_main, start_cluster

CONFIG = '[policy]\nhot_window = "2s"\nupload_delay = "3s"\nrecall_window = "10s"\n'
LOG_BYTES = 1_000_000


def reproduce_bug(is_control):
    with start_cluster(config=CONFIG) as cluster:
        group, names = (
            cluster.client.with_timeout(30).group("bela", "memories"),
            [f"fact-{index}" for index in range(300)],
        )
        group.commit(
            puts={
                name: tiermem.Put(b"1", embedding=[index, 1] * 8)
                for index, name in enumerate(names)
            }
        )
        group.commit(puts={"log": os.urandom(LOG_BYTES)})
        for name in [None] if is_control else names:
            group.set_target("nvme", object_name=name)
        poll_until(lambda: group.stat().cold_bytes > LOG_BYTES, 30)
        parts = [(part.tier, part.reason, part.size) for part in group.explain().parts]
        cluster.archives[0].set_faults(latency={"min": "3s", "p99": "3s"})
        durations_s = []
        for call in (
            lambda: group.get("fact-1", touch=False),
            lambda: group.search(vector=[1, 1] * 8).hits,
        ):
            start = time.monotonic()
            if not call():
                raise SetupError("the documents are absent")
            durations_s.append(time.monotonic() - start)
        print(
            "expected: with an archive latency of 3 s, a read and a search of the pinned documents take under 2 s"
        )
        print(f"actual:   {durations_s[0]:.2f} s and {durations_s[1]:.2f} s; parts={parts}")
        return durations_s[1] > 2


if __name__ == "__main__":
    run_main(reproduce_bug)
