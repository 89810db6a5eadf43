"""Three of nine nodes with slow disks are not detected if their node IDs are adjacent, as in one zone.

Each compares itself with four peers, of which two are as slow. The control slows nodes 1, 4 and 7.
"""

import time

from _load import Load
from _zones import start_zone_cluster

from harness import run_main
from harness.fsync_faults import build_library

FSYNC_DELAY_MS = 200


def reproduce_bug(is_control: bool) -> bool:
    with start_zone_cluster("aaabbbccc") as cluster:
        slow_nodes = cluster.nodes[::3] if is_control else cluster.nodes[:3]
        delay_path = cluster.directory / "delay"
        delay_path.write_text("0")
        library = build_library("slow_fsync", cluster.directory)
        for node in slow_nodes:
            node.environment = {"LD_PRELOAD": library, "FSYNC_DELAY_PATH": str(delay_path)}
            node.stop(15)
            cluster.start_node(node.number)
            cluster.wait_until_healthy()
        load = Load(cluster.endpoints, 200, 8, 0.03).start(90)
        time.sleep(5)
        delay_path.write_text(str(FSYNC_DELAY_MS))
        time.sleep(30)
        start_time, reported_names = time.monotonic(), set()
        for _ in range(10):
            time.sleep(1)
            for condition in cluster.get_status()["conditions"]:
                if condition["code"] == "node_slow":
                    reported_names.update(condition["node_names"])
        load.stop()
        slow_names = [node.name for node in slow_nodes]
        print(f"expected: node_slow names {slow_names} after 30 s of fsyncs of {FSYNC_DELAY_MS} ms")
        print(f"actual:   {sorted(reported_names)}; {load.summarize_period(start_time)}")
        return not reported_names.issuperset(slow_names)


run_main(reproduce_bug)
