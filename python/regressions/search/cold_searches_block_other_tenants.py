"""guarantees.md: while the archive is down, "commits and reads of local data continue".
interference.md: a neighbor "causes no errors for the victim".

Trigger: the archive service is paused. 16 callers of one tenant keep searching an archived group
of 50 photos of 1 MB. SEARCH-5 describes only an effect on that same tenant.

Expected: another tenant can put a note into a local group and search it. With --control, the 16
callers read the archived group instead.
"""

import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor

from _tenants import create_tenant_client, repeat_call

import tiermem
from harness import launch_cluster, run_main


def main(is_control: bool) -> bool:
    with launch_cluster(has_credentials=True) as cluster, ThreadPoolExecutor(16) as pool:
        cold_group = create_tenant_client(cluster, "neighbor").group("bela", "photos")
        victim = create_tenant_client(cluster, "victim")
        groups = itertools.cycle([victim.group(f"user-{index}", "notes") for index in range(20)])
        for index in range(50):
            cold_group.commit(puts={f"p{index}": tiermem.Put(os.urandom(1_000_000), text="beach")})
        cold_group.move("archive")
        cluster.archives[0].pause()

        def request_cold_data() -> object:
            return cold_group.get("p0") if is_control else cold_group.search(text="beach")

        def put_and_search() -> None:
            group = next(groups)
            group.commit(puts={"note": tiermem.Put(b"", text="hello")})
            assert len(group.search(text="hello").hits) == 1

        deadline = time.monotonic() + 25
        for _ in range(16):
            pool.submit(repeat_call, request_cold_data, deadline)
        outcomes, max_latency_s = repeat_call(put_and_search, deadline)
        print("expected: no call of the victim fails or takes over 3 s")
        print(f"actual:   {dict(outcomes)}, at most {max_latency_s} s")
        return set(outcomes) != {"ok"} or max_latency_s > 3


run_main(main)
