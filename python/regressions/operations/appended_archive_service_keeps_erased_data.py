"""After an archive service has been appended, `tiermem erase` prints `erased` while packs keep the
values.

Promises: E2 (`erased` only when no node or pack has the data) and E1; docs/operations says of
`--archive`: "You may append a service later".

Trigger, without any fault: a rolling restart with SIGTERM appends a second service to `--archive`,
while groups move to the archive. Later, all groups are deleted and `tiermem erase` runs.

Expected: if `erase` succeeds, no object of either service contains a deleted value. With
`--control`, the rolling restart keeps the list of services.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from _archive_load import list_object_files, run_archive_load

from harness import read_decoded_bytes, run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5) as cluster:
        client = cluster.create_client()
        with run_archive_load(client, 24) as values:
            time.sleep(2)
            if not is_control:
                cluster.add_archive()
            for number in cluster.nodes_by_number:
                cluster.stop_nodes([number], signal.SIGTERM)
                cluster.start_node(number)
                cluster.wait_until_healthy(90)
                time.sleep(3)

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(client.delete_namespace, values))
        result = cluster.run_command("erase", "--max-wait", "90s")
        contents = b"".join(
            read_decoded_bytes(path)
            for archive in cluster.archives
            for path in list_object_files(archive)
        )
        remaining_count = sum(value in contents for value in values.values())
        print(f"erase: exit code {result.returncode}, output {result.stdout.strip()!r}")
        print(f"status: {cluster.get_status()['health']}")
        print(f"expected: 0 of {len(values)} deleted values are in the archive")
        print(f"actual:   {remaining_count}")
        sizes = [
            {path.name: path.stat().st_size for path in list_object_files(a)}
            for a in cluster.archives
        ]
        for name in sizes[0].keys() & sizes[-1].keys():
            if abs(sizes[0][name] - sizes[-1][name]) > 1_000:
                print(
                    f"object file {name[:12]}: {sizes[0][name]} bytes on service 1, {sizes[-1][name]} on service 2"
                )
        return result.returncode == 0 and remaining_count > 0


run_main(reproduce_bug)
