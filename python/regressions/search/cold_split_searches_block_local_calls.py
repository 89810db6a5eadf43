"""Searches across shards keep `call_memory` while a later shard waits for the archive.

Promise: R2 ("commits and local reads continue"). Trigger: a namespace spans two shards. The first
has 10 local photos of 1 MB, and the second an archived note. The archive service is paused, and 64
callers run a vector search of that namespace.

Expected: reads, commits and searches of a local group in another namespace succeed within 3 s.
With --control, the namespace is in one shard.
"""

import os
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import run_main, start_cluster

CALLER_COUNT = 64


def repeat_call(call: Callable[[], object], deadline: float) -> Counter[str]:
    outcomes = Counter[str]()
    while time.monotonic() < deadline:
        try:
            call()
            outcomes["ok"] += 1
        except tiermem.TiermemError as error:
            outcomes["call_memory" if "call_memory" in str(error) else type(error).__name__] += 1
        time.sleep(0.05)
    return outcomes


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster, ThreadPoolExecutor(CALLER_COUNT + 8) as pool:
        client = cluster.create_client()
        photos = {
            f"photo-{index}": tiermem.Put(os.urandom(1_000_000), embedding=[1, index])
            for index in range(10)
        }
        client.group("bela", "a").commit(puts=photos)
        client.group("bela", "c").commit(puts={"note": tiermem.Put(b"note", embedding=[1, 1])})
        group = cluster.create_client(timeout_s=3).group("ann", "chat")
        group.commit(puts={"note": tiermem.Put(b"note", text="hi"), "file": os.urandom(2_000_000)})
        if not is_control:
            cluster.run_checked_command("shard", "split", "--at", "bela/b")
        cluster.wait_until_settled(stable_s=2)
        client.group("bela", "c").move("archive")
        cluster.archives[0].pause()
        deadline = time.monotonic() + 15
        for _ in range(CALLER_COUNT):
            pool.submit(repeat_call, lambda: client.search("bela", vector=[1, 1]), deadline)
            time.sleep(0.02)
        local_group = cluster.create_client(timeout_s=3).group("bela", "a")
        calls = {
            "read of 4 bytes": lambda: group.get("note"),
            "read of 2 MB": lambda: group.get("file"),
            "commit of 4 bytes": lambda: group.commit(puts={"draft": b"text"}),
            "commit of 2 MB": lambda: group.commit(puts={"copy": os.urandom(2_000_000)}),
            "search": lambda: group.search(text="hi"),
            "read of a local photo": lambda: local_group.get("photo-0"),
        }
        results = list(pool.map(lambda call: repeat_call(call, deadline), calls.values()))
        print("expected: no call for local data fails")
        for name, outcomes in zip(calls, results, strict=True):
            print(f"actual:   {name}: {dict(outcomes)}")
        return any(set(outcomes) != {"ok"} for outcomes in results)


run_main(reproduce_bug)
