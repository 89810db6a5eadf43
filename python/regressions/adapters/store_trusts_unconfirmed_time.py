"""Promises K1, F4 and B1: a wrong clock shifts no TTL, the store never returns an expired item, and
an acknowledged put is not lost.

Trigger: one of five nodes restarts with its clock a day behind (`--ahead`: a day ahead), and
reaches no peer for a while. New clients, with all five endpoints, use the store meanwhile. The
script needs `iptables`, `setpriv`, libfaketime and its own network namespace.

Expected: reads return only the live item, and each put with a TTL of an hour survives a sweep.
`--control` restarts the node with the correct clock.
"""

import glob
import os
import signal
import socket
import subprocess
import sys
import time

from _scenario import compare_results, run_scenario

import tiermem
from harness import Cluster, Node, wait_until
from harness.script import IS_CONTROL
from tiermem.langgraph import TiermemStore

CLOCK_OFFSET = "+0d" if IS_CONTROL else "+1d" if "--ahead" in sys.argv else "-1d"
NODE_GROUP_ID = 4242
CLIENT_COUNT = 20


def is_listening(port: int) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


def restart_without_peers(node: Node) -> subprocess.Popen:
    port = int(node.endpoint.rpartition(":")[2])
    os.kill(node.process.pid, signal.SIGKILL)
    wait_until(lambda: not is_listening(port), 20, "the node has exited", interval_s=0.02)
    time.sleep(2)
    for rule in (
        f"OUTPUT -m owner --gid-owner {NODE_GROUP_ID} -p tcp --syn",
        f"INPUT -p tcp --dport {port + 1}",
    ):
        subprocess.run(["iptables", "-A", *rule.split(), "-j", "REJECT"], check=True)
    library = glob.glob("/usr/lib*/*/faketime/libfaketimeMT.so.1")[0]
    variables = [f"LD_PRELOAD={library}", f"FAKETIME={CLOCK_OFFSET}", "DONT_FAKE_MONOTONIC=1"]
    wrapper = ["setpriv", "--regid", str(NODE_GROUP_ID), "--clear-groups", "env", *variables]
    process = subprocess.Popen(
        wrapper + node.command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    wait_until(lambda: is_listening(port), 60, "the node listens", interval_s=0.02)
    time.sleep(5)
    return process


def check_store(cluster: Cluster) -> bool:
    def create_store() -> TiermemStore:
        return TiermemStore(tiermem.Client(cluster.endpoints), ttl={"refresh_on_read": False})

    store = create_store()
    store.put(("old",), "live", {}, ttl=60)
    store.put(("old",), "expired", {}, ttl=1 / 60)
    process = restart_without_peers(cluster.nodes[0])
    try:
        results = []
        for number in range(CLIENT_COUNT):
            store = create_store()
            results.append(tuple(item.key for item in store.search(("old",))))
            store.put(("new",), str(number), {}, ttl=60)
    finally:
        process.kill()
        process.wait()
    store = create_store()
    print(
        f"{CLIENT_COUNT - results.count(('live',))} wrong searches; the sweep deleted {store.sweep_ttl()} items"
    )
    are_reads_valid = compare_results("results of the searches", {("live",)}, set(results))
    item_count = len(store.search(("new",), limit=CLIENT_COUNT))
    return (
        compare_results("acknowledged puts that remain", CLIENT_COUNT, item_count)
        and are_reads_valid
    )


run_scenario(check_store)
