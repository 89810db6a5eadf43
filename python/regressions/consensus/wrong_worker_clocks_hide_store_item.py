"""Under wrong clocks of workers and nodes, a store item is absent before its TTL has ended.

Promise LS7: `ttl` is in cluster time, whatever the client's clock. Four workers put, get and refresh
shared items with a TTL of 4 s, and one sweeps. Their clocks and those of two nodes jump, and their
machines pause. This process has correct clocks, and times each call.

Expected: no read misses an item within 4 s of the start of a completed put or refresh.
With --control, no clock changes.
"""

import itertools
import os
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

from _machine_pause import install_clock_offsets, shift_clocks

from harness import Cluster, SetupError, run_main

TTL_S, DURATION_S, WORKER_COUNT, KEY_COUNT = 4, 60, 4, 12
WORKER_PROGRAM = f"""
import sys, tiermem
from tiermem.langgraph import TiermemStore

store = TiermemStore(tiermem.Client(sys.argv[1]))
for line in sys.stdin:
    call, key = line.split()
    try:
        if call == "put":
            store.put(("user",), key, {{"key": key}}, ttl={TTL_S / 60})
            result = "live"
        elif call == "sweep":
            result = store.sweep_ttl()
        elif call == "search":
            result = "live" if store.search(("user",), filter={{"key": key}}, refresh_ttl=False) else "absent"
        else:
            result = "live" if store.get(("user",), key, refresh_ttl=call == "refresh") else "absent"
    except tiermem.TiermemError:
        result = "error"
    print(result, flush=True)
"""


def start_worker(cluster, index):
    offset_path = cluster.directory / f"worker-{index}.offsets"
    offset_path.write_bytes(bytes(16))
    environment = cluster.nodes[0].environment | {"SUSPEND_OFFSET_FILE": str(offset_path)}
    process = subprocess.Popen(
        [sys.executable, "-c", WORKER_PROGRAM, cluster.endpoints],
        env=os.environ | environment,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    return SimpleNamespace(process=process, environment=environment)


def send_calls(worker, end_time, calls):
    while (start_time := time.monotonic()) < end_time:
        call = random.choices(["put", "refresh", "get", "search", "sweep"], [1, 1, 12, 6, 1])[0]
        # The keys change, so that some items expire.
        key = int(start_time / 3) + random.randrange(KEY_COUNT)
        print(call, key, file=worker.process.stdin, flush=True)
        result = worker.process.stdout.readline().strip()
        calls.append((key, call, result, start_time, time.monotonic()))
        time.sleep(0.02)


def change_clocks(machine):
    pause_s, jump_s = random.choice([0.05, 0.9, 3]), random.choice([0.9, 3, 60, 86_400])
    machine.process.send_signal(signal.SIGSTOP)
    time.sleep(pause_s)
    shifts = [(0, jump_s), (0, -jump_s), (jump_s, jump_s), (-pause_s, -pause_s), (-pause_s, 0)]
    shift_clocks(machine, *random.choice(shifts))
    machine.process.send_signal(signal.SIGCONT)


def reproduce_bug(is_control):
    with Cluster() as cluster:
        install_clock_offsets(cluster)
        cluster.start(shard_count=1)
        workers, calls = [start_worker(cluster, index) for index in range(WORKER_COUNT)], []
        end_time = time.monotonic() + DURATION_S
        with ThreadPoolExecutor(WORKER_COUNT) as executor:
            for worker in workers:
                executor.submit(send_calls, worker, end_time, calls)
            while time.monotonic() < end_time:
                time.sleep(0.5)
                if not is_control:
                    change_clocks(random.choice(workers + cluster.nodes[:2]))
            for worker in workers:
                worker.process.kill()
        # A refused refresh only logs a warning.
        warning_count = sum(
            worker.process.stderr.read().count("is unchanged") for worker in workers
        )
    writes = [call for call in calls if call[1] in ("put", "refresh") and call[2] == "live"]
    misses = [call for call in calls if call[2] == "absent"]
    if len(writes) < 20 or not misses:
        raise SetupError(
            f"only {len(writes)} writes and {len(misses)} misses in {len(calls)} calls"
        )
    pairs = [(w, m) for w, m in itertools.product(writes, misses) if w[0] == m[0] and w[4] < m[3]]
    early_pairs = [(write, miss) for write, miss in pairs if miss[4] < write[3] + TTL_S]
    delays = [round(miss[3] - write[4], 2) for write, miss in pairs]
    print(f"{len(calls)} calls, {len(writes)} writes, {warning_count} refused refreshes")
    print(f"least seconds from the end of a write to a miss: {min(delays, default=None)}")
    print(f"expected: []\nactual:   {early_pairs[:5]}")
    return bool(early_pairs)


run_main(reproduce_bug)
