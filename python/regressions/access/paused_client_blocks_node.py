"""One paused process with the Python client makes a node refuse the calls of every tenant.

Promise: A9 (tenants get equal shares, and a call is refused only under overload) and B6; a paused
or vanished client must leave the cluster working.
Trigger: a worker process reads 1 MB ranges of a blob with 256 concurrent tasks of `AsyncClient`,
and is paused with SIGSTOP, as a frozen container or a cut network would leave it. `--control` kills
the worker instead, which closes its connections. `--same-tenant` gives both clients the same
tenant.
Expected: `get` of another tenant succeeds within its default timeout of 10 s. The script tries up
to 8 workers, one at a time.
"""

import os
import signal
import subprocess
import sys
import time

from _tenants import create_tenant

import tiermem
from harness import run_main
from harness.grpc_api import find_leader
from harness.memory_limit import launch_limited_cluster

WORKER_SOURCE = """
import asyncio, sys, tiermem

async def read_repeatedly(group):
    for _ in range(100):
        await group.read(objects=[tiermem.ObjectRead("file", offset=500_000, length=1_000_000)])

async def main():
    async with tiermem.AsyncClient(sys.argv[1]) as client:
        await client.group("n", "g").get("file")
        print("started", flush=True)
        await asyncio.gather(*[read_repeatedly(client.group("n", "g")) for _ in range(256)], return_exceptions=True)

asyncio.run(main())
"""


def show_bug(is_control):
    with launch_limited_cluster(has_credentials=True) as cluster:
        os.environ["TIERMEM_CREDENTIALS"] = str(cluster.credentials)
        endpoints, leader = cluster.endpoints, find_leader(cluster, "n", "g")
        tiermem.Client(endpoints).group("n", "g").commit(
            puts={"file": tiermem.Put(os.urandom(3_000_000), kind="blob")}
        )
        token = create_tenant(cluster, "default" if "--same-tenant" in sys.argv else "other")
        namespace = next(
            f"n{i}" for i in range(200) if find_leader(cluster, f"n{i}", "g", token) == leader
        )
        group = tiermem.Client(endpoints, token=token).group(namespace, "g")
        group.commit(puts={"state": b"1"})
        errors = []
        for _ in range(8):
            worker = subprocess.Popen(
                [sys.executable, "-c", WORKER_SOURCE, endpoints], stdout=subprocess.PIPE
            )
            assert worker.stdout.readline()
            time.sleep(0.5)
            worker.send_signal(signal.SIGKILL if is_control else signal.SIGSTOP)
            start_time = time.monotonic()
            time.sleep(2)
            metrics = cluster.nodes[leader].fetch_http("/metrics", 15)[1].splitlines()
            print(
                *[
                    line
                    for line in metrics
                    if line.startswith('tiermem_admission_used{resource="calls"}')
                ]
            )
            while time.monotonic() - start_time < 90:
                try:
                    group.get("state")
                    break
                except tiermem.TiermemError as error:
                    errors.append(error)
            duration_s = time.monotonic() - start_time
            worker.kill()
            worker.wait()
            if errors:
                break
        print("expected: no call of the other client fails")
        print(f"actual: {len(errors)} calls failed within {duration_s:.0f} s", errors[:1])
        return errors


run_main(show_bug)
