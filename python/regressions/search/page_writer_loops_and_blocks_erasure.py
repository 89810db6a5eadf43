"""erasure.md: `tiermem erase` removes deleted data, and needs an operator only after a fault.

Trigger: a group has two short notes, then one CSV text of 780 kB, then further notes. The index
page of the CSV text would exceed 1 MiB. There is no fault.

Expected: `erase` of another group of that namespace completes, and the idle nodes use little CPU
time. With --control, the CSV text has 78 kB.
"""

import os
import time
from pathlib import Path

import tiermem
from harness import Cluster, run_main, start_cluster

ERASE_TIMEOUT_S = 60


def put_notes(group: tiermem.Group, indexes: range) -> None:
    group.commit(puts={f"note-{i}": tiermem.Put(b"", text=f"note {i}") for i in indexes})


def measure_cpu_shares(cluster: Cluster) -> list[float]:
    def list_cpu_seconds() -> list[float]:
        rows = [Path(f"/proc/{n.process.pid}/stat").read_text().split() for n in cluster.nodes]
        return [(int(row[13]) + int(row[14])) / os.sysconf("SC_CLK_TCK") for row in rows]

    before = list_cpu_seconds()
    time.sleep(3)
    return [
        round((end - start) / 3, 2) for start, end in zip(before, list_cpu_seconds(), strict=False)
    ]


def main(is_control: bool) -> bool:
    csv_text = ",".join(map(str, range(100_000, 111_000 if is_control else 211_000)))
    with start_cluster() as cluster:
        group = cluster.client.group("bela", "memories")
        cluster.client.group("bela", "private").commit(puts={"secret": b"secret"})
        put_notes(group, range(2))
        group.commit(puts={"report.csv": tiermem.Put(b"", text=csv_text)})
        for indexes in range(2, 64), range(64, 128):
            put_notes(group, indexes)
            time.sleep(5)  # The page writer starts 2 s after the 64th document without a page.
        print(f"CPU cores of each idle node: {measure_cpu_shares(cluster)}")
        start_time = time.monotonic()
        result = cluster.run_command("erase", "bela/private", "--max-wait", f"{ERASE_TIMEOUT_S}s")
        print("expected: erase exits with 0")
        print(f"actual:   {result.returncode} after {time.monotonic() - start_time:.0f} s")
        print(result.stderr[-400:])
        return result.returncode != 0


run_main(main)
