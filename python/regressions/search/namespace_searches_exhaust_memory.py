"""overload.md, scaling.md: the memory of calls is bounded, and excess calls wait or are refused.

Trigger: a namespace has 150 groups, each with one photo of 1 MB and a caption. 128 callers of one
client repeat a text search of the namespace with `limit=100` and `metadata_only=True`.

Expected: no node exceeds 2 GiB. With --control, the photos have 10 kB.
"""

import os

from _memory import run_concurrent_calls

import tiermem
from harness import run_main, start_cluster


def main(is_control: bool) -> bool:
    with start_cluster() as cluster:
        writer = cluster.create_client(timeout_s=60)
        for index in range(150):
            group = writer.group("bela", f"photo-{index}")
            data = os.urandom(10_000 if is_control else 1_000_000)
            group.commit(puts={"photo": tiermem.Put(data, kind="blob", text="beach")})

        async def search(client: tiermem.AsyncClient) -> None:
            await client.search("bela", text="beach", limit=100, metadata_only=True)

        return run_concurrent_calls(cluster, search, 128)


run_main(main)
