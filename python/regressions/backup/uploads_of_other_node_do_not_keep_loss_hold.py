"""operations.md: only `erase` and an archive that keeps refusing uploads for 90 s, "accepting none of
that size", end the hold after an accepted loss before `backup.retention`.

Trigger: the archive is full three times for a few seconds. In the 45 s between them, it accepts
packs of 20 times the refused size, from a shard with another leader.

Expected: a clone with `--at` has the groups that the accepted loss has dropped.
With --control, the accepted packs belong to the shard of the refused ones.
"""

import json
import os
import time

import xxhash

import tiermem
from harness import Cluster, run_main, start_deployment
from harness.deployment import ARCHIVE_PORT, format_current_time

GROUP_NAMES = ["a-parent", "z-child"]


def get_leaders(cluster: Cluster) -> dict[str, str]:
    """Returns the leader for each of 50 namespaces. The initial shards have equal ranges."""
    shards, leaders = json.loads(cluster.run_checked_command("shard", "list", "--json")), {}
    for namespace in (f"user-{index}" for index in range(50)):
        # This is the hash of GroupKey::encode_prefix.
        key = b"".join(bytes(b + 1 for b in n.encode()) + b"\0" for n in ["default", namespace])
        leaders[namespace] = shards[xxhash.xxh3_64_intdigest(key) * len(shards) >> 64]["leader"]
    return leaders


def check_clone(is_control: bool) -> bool:
    with start_deployment('[erasure]\nrestart_hold = "1s"\n') as deployment:
        cluster, archive = (
            deployment.create_cluster("--shards", "8"),
            deployment.archives[ARCHIVE_PORT].process,
        )
        cluster.run_checked_command("backup")
        for index in [1, 2]:
            cluster.nodes[index].stop()
        cluster.run_checked_command("shard", "split", "--at", "bela/m", "--timeout", "40s")
        client = tiermem.Client(cluster.endpoints, timeout=60)
        for name in GROUP_NAMES:
            client.group("bela", name).commit(puts={"state": os.urandom(2000)})
        cluster.run_checked_command("backup")
        loss_time = format_current_time()
        cluster.stop_nodes()
        for index in [1, 2]:
            cluster.nodes[index].start()
        time.sleep(3)
        options = "--accept-data-loss", "--timeout", "60s"
        cluster.run_checked_command("node", "declare-lost", "node-1", "node-4", "node-5", *options)
        cluster.add_nodes([7700, 7704, 7708])
        for index in [5, 6, 7]:
            cluster.nodes[index].start()
        cluster.wait_until_healthy()
        cluster.run_checked_command("backup")
        time.sleep(15)  # The balancer transfers leaderships to the new nodes.
        client = tiermem.Client(cluster.endpoints, timeout=3)
        for index, (capacity, duration_s) in enumerate([("1 B", 2), ("1 GiB", 45)] * 3):
            archive.kill()
            archive.wait()
            config = f'archive.emulator.capacity = "{capacity}"'
            (deployment.directory / "config.toml").write_text(config)
            archive = deployment.start_archive(ARCHIVE_PORT).process
            leaders, namespace, is_full = get_leaders(cluster), "user-0", capacity == "1 B"
            if not is_full and not is_control:
                namespace = next(name for name in leaders if leaders[name] != leaders["user-0"])
            group = client.group(namespace, f"group-{index}")
            group.commit(puts={"state": os.urandom(5000 if is_full else 100_000)})
            try:
                group.move("archive")
                print(f"{leaders[namespace]}: the move succeeded with capacity={capacity}")
            except tiermem.TiermemError as error:
                print(f"{leaders[namespace]}: {type(error).__name__} with capacity={capacity}")
            time.sleep(duration_s)
        clone = deployment.start_empty_nodes()
        clone.run_checked_command("restore", "--clone", "--at", loss_time)
        actual = [*tiermem.Client(clone.endpoints).list_groups("bela")]
        print(f"expected: {GROUP_NAMES}\nactual:   {actual}")
        return actual != GROUP_NAMES


run_main(check_clone)
