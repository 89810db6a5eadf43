"""interference.md: "A neighbor that overloads the cluster causes no errors for the victim".

Trigger: 200 callers of one tenant search 1,000 documents with a filter that lists 40,000 allowed
IDs in `$in`, which takes 230 kB. The nodes have four cores.

Expected: the reads, commits and searches of another tenant succeed. With --control, the filter has
one string of the same size.
"""

import asyncio
import subprocess
import sys
import time
from collections import Counter

from _tenants import create_tenant_client, is_victim_blocked, launch_small_cluster

import tiermem
from harness import SetupError, run_main
from harness.script import IS_CONTROL

CALLER_COUNT, ID_COUNT, DURATION_S = 200, 40_000, 30


async def run_neighbor(endpoints: str, token: str, certificate_path: str) -> None:
    """Runs in its own process, so that it does not delay the threads of the victim."""
    group = tiermem.AsyncClient(endpoints, 10, token, certificate_path).group("team", "documents")
    ids = [index * 7919 % ID_COUNT for index in range(ID_COUNT)]
    condition = {"id": {"$in": [1, str(ids).replace(" ", "")] if IS_CONTROL else ids}}
    assert (await group.search(filter=condition)).hits
    outcomes, deadline = Counter[str](), time.monotonic() + DURATION_S

    async def repeat_search() -> None:
        while time.monotonic() < deadline:
            try:
                await group.search(filter=condition)
                outcomes["ok"] += 1
            except tiermem.TiermemError as error:
                outcomes[type(error).__name__] += 1

    await asyncio.gather(*(repeat_search() for _ in range(CALLER_COUNT)))
    print(f"searches of the neighbor: {dict(outcomes)}")


def reproduce_bug(is_control: bool) -> bool:
    with launch_small_cluster() as cluster:
        assert cluster.credentials
        group = create_tenant_client(cluster, "neighbor").group("team", "documents")
        puts = {f"d{index}": tiermem.Put(b"", attributes={"id": index}) for index in range(1000)}
        group.commit(puts=puts)
        token = cluster.run_checked_command("token", "create", "neighbor").strip()
        arguments = [cluster.endpoints, token, str(cluster.credentials / "ca.pem")]
        command = [sys.executable, __file__, "--neighbor", *arguments, *["--control"] * is_control]
        with subprocess.Popen(command) as neighbor:
            is_blocked = is_victim_blocked(cluster, [])
        if neighbor.returncode != 0:
            raise SetupError(f"the neighbor exited with {neighbor.returncode}")
        return is_blocked


if "--neighbor" in sys.argv:
    asyncio.run(run_neighbor(*sys.argv[2:5]))
else:
    run_main(reproduce_bug)
