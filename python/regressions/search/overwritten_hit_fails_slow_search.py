"""search.md: a search is as consistent as a read, and reads one version of each group.

Trigger: a namespace has an archived group, and a group with one document that a writer replaces
every 100 ms. The archive has a latency of 1 s. The client searches with `touch=False`.

Expected: each search returns its hits. With --control, the writer replaces another object.
"""

import os
import threading

import tiermem
from harness import run_main, start_cluster


def main(is_control: bool) -> bool:
    with start_cluster() as cluster:
        client, stop_event = cluster.client, threading.Event()
        old_group, new_group = client.group("bela", "january"), client.group("bela", "today")
        old_group.commit(puts={"fact": tiermem.Put(os.urandom(2000), embedding=[1, 2])})
        old_group.move("archive")
        new_group.commit(puts={"summary": tiermem.Put(os.urandom(2000), embedding=[1, 1])})

        def replace_summary() -> None:
            while not stop_event.wait(0.1):
                put = tiermem.Put(os.urandom(2000), embedding=None if is_control else [1, 1])
                new_group.commit(puts={"other" if is_control else "summary": put})

        threading.Thread(target=replace_summary, daemon=True).start()
        cluster.archives[0].set_faults(latency={"min": "1s", "p99": "1100ms"})
        results: list[object] = []
        for _ in range(5):
            try:
                results.append(len(client.search("bela", vector=[1, 1], touch=False).hits))
            except tiermem.UnavailableError as error:
                results.append(type(error).__name__)
        print(f"expected: {[2] * 5} hits\nactual:   {results}")
        return results != [2] * 5


run_main(main)
