"""Promise E1, and erasure.md: "Nodes and the archive are erased independently. One that is down delays its own part."

Trigger: while the archive is down, a node with warm copies is lost and replaced. A group that has only been on
NVMe is then deleted.

Expected: `erase` removes its value from the files of all running nodes, although it cannot reach the archive.
With --control, the archive is down too, but no node is lost.
"""

import contextlib
import os
import time

import tiermem
from harness import read_decoded_bytes, run_main, start_deployment, wait_until
from harness.deployment import ARCHIVE_PORT

CONFIG = '[archive.emulator]\nlatency_min = "5ms"\nlatency_p99 = "20ms"\n'


def check_erasure(is_control: bool) -> bool:
    with start_deployment(CONFIG) as deployment:
        cluster = deployment.create_cluster("--shards", "1")
        client = tiermem.Client(cluster.endpoints, timeout=30)
        warm_value, secret = os.urandom(2000), os.urandom(64)

        def list_holders(value: bytes) -> list[int]:
            indexes = set()
            for index in (node.index for node in cluster.nodes if node.is_running()):
                for path in (cluster.nodes[index].data_directory / "segments").iterdir():
                    with contextlib.suppress(OSError):
                        indexes.update([index] if value in read_decoded_bytes(path) else [])
            return sorted(indexes)

        client.group("bela", "warm").commit(puts={"state": warm_value})
        client.group("bela", "warm").move("archive")
        client.group("bela", "warm").move("nvme")
        for name, value in [("alice", secret), ("carol", b"live")]:
            client.group("bela", "fresh").commit(puts={name: value})
        wait_until(lambda: len(list_holders(secret)) == 3, 20, "three segments have the value")
        time.sleep(1)
        deployment.archives[ARCHIVE_PORT].process.kill()
        if not is_control:
            # The leader of a shard has its warm copies.
            leader_name = cluster.run_checked_command("shard", "list").splitlines()[1].split()[2]
            cluster.nodes[int(leader_name.removeprefix("node-")) - 1].stop()
            cluster.run_checked_command("node", "declare-lost", leader_name)
            cluster.add_node(7700)
            cluster.nodes[5].start()
            time.sleep(8)
        client.group("bela", "fresh").commit(deletes=["alice"])
        print(cluster.run_command("erase", "--max-wait", "50s").stderr.splitlines()[-1])
        actual = list_holders(secret)
        print(f"indexes of running nodes with the deleted value: expected [], actual {actual}")
        return bool(actual)


run_main(check_erasure)
