"""`load` reorders the fork of a compacted Claude session, so the SDK reports wrong data about it.

Promises CA1 and CA3: the appends of one store keep their order. There is one writer and no fault.
In the transcript that `fork_session=True` writes, the `logicalParentUuid` of the compaction
boundary is one of its descendants. `load` returns the entries of that cycle, and all later turns,
after all other entries. `get_session_info_from_store` then lacks the title and the tag, or returns
None. An `InMemorySessionStore` with the same appends is the reference. With --control, there is no
compaction.
"""

import asyncio
import copy

import claude_agent_sdk as sdk
from _claude_cli import run_query, start_mock_model

import tiermem
from harness import SetupError, run_main, start_cluster
from tiermem.claude_agent_sdk import TiermemSessionStore


class RecordingStore(TiermemSessionStore):
    """Copies each acknowledged append to `reference`."""

    reference = sdk.InMemorySessionStore()

    async def append(self, key, entries):
        await super().append(key, entries)
        await self.reference.append(key, copy.deepcopy(entries))


async def read_info(store, session_id):
    info = await sdk.get_session_info_from_store(store, session_id)
    return info and {"title": info.custom_title, "tag": info.tag}


async def run_session(endpoints, is_control):
    store = RecordingStore(tiermem.AsyncClient(endpoints))
    session_id = await run_query(store, "question-1")
    for prompt in ["question-2"] + ([] if is_control else ["/compact"]):
        await run_query(store, prompt, resume=session_id)
    fork_id = await run_query(store, "question-3", resume=session_id, fork_session=True)
    await run_query(store, "a document:" + " lorem ipsum" * 7000, resume=fork_id)
    await sdk.rename_session_via_store(store, fork_id, "Lisbon")
    await sdk.tag_session_via_store(store, fork_id, "travel")
    expected, actual = [await read_info(source, fork_id) for source in (store.reference, store)]
    if expected != {"title": "Lisbon", "tag": "travel"}:
        raise SetupError(f"InMemorySessionStore has the information {expected}")
    key = {"project_key": sdk.project_key_for_directory(), "session_id": fork_id}
    has_append_order = await store.load(key) == await store.reference.load(key)
    print(f"expected: {expected}\nactual:   {actual}\nhas_append_order={has_append_order}")
    return actual != expected


def reproduce_bug(is_control):
    with start_cluster(shard_count=1) as cluster:
        start_mock_model(cluster.directory)
        return asyncio.run(run_session(cluster.endpoints, is_control))


run_main(reproduce_bug)
