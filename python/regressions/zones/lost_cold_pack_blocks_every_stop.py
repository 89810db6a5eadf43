"""After the loss of one cold pack, `node can-stop` refuses each node, and `survives` is 0.

Promise: M4, O1. Trigger: the archive loses the only pack of a cold group. The shard also has warm
groups, whose packs and NVMe copies are intact. No stop can make a further payload unreadable.

Expected: `node can-stop node-5 --wait 20s` exits with 0. With --control, no pack is lost.
"""

import os

from harness import SetupError, find_files, run_main, start_cluster, wait_until

CONFIG = '[policy]\nupload_delay = "1s"\n'


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(config=CONFIG, shard_count=1) as cluster:
        cold_value, warm_value = os.urandom(100_000), os.urandom(100_000)
        cluster.client.group("bela", "cold").commit(puts={"object": cold_value})
        cluster.run_checked_command("move", "bela/cold", "archive")
        cluster.client.group("ann", "warm").commit(puts={"object": warm_value})
        wait_until(lambda: cluster.get_status()["fresh_bytes"] == 0, 60, "all data is uploaded")
        paths = find_files(cluster.archives[0].data_directory, cold_value[:32])
        if len(paths) != 1 or warm_value[:32] in paths[0].read_bytes():
            raise SetupError(f"the cold value has no pack of its own: {paths=}")
        if not is_control:
            paths[0].unlink()
            print(cluster.run_command("get", "bela/cold/object", "--no-touch").stderr.strip())
            wait_until(lambda: not cluster.is_healthy(), 30, "the loss is detected")
        result = cluster.run_command("node", "can-stop", "node-5", "--wait", "20s")
        lines = cluster.run_checked_command("status").splitlines()
        print(*(line for line in lines if line.startswith("survives")))
        print("conditions:", sorted({item["code"] for item in cluster.get_status()["conditions"]}))
        cluster.stop_nodes([5], 15)
        objects = cluster.create_client().group("ann", "warm").read(["object"]).objects
        print(f"the warm value is readable without node-5: {objects['object'].data == warm_value}")
        print("expected: can-stop exits with 0")
        print(f"actual:   {result.returncode}: {result.stdout}{result.stderr}".strip())
        return result.returncode != 0


run_main(reproduce_bug)
