"""After `take-ownership` of an emptied archive, the cluster is healthy, but warm payloads keep one copy.

Promises: docs/operations/archive.md (the cluster then "uploads the payloads that have a local copy again") and B1.

Trigger: with `backup.enabled = false`, the archive loses its disk, and the operator runs `tiermem archive take-ownership`.
The cluster reports that it is healthy 30 s later, and then one node loses its disk.

Expected: all values are readable.
With `--control`, the archive keeps its contents.
"""

import time

from _archive_load import list_object_files

from harness import run_main, start_cluster, wait_until
from harness.membership import get_leader_replicas
from harness.values import find_bad_reads, write_groups

CONFIG = '[policy]\nupload_delay = "2s"\n[backup]\nenabled = false\n'


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5, CONFIG, shard_count=1) as cluster:
        values, archive = (
            write_groups(cluster.create_client(), "user", 20, 300_000),
            cluster.archives[0],
        )
        time.sleep(5)
        wait_until(
            lambda: " 0 B fresh" in cluster.run_command("status").stdout,
            60,
            "all payloads are warm",
        )
        archive.stop()
        if not is_control:
            archive.erase_directory()
        archive.start()
        cluster.run_checked_command("archive", "take-ownership")
        time.sleep(30)
        cluster.wait_until_healthy(90)
        stored_bytes = sum(path.stat().st_size for path in list_object_files(archive))
        print(
            f"healthy with stored_bytes={stored_bytes}, warnings={cluster.get_status()['warnings']}"
        )

        leader_id = get_leader_replicas(cluster)[1]["leader_id"]
        [name] = [
            node["name"] for node in cluster.get_status()["nodes"] if node["node_id"] == leader_id
        ]
        number = int(name.split("-")[1])
        cluster.stop_nodes([number])
        cluster.nodes_by_number[number].erase_directory()
        cluster.start_node(number)
        time.sleep(5)
        failures = find_bad_reads(cluster.create_client(), values)
        print(f"expected: 0 of {len(values)} reads fail")
        print(f"actual:   {len(failures)}", *list(failures.values())[:1])
        return bool(failures)


run_main(reproduce_bug)
