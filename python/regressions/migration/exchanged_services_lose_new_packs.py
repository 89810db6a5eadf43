"""The packs that are uploaded while two services have exchanged their addresses become unreadable.

Trigger: two bundled services restart on each other's address while the nodes run. More groups are
archived, and then the services return to their addresses. With --control, they only restart.

Expected: all values are readable, and `status` reports no pack as missing.
"""

from _archive_proxy import (
    DAY_S,
    FAST_ARCHIVE_CONFIG,
    count_cold_groups,
    list_read_failures,
    write_files,
)

from harness import Cluster, run_main, start_cluster, wait_until


def archive_groups(cluster: Cluster, prefix: str) -> dict[str, bytes]:
    client = cluster.create_client(timeout_s=30)
    values = write_files(client, 16, prefix=prefix, idle_time=70 * DAY_S)
    wait_until(lambda: count_cold_groups(client, values) == len(values), 90, "demotion", 0.5)
    return values


def restart_services(cluster: Cluster, exchanges_addresses: bool) -> None:
    first, second = cluster.archives
    first.stop()
    second.stop()
    if exchanges_addresses:
        first.data_directory, second.data_directory = second.data_directory, first.data_directory
    first.start()
    second.start()


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(config=FAST_ARCHIVE_CONFIG, shard_count=4, archive_count=2) as cluster:
        values = {}
        # In the first eight batches, each leader writes the ID object of each service.
        for index in range(10):
            values |= archive_groups(cluster, f"batch{index}")
            if index in (7, 9):
                restart_services(cluster, not is_control)
        failures = list_read_failures(cluster.create_client(timeout_s=20), values)
        reports = [problem for problem in cluster.list_problems() if "or missing" in problem]
        print(f"expected: 0 of {len(values)} values are unreadable, and 0 packs are missing")
        print(f"actual:   {len(failures)} and {len(reports)}", [*failures[:1], *reports[:1]])
        return bool(failures or reports)


run_main(reproduce_bug)
