"""A store batch with an item over a limit raises `LimitExceededError` after it has deleted another.

Promises CL4 and CL10: a write has had no effect after any error but `OutcomeUnknownError`. The batch
moves a document to another namespace, where 170 embeddings of 1,536 dimensions exceed the limit.
With --control, the document has 100 chunks.
"""

from _release import create_index_config
from langgraph.store.base import PutOp

import tiermem
from harness import run_main, start_cluster
from tiermem.langgraph import TiermemStore

NAMESPACES = [("ada", "inbox"), ("ada", "library")]


def reproduce_bug(is_control):
    document = {"chunks": [f"page {index}" for index in range(100 if is_control else 170)]}
    with start_cluster() as cluster:
        store = TiermemStore(cluster.client, index=create_index_config(1536, ["chunks[*]"]))
        store.put(NAMESPACES[0], "manual", document, index=False)
        expected = [NAMESPACES[1]]
        try:
            store.batch(
                [PutOp(NAMESPACES[0], "manual", None), PutOp(NAMESPACES[1], "manual", document)]
            )
        except (tiermem.LimitExceededError, tiermem.InvalidArgumentError) as error:
            print(f"the batch was refused: {error!r}")
            expected = [NAMESPACES[0]]
        actual = [namespace for namespace in NAMESPACES if store.get(namespace, "manual")]
        print(f"namespaces with the document\n  expected: {expected}\n  actual:   {actual}")
        return actual != expected


run_main(reproduce_bug)
