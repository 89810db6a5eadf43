"""Idle uploads of some tenants take all `call_memory` of a node, so another tenant gets no share.

Promise: A9 (under overload, tenants get equal shares) and B6 (a file is recalled).
Trigger: three tenants each open 200 `CommitStream` calls at one node, send the header, and then
send nothing. `--control` cancels these calls. `--long` waits 11 minutes, which is above the idle
timeout of an upload.
Expected: a fourth tenant, which uses nothing, can read its 2 MiB file and commit 300 KiB with the
Python client.
"""

import os
import sys
import threading
import time

from _tenants import create_tenant

import tiermem
from harness import run_main
from harness.grpc_api import api, find_leader, open_memory_stub
from harness.memory_limit import launch_limited_cluster

MIB = 1 << 20


def generate_parts(namespace, stop_event):
    yield api.CommitPart(
        header=api.CommitRequest(namespace=namespace, group="g", puts=[api.Put(name="file")])
    )
    stop_event.wait()


def show_bug(is_control):
    with launch_limited_cluster(has_credentials=True) as cluster:
        token = create_tenant(cluster, "light")
        leader = find_leader(cluster, "n", "g", token)
        client = tiermem.Client(
            cluster.nodes[0].endpoint,
            token=token,
            ca_certificate=str(cluster.credentials / "ca.pem"),
        )
        group = client.group("n", "g")
        group.commit(puts={"file": os.urandom(2 * MIB)})
        calls, stop_event = [], threading.Event()
        for name in ["first", "second", "third"]:
            token = create_tenant(cluster, name, max_bytes=MIB)
            namespace = next(
                f"n{i}" for i in range(200) if find_leader(cluster, f"n{i}", "g", token) == leader
            )
            memory = open_memory_stub(cluster, leader, token)
            calls += [
                memory.CommitStream.future(generate_parts(namespace, stop_event))
                for _ in range(200)
            ]
            time.sleep(2)
        for call in calls if is_control else []:
            call.cancel()
        time.sleep(660 if "--long" in sys.argv else 70)
        errors = []
        for operation in [
            lambda: group.get("file"),
            lambda: group.commit(puts={"image": os.urandom(300 << 10)}),
        ]:
            try:
                operation()
            except tiermem.TiermemError as error:
                errors.append(error)
        metrics = cluster.nodes[leader].fetch_http("/metrics", 15)[1].splitlines()
        print(
            *[
                line
                for line in metrics
                if line.startswith('tiermem_admission_used{resource="call_memory"}')
            ]
        )
        print(f"expected: both calls succeed\nactual: {len(errors)} fail", *errors, sep="\n")
        stop_event.set()
        return errors


run_main(show_bug)
