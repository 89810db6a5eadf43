"""While a replica moves within a zone, commits put all three copies into that zone.

The zones are 2 ms apart. A node joins zone a under writes, and zone a then fails. Acknowledged values
are unreadable, although `status` has said that the cluster survives any zone. `scheduler.rate` keeps
the moves running for a minute, as a large amount of data would. The control has no join.
"""

import contextlib
import threading
import time

from _zone_delay import delay_zone_links
from _zones import (
    add_zone_node,
    count_failed_reads,
    get_status_line,
    start_zone_cluster,
    write_values,
)

import tiermem
from harness import poll_until, run_main
from harness.values import generate_value

CONFIG = """
[scheduler]
mode = "fixed"
rate = "1 MB"
[cluster]
max_moves_per_node = 16
"""


def reproduce_bug(is_control: bool) -> bool:
    with delay_zone_links("aabbcca", 0.002), start_zone_cluster("aabbcc", CONFIG, 24) as cluster:
        write_values(cluster.client, [f"old-{index}" for index in range(400)], 270_000)
        values, stop = {}, threading.Event()

        def write_until_stopped(writer: int) -> None:
            for index in range(2000):
                name = f"user-{writer}-{index}"
                value = generate_value(name, 2000)
                with contextlib.suppress(tiermem.TiermemError):
                    cluster.client.group(name, "group").commit(puts={"object": value})
                    values[name] = value
                if stop.wait(0.003):
                    return

        writers = [threading.Thread(target=write_until_stopped, args=(n,)) for n in range(8)]
        for writer in writers:
            writer.start()
        if not is_control:
            add_zone_node(cluster, "a").start().wait_until_started()
        poll_until(lambda: cluster.get_status()["migrations"]["replica_moves"], 8)
        time.sleep(5)
        print("status:  ", get_status_line(cluster, "survives"), cluster.list_problems())
        zone_nodes = [node for node in cluster.nodes if node.zone == "a"]
        cluster.stop_nodes(node.number for node in zone_nodes)
        stop.set()
        for writer in writers:
            writer.join()
        time.sleep(15)
        failures = count_failed_reads([n for n in cluster.nodes if n.is_running()], values, 5)
        codes = sorted({condition["code"] for condition in cluster.get_status()["conditions"]})
        print(f"expected: all {len(values)} acknowledged values are readable without zone a")
        print(f"actual:   failed reads: {dict(failures)}; conditions: {codes}")
        if failures:
            result = cluster.run_command(
                "node", "declare-lost", *(node.name for node in zone_nodes)
            )
            print("declare-lost:", result.returncode, result.stderr.strip())
        return bool(failures)


run_main(reproduce_bug)
