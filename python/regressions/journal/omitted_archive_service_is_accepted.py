"""A node whose `--archive` list omits a service is accepted. It reports intact data as lost, and
`erase` skips packs.

Promises: E2 (`erased` only when no pack has the data), O9 (an invalid configuration changes
nothing), and R7 by analogy.

Trigger: a cluster has two archive services and 160 cold groups. node-5 restarts with only the first
service. Forty groups are read, and the others are erased. node-5 then restarts with the correct
list.
--reorder node-5 gets both services in the reverse order. Earlier, 40% of the PUTs lost their
response, so those
packs are replaced with tombstones instead of being deleted.
--control node-5 restarts with the correct list.

Expected: node-5 refuses to run, or all reads succeed and no erased value remains in the archive.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import find_files, run_main, start_cluster
from harness.values import find_bad_reads, write_groups

IS_REORDERED = "--reorder" in sys.argv


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(archive_count=2) as cluster, ThreadPoolExecutor(8) as pool:
        client, archives = cluster.create_client(), cluster.archives
        kept_values, erased_values = (
            write_groups(client, "kept", 40, 20_000),
            write_groups(client, "erased", 120, 20_000),
        )
        cluster.archives[0].set_faults(
            late_write_probability=0.4 if IS_REORDERED else 0, late_write_delay="1ms"
        )
        groups = [
            client.with_timeout(60).group(name, "group") for name in [*kept_values, *erased_values]
        ]
        list(pool.map(lambda group: group.move("archive"), groups))
        cluster.archives[0].set_faults()

        def restart_node(listed_archives: list) -> None:
            cluster.stop_nodes([5], signal.SIGTERM)
            cluster.archives = listed_archives
            cluster.start_node(5)
            cluster.archives = archives
            time.sleep(15)

        def count_archived_values() -> int:
            return sum(
                any(find_files(archive.data_directory, value) for archive in cluster.archives)
                for value in erased_values.values()
            )

        restart_node(archives if is_control else archives[::-1] if IS_REORDERED else archives[:1])
        if not cluster.nodes_by_number[5].is_running():
            print("node-5 refuses to run:", cluster.nodes_by_number[5].read_log().splitlines()[-1])
            return False
        print("status with the changed list:", cluster.get_status()["health"])
        failures = find_bad_reads(client, kept_values)
        list(pool.map(client.delete_namespace, erased_values))
        result = cluster.run_command("erase", "--max-wait", "60s")
        print(f"erase exits with {result.returncode}: {result.stdout.strip()!r}")
        remaining_count = count_archived_values()

        restart_node(archives)
        later_failures = find_bad_reads(client, kept_values)
        print(
            "status with the correct list:",
            cluster.get_status()["health"],
            cluster.get_status()["problems"][:2],
        )
        print("expected: 0 of 40 reads fail, and 0 of 120 erased values remain in the archive")
        print(f"actual:   {len(failures)} fail, and {remaining_count} remain")
        print(
            f"with the correct list: {len(later_failures)} fail, and {count_archived_values()} remain"
        )
        print(*list(failures.values())[:1])
        return bool(failures or later_failures) or (result.returncode == 0 and remaining_count > 0)


run_main(reproduce_bug)
