"""One document with `write_time_us` in nanoseconds fails each Python search that hits it.

Promise: S1 and S2: a search returns the acknowledged documents.
Trigger: a plain gRPC client sets `write_time_us` to the present in nanoseconds. `--control` uses microseconds.
Expected: the commit is refused, or the searches of other clients succeed.
"""

import time

import tiermem
from harness import run_main, start_cluster
from harness.grpc_api import api, open_memory_stub, run_call


def show_bug(is_control):
    with start_cluster(shard_count=1) as cluster:
        group = cluster.client.group("n", "g")
        group.commit({"valid": tiermem.Put(b"1", text="green tea")})
        fields = {
            "text": "black tea",
            "write_time_us": time.time_ns() // (1000 if is_control else 1),
        }
        request = api.CommitRequest(
            namespace="n", group="other", puts=[{"name": "o", "search": fields}]
        )
        print("commit:", run_call(open_memory_stub(cluster, 0).Commit, request))
        print("expected: the search succeeds")
        try:
            print("actual:", [hit.name for hit in cluster.client.search("n", text="tea").hits])
        except ValueError as error:
            print("actual:", repr(error))
            return True
        return False


run_main(show_bug)
