"""With the archive down, `can-stop` approves a draining node that has the only warm copies.

Promise: M4. Trigger: the archive service is down, and node-1 is drained. It has passed on its
replicas, but not yet its warm copies. `scheduler.rate` and a reader make that take a while, as a
large amount of data would.

Expected: can-stop refuses, or all values stay readable. With --control, the node is not drained.
"""

import threading

from _zones import count_failed_reads, get_status_line, run_reader, start_zone_cluster, write_values

from harness import run_main, wait_until
from harness.membership import get_voters

CONFIG = """
[policy]
upload_delay = "1s"
[scheduler]
mode = "fixed"
rate = "1 MB"
[dram]
capacity = "1 MiB"
[backup]
enabled = false
"""


def reproduce_bug(is_control: bool) -> bool:
    with start_zone_cluster([""] * 6, CONFIG, shard_count=12) as cluster:
        values = write_values(cluster.client, [f"user-{index}" for index in range(400)], 400_000)
        wait_until(lambda: cluster.get_status()["fresh_bytes"] == 0, 90, "all data is uploaded")
        node = cluster.nodes[0]

        def list_codes() -> list[str]:
            return sorted({condition["code"] for condition in cluster.get_status()["conditions"]})

        with run_reader(cluster, list(values)):
            cluster.archives[0].stop()
            wait_until(lambda: "archive_read_failing" in list_codes(), 40, "the outage is detected")
            if not is_control:
                arguments = ("node", "drain", node.name)
                threading.Thread(target=cluster.run_command, args=arguments, daemon=True).start()
                wait_until(
                    lambda: all(node not in voters for voters in get_voters(cluster).values()),
                    60,
                    "node-1 is no voter",
                )
            result = cluster.run_command("node", "can-stop", node.name, "--wait", "5s")
            print("status:  ", get_status_line(cluster, "survives"), list_codes())
            print(f"can-stop exits with {result.returncode}: {result.stdout}{result.stderr}")
            if result.returncode == 0:
                node.stop(15)
            failures = count_failed_reads(cluster.nodes[1:], values)
        print(f"expected: can-stop refuses, or all {len(values)} values stay readable")
        print(f"actual:   failed reads: {dict(failures)}")
        return bool(failures)


run_main(reproduce_bug)
