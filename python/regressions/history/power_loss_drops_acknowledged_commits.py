"""Checks P1 and P3 on real files: all nodes lose power under load, and two may also lose their disks.

Expected: each trace has exactly its acknowledged records. `--control` injects no fault.
"""

import random
import signal
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _volatile_disk import VolatileDisk

import tiermem
from harness import SetupError, run_main
from harness.network import start_cluster_on_hosts
from harness.servers import stop_servers

WRITER_COUNT = 16
# The percentage of the cached blocks that is lost, and the number of wiped disks.
POWER_CUTS = [(100, 0), (50, 2), (10, 0), (100, 2)]


def create_record(writer_index, offset):
    generator = random.Random(f"{writer_index}/{offset}")
    return generator.randbytes(generator.choice([100, 100, 3000, 20_000]))


def append_records(client, writer_index, stop_event):
    """Returns the offsets of the acknowledged records."""
    group, offsets, request_id = client.group(f"user-{writer_index}", "trip"), [], None
    while not stop_event.wait(0.02):
        appends = {"log": [create_record(writer_index, len(offsets))]}
        try:
            result = group.commit(appends=appends, request_id=request_id)
        except tiermem.OutcomeUnknownError as error:
            request_id = error.request_id
        except tiermem.UnavailableError:
            pass
        else:
            offsets.append(result.first_offsets["log"])
            request_id = None
    return offsets


def is_trace_intact(client, writer_index, offsets):
    if not offsets:
        raise SetupError(f"writer_index={writer_index} has no acknowledged record")
    try:
        snapshot = client.group(f"user-{writer_index}", "trip").read(traces={"log": None})
    except tiermem.TiermemError as error:
        print(f"writer_index={writer_index}: {error!r}")
        return False
    records = snapshot.traces["log"].records if snapshot.traces else []
    # The outcome of the last append may be unknown.
    expected = [create_record(writer_index, offset) for offset in range(len(offsets) + 1)]
    return offsets == list(range(len(offsets))) and records in (expected, expected[:-1])


def cut_power(cluster, disks, loss_percent, wiped_count):
    for disk in disks:
        disk.cut_power()
    time.sleep(0.1)  # An acknowledgement that waits for no flush reaches its client.
    for node in cluster.nodes:
        node.send_signal(signal.SIGKILL)
    for disk in disks:
        disk.restore_power(loss_percent)
    stop_servers(cluster.nodes)
    for node in random.sample(cluster.nodes, wiped_count):
        node.erase_directory()
    for node in cluster.nodes:
        node.start()


def run_case(is_control):
    directory = tempfile.mkdtemp()
    disks = [VolatileDisk(Path(directory, f"disk-{index}")) for index in range(5)]

    paths = [disk.mount_path / "node" for disk in disks]
    with (
        start_cluster_on_hosts(data_directories=paths) as cluster,
        ThreadPoolExecutor(WRITER_COUNT) as pool,
    ):
        client, stop_event = tiermem.Client(cluster.endpoints), threading.Event()
        indexes = range(WRITER_COUNT)
        results = pool.map(lambda index: append_records(client, index, stop_event), indexes)
        try:
            for loss_percent, wiped_count in POWER_CUTS:
                time.sleep(3)
                if not is_control:
                    cut_power(cluster, disks, loss_percent, wiped_count)
                if not (is_healthy := cluster.poll_until_healthy(120)):
                    break
        finally:
            stop_event.set()
        offsets = list(results)
        intact_count = sum(
            pool.map(lambda index: is_trace_intact(client, index, offsets[index]), indexes)
        )
    for disk in disks:
        subprocess.run(["umount", "--lazy", disk.mount_path, disk.device_path], check=True)
    print(f"expected: {WRITER_COUNT} intact traces with {sum(map(len, offsets))} records")
    print(f"actual:   {intact_count} intact traces; {is_healthy=}")
    return intact_count < WRITER_COUNT or not is_healthy


run_main(run_case)
