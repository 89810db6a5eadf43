"""`node can-stop --defer-repairs` does not keep the cluster from copying the data of the stopped nodes.

After `cluster.failure_timeout`, it rebuilds all their warm copies from the archive, and drops the old ones.
The control ends the stop before that timeout.
"""

import time

from _zones import start_zone_cluster, write_values

from harness import run_main, wait_until

CONFIG = '[policy]\nupload_delay = "1s"\n[cluster]\nfailure_timeout = "12s"\n'


def reproduce_bug(is_control: bool) -> bool:
    with start_zone_cluster("aaabbbccc", CONFIG) as cluster:
        write_values(cluster.client, [f"user-{index}" for index in range(200)], 200_000)
        wait_until(
            lambda: cluster.get_status()["fresh_bytes"] == 0, 90, "all payloads are uploaded"
        )
        time.sleep(3)
        stopped_nodes = [node for node in cluster.nodes if node.zone == "a"]

        def measure_downloads() -> int:
            statuses = cluster.get_status()["nodes"]
            return sum(
                s["archive_traffic"]["downloaded_bytes"] for s in statuses if s["zone"] != "a"
            )

        previous_bytes = measure_downloads()
        cluster.run_checked_command(
            "node", "can-stop", "--zone", "a", "--wait", "30s", "--defer-repairs", "30m"
        )
        cluster.stop_nodes([node.number for node in stopped_nodes], 15)
        time.sleep(8 if is_control else 25)
        copied_bytes = measure_downloads() - previous_bytes
        print("expected: no data of zone a is copied for 30 minutes; no client is active")
        print(f"actual:   the other nodes have downloaded {copied_bytes} of 40000000 bytes")
        return copied_bytes > 2_000_000


run_main(reproduce_bug)
