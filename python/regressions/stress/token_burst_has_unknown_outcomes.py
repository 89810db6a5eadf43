"""In a burst of session tokens, request IDs expire within seconds, and calls have an unknown outcome without a fault.

Promise: C5: a cluster holds 20,000 tokens. A8: a request ID is valid for 15 minutes.
L1: an overloaded node refuses calls, without an effect.
Trigger: 256 concurrent Python calls of `create_token`, up to 9,000 tokens or 150 s. `--control` makes 8 calls at a time.
Expected: no call has an unknown outcome.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from _secure_cluster import create_tenant, start_secure_cluster

import tiermem
from harness import run_main

BATCH_COUNT, BATCH_LENGTH, MAX_DURATION_S = 9, 1000, 150


def show_bug(is_control):
    with start_secure_cluster() as cluster, ThreadPoolExecutor(8 if is_control else 256) as pool:
        create_tenant(cluster, "acme")
        cluster.wait_until_settled()
        client, deadline = tiermem.Client(cluster.endpoints), time.monotonic() + MAX_DURATION_S

        def create_token(index):
            try:
                if time.monotonic() < deadline:
                    client.create_token("acme", namespace=f"user-{index}", expires_in=3600)
                    return "OK"
            except tiermem.TiermemError as error:
                return type(error).__name__
            return "not sent"

        print("expected: no OutcomeUnknownError")
        for start in range(0, BATCH_COUNT * BATCH_LENGTH, BATCH_LENGTH):
            start_time = time.monotonic()
            results = collections.Counter(
                pool.map(create_token, range(start, start + BATCH_LENGTH))
            )
            print(
                f"actual, from token {start} on, in {time.monotonic() - start_time:.0f} s:",
                dict(results),
            )
            if results["OutcomeUnknownError"]:
                return True
        return False


run_main(show_bug)
