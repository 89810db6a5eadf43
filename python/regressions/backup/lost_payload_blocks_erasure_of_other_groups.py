"""Promises E1 and E2: deleted data leaves all packs, and `erase` confirms that.

Trigger: several groups share packs with a deleted group. An accepted loss has destroyed all copies of a
later value of those groups. Their payloads in the packs are intact.

Expected: `erase` succeeds, and no pack has the deleted value.
With --control, the groups have no later value, so no payload is lost.
"""

import os
import time

import tiermem
from harness import read_decoded_bytes, run_main, start_deployment, wait_until

CONFIG = '[archive.emulator]\nlatency_min = "5ms"\nlatency_p99 = "20ms"\n'


def check_erasure(is_control: bool) -> bool:
    with start_deployment(CONFIG) as deployment:
        cluster = deployment.create_cluster("--shards", "1")
        client, secret = tiermem.Client(cluster.endpoints, timeout=30), os.urandom(64)
        groups = [client.group("bela", f"chat-{index}") for index in range(8)]
        client.group("alice", "chat").commit(puts={"state": secret})
        for group in groups:
            group.commit(puts={"state": os.urandom(2000)})
        time.sleep(3)
        cluster.run_checked_command("policy", "set", "policy.upload_delay=0s")
        wait_until(lambda: cluster.get_status()["fresh_bytes"] == 0, 60, "all data is uploaded")
        cluster.run_checked_command("policy", "reset", "policy.upload_delay")
        time.sleep(2)
        photo = os.urandom(300_000)
        if not is_control:
            for group in groups:
                group.commit(puts={"photo": photo})
        time.sleep(2)

        def count_copies(index: int) -> int:
            paths = (cluster.nodes[index].data_directory / "segments").glob("*.segment")
            return sum(read_decoded_bytes(path).count(photo[:64]) for path in paths)

        lost_indexes = sorted(range(5), key=count_copies)[1:]
        for index in lost_indexes:
            cluster.nodes[index].stop()
        names = [f"node-{index + 1}" for index in lost_indexes]
        cluster.run_checked_command(
            "node", "declare-lost", *names, "--accept-data-loss", "--timeout", "60s"
        )
        cluster.add_nodes([7700, 7704, 7708, 7712])
        for index in range(5, 9):
            cluster.nodes[index].start()
        cluster.run_checked_command("rm", "alice/chat", "--timeout", "40s")
        erase = cluster.run_command("erase", "--max-wait", "60s")
        print(f"erase exited with {erase.returncode}: {erase.stderr.splitlines()[-1]}")
        print(f"problems: {cluster.get_status()['problems']}")
        paths = deployment.find_archive_files(secret)
        print(f"archive files with the deleted value: expected [], actual {paths}")
        return bool(erase.returncode or paths)


run_main(check_erasure)
