"""Promises F1 and B2: although clocks differ, the checkpoint that `update_state` stored last is the
latest.

Trigger: a worker whose clock is 2 minutes ahead serves a turn of each of 8 threads. A worker with
the correct clock and `cache_bytes=0` then calls `aupdate_state` for all of them concurrently.

Expected: each thread has its acknowledged update. `--control` uses the default `cache_bytes`.
"""

import asyncio

from _graphs import (
    PlainState,
    build_chat_graph,
    create_config,
    create_input,
    create_saver,
    list_texts,
)
from _scenario import compare_results, run_scenario
from _skewed_worker import run_turns

from harness import Cluster
from harness.script import IS_CONTROL

CONFIGS = [create_config(f"thread-{number}") for number in range(8)]


async def check_updates(cluster: Cluster) -> bool:
    run_turns(cluster.endpoints, 120, "chat", [("one", config) for config in CONFIGS])
    options = {} if IS_CONTROL else {"cache_bytes": 0}
    graph = build_chat_graph(PlainState, create_saver(cluster.endpoints, **options))
    await asyncio.gather(*(graph.aupdate_state(config, create_input("note")) for config in CONFIGS))
    update_count = sum("note" in list_texts(graph.get_state(config).values) for config in CONFIGS)
    return compare_results("threads with their update", len(CONFIGS), update_count)


run_scenario(lambda cluster: asyncio.run(check_updates(cluster)))
