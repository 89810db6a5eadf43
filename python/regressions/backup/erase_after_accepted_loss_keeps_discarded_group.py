"""Promises E1 and E2: `erase` prints `erased` only when no node or pack has the data.

Trigger: two nodes are down while the other three commit a group and move it to the archive. Those
three are lost. `declare-lost --accept-data-loss` resumes the shards without that group, and three
nodes join. The owner of that group then asks for its erasure.

Expected: after `erased`, no archive object has the value.
With --control, the two nodes are up during the commit and the move.
"""

import os
import sys
import time

import tiermem
from harness import run_main, start_deployment

VALUE = os.urandom(2000)
DEADLINE_S = 60
SURVIVING_INDEXES, LOST_NAMES = [1, 2], ["node-1", "node-4", "node-5"]


def check_erasure(is_control: bool) -> bool:
    with start_deployment(f'[erasure]\ndeadline = "{DEADLINE_S}s"\n') as deployment:
        cluster = deployment.create_cluster("--shards", "2")
        group = tiermem.Client(cluster.endpoints, timeout=60).group("bela", "chat")
        cluster.run_checked_command("backup")
        for index in [] if is_control else SURVIVING_INDEXES:
            cluster.nodes[index].stop()
        group.commit(puts={"state": VALUE})
        group.move("archive")
        cluster.run_checked_command("backup")
        cluster.stop_nodes()

        for index in SURVIVING_INDEXES:
            cluster.nodes[index].start()
        time.sleep(3)
        cluster.run_checked_command(
            "node", "declare-lost", *LOST_NAMES, "--accept-data-loss", "--timeout", "60s"
        )
        cluster.add_nodes([7500, 7504, 7508])
        for index in [5, 6, 7]:
            cluster.nodes[index].start()
        cluster.run_checked_command("rm", "bela/chat", "--timeout", "60s")
        cluster.wait_until_healthy()
        time.sleep(5)
        if "take-ownership" in cluster.run_checked_command("status"):
            print("following the remedy of status: archive take-ownership")
            cluster.run_checked_command("archive", "take-ownership")
        print(cluster.run_checked_command("erase", "bela/chat", "--max-wait", "2m").strip())
        paths = deployment.find_archive_files(VALUE)
        print(f"expected: no file with the value\nactual:   {paths}")
        if "--beyond-deadline" in sys.argv:
            time.sleep(1.5 * DEADLINE_S)
            cluster.run_checked_command("erase", "bela/chat", "--max-wait", "2m")
            print(f"after the deadline and a second erase: {deployment.find_archive_files(VALUE)}")
            print(f"health: {cluster.get_status()['health']}")
        return bool(paths)


run_main(check_erasure)
