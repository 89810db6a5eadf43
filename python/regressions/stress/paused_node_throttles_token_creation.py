"""While one of five nodes is paused, most calls of a modest load of `create_token` time out.

Promise: G4: if a node is paused or cut off, clients see a pause of a second or two but no error.
Trigger: one node that does not lead the control group is paused, and sessions start at 25 calls of `create_token`
a second, for 20 s. `--control` pauses no node.
Expected: every call succeeds.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from _secure_cluster import create_tenant, start_secure_cluster

import tiermem
from harness import run_main

CALL_COUNT, CALLS_PER_SECOND = 500, 25


def show_bug(is_control):
    with start_secure_cluster() as cluster, ThreadPoolExecutor(CALL_COUNT) as pool:
        create_tenant(cluster, "acme")
        cluster.wait_until_settled()
        client, errors = tiermem.Client(cluster.endpoints), []

        def create_token(index):
            start_time, result = time.monotonic(), "OK"
            try:
                client.create_token("acme", namespace=f"user-{index}", expires_in=3600)
            except tiermem.TiermemError as error:
                errors.append(error)
                result = type(error).__name__
            return result, time.monotonic() - start_time

        if not is_control:
            cluster.nodes[-1].pause()
        time.sleep(3)
        futures = []
        for index in range(CALL_COUNT):
            futures.append(pool.submit(create_token, index))
            time.sleep(1 / CALLS_PER_SECOND)
        results, durations = zip(*(future.result() for future in futures), strict=True)
        print(f"expected: {CALL_COUNT} tokens")
        print(f"actual: {dict(collections.Counter(results))}, in up to {max(durations):.1f} s")
        for error in {type(error): error for error in errors}.values():
            print(repr(error))
        return errors


run_main(show_bug)
