"""overload.md, scaling.md: the memory of calls is bounded, and excess calls wait or are refused.

Trigger: a group has 300 documents with 500 token embeddings of 128 dimensions each (256 kB).
128 callers of one client repeat a vector search with `limit=100` and `metadata_only=True`.

Expected: no node exceeds 2 GiB. With --control, the callers search for a word instead.
"""

import numpy
from _memory import run_concurrent_calls

import tiermem
from harness import run_main, start_cluster


def main(is_control: bool) -> bool:
    generator = numpy.random.default_rng(1)
    with start_cluster() as cluster:
        group = cluster.create_client(timeout_s=60).group("bela", "documents")
        for index in range(300):
            embeddings = generator.normal(size=(500, 128)).astype(numpy.float32)
            group.commit(puts={f"d{index}": tiermem.Put(b"", embedding=embeddings, text="report")})
        query = {"text": "report"} if is_control else {"vector": generator.normal(size=128)}
        assert len(group.search(**query, limit=100, metadata_only=True).hits) == 100

        async def search(client: tiermem.AsyncClient) -> None:
            await client.group("bela", "documents").search(**query, limit=100, metadata_only=True)

        return run_concurrent_calls(cluster, search, 128)


run_main(main)
