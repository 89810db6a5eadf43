"""Promise: during a rolling upgrade, "clients see no error" (operations.md, "Restart or upgrade").

Trigger: a cluster runs the released build (TIERMEM_RELEASED_BINARY). One node is upgraded. A client of the new
build lists three other nodes in its endpoints.

Expected: the client commits in every namespace.
With --control, the upgraded node is one of the three endpoints.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import BINARY, run_main, select_binary, start_deployment

NAMESPACES = [f"user-{index}" for index in range(100)]


def check_client(is_control: bool) -> bool:
    select_binary(os.environ["TIERMEM_RELEASED_BINARY"])
    with start_deployment() as deployment:
        cluster = deployment.create_cluster()
        endpoints = cluster.endpoints.split(",")[:3]
        running_client = tiermem.Client(endpoints, timeout=4)
        for namespace in NAMESPACES:
            running_client.group(namespace, "chat").commit(puts={"state": b"before"})

        select_binary(BINARY)
        index = 0 if is_control else 4
        cluster.nodes[index].process.terminate()
        cluster.nodes[index].process.wait()
        cluster.nodes[index].start()
        cluster.wait_until_healthy()
        time.sleep(6)  # The node gets its leaderships back.

        def try_commit(group) -> Exception | None:
            try:
                group.commit(puts={"state": b"after"})
            except tiermem.TiermemError as error:
                return error

        has_bug = False
        for name, client in [
            ("running", running_client),
            ("new", tiermem.Client(endpoints, timeout=1)),
        ]:
            with ThreadPoolExecutor(20) as executor:
                groups = [client.group(namespace, "chat") for namespace in NAMESPACES]
                errors = list(filter(None, executor.map(try_commit, groups)))
            print(
                f"{name} client: expected 0 errors in {len(groups)} commits, actual {len(errors)}",
                *errors[:1],
            )
            has_bug |= bool(errors)
        print(f"healthy={cluster.get_status()['healthy']}")
        return has_bug


run_main(check_client)
