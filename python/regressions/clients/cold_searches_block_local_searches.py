"""guarantees.md: while the archive is down, "commits and reads of local data continue".

Trigger: the archive service is killed, and 150 clients keep searching archived groups. Each of
those searches holds its `call_memory` while it waits for the archive.

Expected: no search of a group on NVMe fails. With --control, the 150 clients read instead.
"""

import contextlib
import itertools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import run_main, start_cluster

COLD_NAMESPACES = [f"cold-{index}" for index in range(150)]
LOCAL_NAMESPACES = [f"local-{index}" for index in range(20)]
VECTOR = [1.0] * 16


def write_group(group: tiermem.Group) -> None:
    puts = {f"item-{index}": tiermem.Put(os.urandom(3000), embedding=VECTOR) for index in range(20)}
    group.commit(puts=puts)
    if group.namespace in COLD_NAMESPACES:
        group.move("archive")


def main(is_control: bool) -> bool:
    stop = threading.Event()

    def request_cold_data(group: tiermem.Group) -> None:
        while not stop.wait(0.2):
            with contextlib.suppress(tiermem.UnavailableError):
                group.read(["item-0"]) if is_control else group.search(vector=VECTOR)

    with start_cluster() as cluster, ThreadPoolExecutor(len(COLD_NAMESPACES)) as pool:
        writer, local_client = (
            cluster.create_client(timeout_s=60),
            cluster.create_client(timeout_s=3),
        )
        names = COLD_NAMESPACES + LOCAL_NAMESPACES
        list(pool.map(write_group, [writer.group(name, "g") for name in names]))
        cluster.archives[0].stop()
        results = pool.map(
            request_cold_data, [cluster.client.group(name, "g") for name in COLD_NAMESPACES]
        )
        errors, deadline = [], time.monotonic() + 15
        try:
            for name in itertools.takewhile(
                lambda _: time.monotonic() < deadline, itertools.cycle(LOCAL_NAMESPACES)
            ):
                try:
                    assert len(local_client.group(name, "g").search(vector=VECTOR).hits) == 10
                except tiermem.UnavailableError as error:
                    errors.append(str(error))
        finally:
            stop.set()
        list(results)
        print(f"expected: no failed search\nactual:   {len(errors)}: {errors[:1]}")
        return bool(errors)


run_main(main)
