"""With saturated CPUs, the tier is still full long after a burst of uploads.

Promise: P9 (a commit succeeds once space is freed).

Trigger: `tiermem-bench interference --case uploads` runs 16 uploads beside 2,200 turns a second, which
saturate its four CPUs. With --control, there are 500 turns a second.

Expected: from 30 s after the uploads, no call fails while the tier is full.

The script needs `tiermem-bench` beside `TIERMEM_BINARY`.
"""

import json
import os
import subprocess
from pathlib import Path

from harness import run_main

FULL_UTILIZATION, MAX_RECOVERY_S = 0.92, 30


def main(is_control):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])
    binary, rate = Path(os.environ["TIERMEM_BINARY"]), "500" if is_control else "2200"
    command = [
        *(binary.with_name("tiermem-bench"), "interference", "--case", "uploads", "--json"),
        *("--tiermem-binary", binary, "--server-cpus", "0", "--clients", "16", "--groups", "300"),
        *("--rate", rate, "--saturation-rate", "1500"),
        *("--warmup", "3s", "--quiet", "4s", "--recovery", "70s"),
    ]
    [report] = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)["cases"]
    start_time_s = report["periods"]["disturbed"]["duration_s"] + MAX_RECOVERY_S
    error_count = sum(
        sample["errors"]
        for sample in report["timeline"]
        if sample["time_s"] >= start_time_s
        and (sample["nvme_utilization"] or 0) >= FULL_UTILIZATION
    )
    print("expected: error_count=0")
    print(f"actual:   error_count={error_count}")
    return error_count > 0


run_main(main)
