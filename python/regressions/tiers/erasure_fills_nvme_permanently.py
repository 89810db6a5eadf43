"""An erasure pass fills an NVMe tier that was 70% full, and all commits then fail for good.

Promises: P9 (a commit succeeds once space is freed; here a deletion makes commits fail), E1 and E2
(deleted data leaves all files within the deadline, and `erase` completes).

Trigger: NVMe is about 70% full of small objects of 400 groups that were written in random order. 4%
of the objects are deleted, and `tiermem erase` runs. `archive.durable` is false, which is the
default with the bundled archive beyond loopback.
--automatic No command runs. `erasure.deadline` is 90 s, so the periodic pass starts within 30 s.
--durable The archive is durable, and the objects are 30 days old, so that they are warm.
--control The objects are deleted, but no pass runs.

Expected: the deleted bytes leave all files, and commits succeed, because the live data has only
shrunk.
"""

import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import find_files, launch_cluster, run_main

DAY_S = 86_400
IS_DURABLE = "--durable" in sys.argv
GROUP_COUNT = 400
OBJECT_COUNT, VALUE_BYTES, IDLE_TIME_S = (
    (15, 38_000, 30 * DAY_S) if IS_DURABLE else (12, 16_000, None)
)
DELETED_MARKER = b"deleted-value-" + os.urandom(8).hex().encode()
PROBE_COUNT = 20


def describe_usage(cluster):
    status = cluster.get_status()
    nvme_mib = [node["nvme_bytes"] >> 20 for node in status["nodes"]]
    sizes = ", ".join(
        f"{state}_mib={status[f'{state}_bytes'] >> 20}" for state in ("fresh", "warm", "cold")
    )
    return f"nvme_mib={nvme_mib} of 64, {sizes}, healthy={status['healthy']}"


def try_commit(group):
    try:
        group.commit({"probe": bytes(100)})
        return True
    except (tiermem.TierFullError, tiermem.OutcomeUnknownError):
        return False


def check_erasure(is_control):
    config = '[nvme]\ncapacity = "64 MiB"\n' + (
        "" if IS_DURABLE else "[archive]\ndurable = false\n"
    )
    if "--automatic" in sys.argv and not is_control:
        config += '[erasure]\ndeadline = "90s"\n'
    with launch_cluster(config) as cluster:
        client = cluster.client.with_timeout(60)
        groups = [client.group(f"user-{index}", "chat") for index in range(GROUP_COUNT)]
        addresses = [
            (index, f"file-{number}")
            for index in range(GROUP_COUNT)
            for number in range(OBJECT_COUNT)
        ]
        random.Random(1).shuffle(addresses)
        deleted = {(index, "file-0") for index in range(0, GROUP_COUNT, 2)}

        def put_object(address):
            value = (DELETED_MARKER if address in deleted else b"") + os.urandom(VALUE_BYTES)
            groups[address[0]].commit(
                {address[1]: tiermem.Put(value, "blob")}, idle_time=IDLE_TIME_S
            )

        with ThreadPoolExecutor(16) as executor:
            list(executor.map(put_object, addresses))
            list(
                executor.map(
                    lambda address: groups[address[0]].commit(deletes=[address[1]]), deleted
                )
            )
        print("after the deletions:", describe_usage(cluster))

        if is_control:
            time.sleep(30)
        elif "--automatic" in sys.argv:
            time.sleep(95)
        else:
            result = cluster.run_command("erase", "--max-wait", "90s")
            print("tiermem erase:", (result.stdout or result.stderr).splitlines()[-1][:300])

        probes = [cluster.client.group(f"user-{index}", "probe") for index in range(PROBE_COUNT)]
        with ThreadPoolExecutor(PROBE_COUNT) as executor:
            accepted_count = sum(executor.map(try_commit, probes))
        file_count = 0 if is_control else len(find_files(cluster.directory, DELETED_MARKER))
        print(
            f"expected: {PROBE_COUNT} commits of 100 bytes succeed, and 0 files have deleted data"
        )
        print(
            f"actual:   {accepted_count} succeed, and {file_count} files have it; {describe_usage(cluster)}"
        )
        return accepted_count < PROBE_COUNT or file_count > 0


run_main(check_erasure)
