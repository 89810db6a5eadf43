"""`list_namespaces` fails while a namespace with over 10,000 items and an expired one is written.

Promises LS7 and CL10: reads omit expired items, and a listing changes nothing that could conflict.
Another worker puts one item 20 times a second. With --control, nobody writes.
"""

import multiprocessing
import threading
import time

from langgraph.store.base import PutOp

import tiermem
from harness import SetupError, run_main, start_cluster
from tiermem.langgraph import TiermemStore

NAMESPACE, MAX_SECONDS = ("cache",), 60


def put_repeatedly(endpoints, is_control, has_written):
    store = TiermemStore(tiermem.Client(endpoints))
    while not (is_control and has_written.is_set()):
        store.put(NAMESPACE, "status", {"time": time.time()})
        has_written.set()
        time.sleep(0.05)


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        store, results = TiermemStore(cluster.client), []
        store.put(NAMESPACE, "00000", {}, ttl=1 / 60)
        store.batch([PutOp(NAMESPACE, f"{n:05}", {"number": n}, ttl=60) for n in range(1, 25_000)])
        time.sleep(3)
        context = multiprocessing.get_context("spawn")
        has_written = context.Event()
        arguments = [cluster.endpoints, is_control, has_written]
        writer = context.Process(target=put_repeatedly, args=arguments, daemon=True)
        writer.start()
        if not has_written.wait(60):
            raise SetupError("the writer has not started after 60 s")

        def list_namespaces():
            try:
                results.append(store.list_namespaces())
            except tiermem.TiermemError as error:
                results.append(repr(error))

        start_time, listing = (
            time.monotonic(),
            threading.Thread(target=list_namespaces, daemon=True),
        )
        listing.start()
        listing.join(MAX_SECONDS)
        actual, seconds = results[0] if results else "no result", time.monotonic() - start_time
        writer.kill()
        print(f"expected: {[NAMESPACE]}\nactual:   {actual} after {seconds:.1f} s")
        return actual != [NAMESPACE]


if __name__ == "__main__":
    run_main(reproduce_bug)
