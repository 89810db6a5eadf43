"""A filtered search of a namespace with over 64 MiB of documents fails while another key is written.

Promise LS6: filters also work for values over 16,000 characters. The search selects one of 3,000
documents of 30 kB, and another worker puts one small item ten times a second.
With --control, nobody writes.
"""

import threading
import time

from langgraph.store.base import PutOp

import tiermem
from harness import run_main, start_cluster
from tiermem.langgraph import TiermemStore

NAMESPACE, DOCUMENT_COUNT, MAX_SECONDS = ("team", "documents"), 3000, 60


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        store, text = TiermemStore(cluster.client), "lorem ipsum " * 2500
        for start in range(0, DOCUMENT_COUNT, 500):
            numbers = range(start, start + 500)
            store.batch([PutOp(NAMESPACE, f"{n:04}", {"number": n, "text": text}) for n in numbers])
        is_done = threading.Event()

        def put_status():
            writer = TiermemStore(tiermem.Client(cluster.endpoints))
            while not is_control and not is_done.wait(0.1):
                writer.put(NAMESPACE, "status", {"time": time.time()})

        results = []

        def search_document():
            try:
                results.append([item.key for item in store.search(NAMESPACE, filter={"number": 7})])
            except tiermem.TiermemError as error:
                results.append(repr(error))

        writer_thread = threading.Thread(target=put_status, daemon=True)
        search_thread = threading.Thread(target=search_document, daemon=True)
        start_time = time.monotonic()
        writer_thread.start()
        search_thread.start()
        search_thread.join(MAX_SECONDS)
        actual, seconds = results[0] if results else "no result", time.monotonic() - start_time
        is_done.set()
        writer_thread.join()
        print(f"expected: ['0007']\nactual:   {actual} after {seconds:.1f} s")
        return actual != ["0007"]


run_main(reproduce_bug)
