"""Records the calls of Python, HTTP and TypeScript clients under faults, and checks them.

Two nodes, a zone or all nodes fail at a time, while a third of 1,200 groups cools every 20 s.
It needs root, FUSE, iptables, `cc`, Node.js, and the built packages:

    TIERMEM_BINARY=target/release/tiermem PYTHONPATH=python/regressions \\
        python python/checks/interfaces/run.py --output-directory /tmp/history

Scenarios:
  outages            Commits, reads and searches under 16 faults
  applications       The same with streams, exports, imports, the framework adapters and MCP
  bursts             The same as outages, beside bursts of thousands of commits a second
  restores           Three restores, during each of which two nodes lose power
  upgrade            An upgrade from --old-binary, a rollback and a finalization, with power losses
  discarded-flushes  The disks lose synced writes, so the check must fail.

It exits with 1 for a violation. The seed fixes the calls and the faults, but not their timing.
"""

import argparse
import contextlib
import json
import os
import sys
from collections import Counter
from pathlib import Path

from anomalies import list_undetected_anomalies
from items import Json
from load import load_events
from scenarios import SCENARIOS, Recorder
from verification import Checker

ISOLATION_COMMAND = [
    *("unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "bash"),
    *("-c", 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"; exit $?', "run_isolated"),
]


def check_history(events: list[Json]) -> bool:
    checker = Checker(events)
    calls = Counter(f"{e['transport']} {e['operation']} {e.get('error', 'ok')}" for e in events)
    print(f"{len(events)} calls: {dict(sorted(calls.items()))}")
    print(f"reads by tier: {Counter(event.get('result', {}).get('tier') for event in events)}")
    print(f"checks: {dict(checker.counts)}")
    violation_counts: Counter[str] = Counter()
    for rule, event in checker.violations:
        violation_counts[rule] += 1
        if violation_counts[rule] <= 3:
            print(f"VIOLATION {rule}: {json.dumps(event)[:1500]}")
    print(f"expected: no violation; actual: {dict(violation_counts)}", flush=True)
    if violation_counts:
        return False
    undetected = list_undetected_anomalies(events)
    print(f"undetected injected anomalies: {undetected}")
    return not undetected


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    default_package = Path(__file__).resolve().parents[3] / "typescript"
    parser.add_argument("--typescript-package", type=Path, default=default_package)
    parser.add_argument("--output-directory", type=Path, required=True, help="must not exist")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=9)
    parser.add_argument("--zones", type=int, default=3)
    parser.add_argument("--delay", type=float, default=0.05, help="mean seconds between two calls")
    parser.add_argument("--scenario", choices=SCENARIOS, default="outages")
    parser.add_argument("--old-binary", help="a build of cluster version 5")
    parser.add_argument("--tls", action="store_true", help="run the cluster with credentials")
    options = parser.parse_args()
    if (options.scenario == "upgrade") != bool(options.old_binary):
        parser.error("--scenario upgrade and --old-binary require each other")
    if b"run_isolated" not in Path("/proc/1/cmdline").read_bytes():
        os.execvp("unshare", [*ISOLATION_COMMAND, sys.executable, *sys.argv])
    options.output_directory.mkdir(parents=True)
    try:
        with contextlib.ExitStack() as cleanup:
            SCENARIOS[options.scenario](Recorder(options, cleanup))
    finally:
        is_valid = check_history(load_events(options.output_directory))
    return int(not is_valid)


if __name__ == "__main__":
    sys.exit(main())
