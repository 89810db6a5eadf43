"""One archive service that answers nothing blocks the deletions and the map backups on the others.

Trigger: the first of three bundled services is paused. Then all groups are deleted, and a tenant is
created, which changes the cluster map. With --control, no service is paused.

Expected: within 60 s, the other services have fewer packs, and a new backup of the cluster map.
"""

import re

from _archive_proxy import DAY_S, FAST_ARCHIVE_CONFIG, count_cold_groups, write_files

from harness import ArchiveService, poll_until, run_main, start_cluster, wait_until

# The backups of the shards would keep the packs.
CONFIG = f'{FAST_ARCHIVE_CONFIG}[backup]\nmax_age = "15s"\nretention = "2s"\n'


def list_keys(services: list[ArchiveService], pattern: str) -> set[str]:
    listings = [service.fetch_path("/tiermem?list-type=2").decode() for service in services]
    keys = re.findall(r"<Key>(.*?)</Key>", "".join(listings))
    return {key for key in keys if re.search(pattern, key)}


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(config=CONFIG, shard_count=4, archive_count=3) as cluster:
        client = cluster.create_client(timeout_s=30)
        values = write_files(client, 60, idle_time=70 * DAY_S)
        wait_until(lambda: count_cold_groups(client, values) == len(values), 90, "demotion", 1)
        cluster.run_checked_command("backup")
        services = cluster.archives if is_control else cluster.archives[1:]
        pack_pattern, map_pattern = r"^\w+/shard-\d+/.*\.pack$", r"/backups/shard-0/"
        packs, map_backups = list_keys(services, pack_pattern), list_keys(services, map_pattern)
        assert packs, "the running services have no pack"
        if not is_control:
            cluster.archives[0].pause()
        cluster.run_checked_command("tenant", "create", "acme")
        for namespace in values:
            client.delete_namespace(namespace)

        def count_changes() -> tuple[int, int]:
            deleted_packs = packs - list_keys(services, pack_pattern)
            return len(deleted_packs), len(list_keys(services, map_pattern) - map_backups)

        has_progress = poll_until(lambda: all(count_changes()), 60, 1)
        print("expected: at least 1 deleted pack, and 1 new object of a map backup")
        print("actual:  ", count_changes())
        print(cluster.run_command("status").stdout)
        return not has_progress


run_main(reproduce_bug)
