"""A truncated pack is never repaired, and the scrub never gets past it to other damaged packs.

Promises: R2 (a damaged pack is repaired if a local copy exists), M1 (healthy means that no repair
is pending), and guarantees.md, "Scrub" (every pack is read once in each `scrub.pack_interval`).

Trigger: two warm groups of one shard are in two packs. While the bundled archive runs, the file of
the first pack is truncated, and one byte of the second is flipped. The scrub has 45 s for passes of
3 s. Once `status` is healthy, the one node with the warm copies loses its disk. With `--control` a
byte is flipped in both packs.

Expected: the scrub has replaced both packs from the warm copies, so both groups are readable.
"""

import json
import os
import shutil
import time

import tiermem
from harness import find_files, launch_cluster, run_main, wait_until

DAY_S = 86_400
VALUE_BYTES = 300_000
CONFIG = """
[scrub]
pack_interval = "3s"
metadata_interval = "3s"
archive_requests_per_day = 100000000
archive_bytes_per_day = "100 TB"
"""


def is_readable(group, value):
    try:
        return group.get("file", touch=False) == value
    except tiermem.UnavailableError:
        return False


def check_scrub(is_control):
    with launch_cluster(CONFIG) as cluster:
        groups = [cluster.client.group("app", name) for name in ("first", "second")]
        values = [os.urandom(VALUE_BYTES) for _ in groups]
        for group, value in zip(groups, values, strict=False):
            group.commit({"file": tiermem.Put(value, "blob")}, idle_time=30 * DAY_S)
            wait_until(
                lambda: group.stat().warm_bytes == VALUE_BYTES,
                30,
                "the group is warm",
                interval_s=0.25,
            )
        for index, value in enumerate(values):
            (path,) = (
                path
                for path in find_files(cluster.directory, value[:64])
                if "buckets" in path.parts
            )
            with open(path, "r+b") as file:
                if index == 0 and not is_control:
                    file.truncate(VALUE_BYTES // 2)
                else:
                    file.write(bytes([value[0] ^ 1]))

        time.sleep(45)
        cluster.wait_until_healthy()
        status = cluster.get_status()
        found_count = sum(node["scrub"]["packs"]["damaged_file_count"] for node in status["nodes"])
        codes = sorted({condition["code"] for condition in status["conditions"]})

        shards = json.loads(cluster.run_checked_command("shard", "list", "--json"))
        leader_name = next(shard["leader"] for shard in shards if shard["group_count"])
        leader = next(node for node in cluster.nodes if node.name == leader_name)
        leader.stop()
        shutil.rmtree(leader.data_directory)
        leader.start()
        time.sleep(5)

        lost = [
            group.name
            for group, value in zip(groups, values, strict=False)
            if not is_readable(group, value)
        ]
        print("expected: the scrub finds 2 damaged packs, and lost=[]")
        print(
            f"actual:   it found {found_count}, healthy={status['healthy']}, conditions={codes}, and lost={lost}"
        )
        return bool(lost)


run_main(check_scrub)
