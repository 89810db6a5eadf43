"""Each store call with a TTL waits for the first endpoint, even after its eviction as a slow node.

Promise: O10; docs/operations/slow-nodes.md ("requests no longer wait for it").

Trigger: all clocks are correct. node-1, the first endpoint of the client, gets CPU time for only 10 ms of
every 210 ms. `status` shows `node_slow`, and the node has passed on its leaderships.

Expected: the median put and get of an item with a TTL take under 50 ms, as a put without a TTL does.

With --control, the slow node is the last endpoint of the client.
"""

import signal
import statistics
import threading
import time

import tiermem
from harness import Cluster, poll_until, run_main
from tiermem.langgraph import TiermemStore

MAX_LATENCY_MS, CALL_COUNT = 50, 25


def throttle_process(process, stop_event):
    while not stop_event.wait(0.01):
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        process.send_signal(signal.SIGCONT)


def measure_median_ms(call):
    durations_s = []
    for _ in range(CALL_COUNT):
        time.sleep(0.03)
        start_time = time.monotonic()
        call()
        durations_s.append(time.monotonic() - start_time)
    return round(1000 * statistics.median(durations_s), 1)


def main(is_control):
    with Cluster() as cluster:
        cluster.start()
        nodes = cluster.nodes[::-1] if is_control else cluster.nodes
        store = TiermemStore(tiermem.Client(",".join(node.endpoint for node in nodes)))
        namespace, value, stop_event = ("bela",), {"text": "window"}, threading.Event()
        store.put(namespace, "seat", value, ttl=60)
        arguments = (cluster.nodes[0].process, stop_event)
        thread = threading.Thread(target=throttle_process, args=arguments)
        thread.start()
        try:
            assert poll_until(lambda: "node_slow" in str(cluster.try_get_status()), 30), (
                "no node_slow"
            )
            time.sleep(6)
            plain_put_ms = measure_median_ms(lambda: store.put(namespace, "name", value))
            ttl_put_ms = measure_median_ms(lambda: store.put(namespace, "seat", value, ttl=60))
            ttl_get_ms = measure_median_ms(lambda: store.get(namespace, "seat"))
        finally:
            stop_event.set()
            thread.join()
        assert plain_put_ms < MAX_LATENCY_MS, f"the eviction is incomplete: {plain_put_ms=}"
        print(f"expected: all medians are under {MAX_LATENCY_MS} ms")
        print(f"actual:   {plain_put_ms=}, {ttl_put_ms=}, {ttl_get_ms=}")
        return max(ttl_put_ms, ttl_get_ms) >= MAX_LATENCY_MS


run_main(main)
