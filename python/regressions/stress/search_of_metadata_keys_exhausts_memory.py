"""Searches whose hits have many metadata keys take memory that no admission resource counts.

Promise: L4: the memory for calls and responses is bounded at 384 MiB each, and a busy node needs about 1 GiB.
Trigger: 2,000 documents with 2,000 metadata keys each (4,000 bytes), and 12 concurrent searches with `limit=2000`.
`--control` puts the same bytes into one key.
Expected: no node exceeds 2.5 GiB. It may refuse searches.
"""

import collections
import threading
from concurrent.futures import ThreadPoolExecutor

from _metadata import create_documents, open_raw_method

from harness import run_main, start_cluster
from harness.grpc_api import api, find_leader, open_memory_stub, run_call
from harness.memory_limit import enforce_memory_limit, list_memory_mib

OBJECT_COUNT, SEARCH_COUNT, LIMIT_MIB = 2000, 12, 2560


def show_bug(is_control):
    with start_cluster(shard_count=1) as cluster:
        threading.Thread(
            target=enforce_memory_limit, args=(cluster, LIMIT_MIB, threading.Event()), daemon=True
        ).start()
        cluster.wait_until_settled()
        create_documents(
            open_memory_stub(cluster, find_leader(cluster, "n", "g")),
            OBJECT_COUNT,
            1 if is_control else 2000,
        )
        leader = find_leader(cluster, "n", "g")
        print("MiB before:", list_memory_mib(cluster))
        search = open_raw_method(cluster, leader, "Search")
        # The second limit is just below that at which a node refuses the response for its size.
        for limit in (OBJECT_COUNT, 1000):
            request = api.SearchRequest(namespace="n", group="g", text="tea", limit=limit)
            with ThreadPoolExecutor(SEARCH_COUNT) as pool:
                calls = [pool.submit(run_call, search, request, 60) for _ in range(SEARCH_COUNT)]
            results = collections.Counter(call.result()[:90] for call in calls)
            print(f"searches with limit={limit}:", dict(results))
        if not cluster.memory_limit_kills:
            print("bytes of one response:", len(search(request, timeout=60)))
        print(f"expected: no node above {LIMIT_MIB} MiB")
        print(
            "actual: killed",
            cluster.memory_limit_kills,
            "peak MiB of the others:",
            list_memory_mib(cluster, "VmHWM"),
        )
        return cluster.memory_limit_kills


run_main(show_bug)
