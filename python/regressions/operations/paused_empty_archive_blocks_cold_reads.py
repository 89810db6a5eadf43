"""Cold reads fail while an added archive service is paused, although another service returns their packs.

Promise (docs/operations): "You may append a service later". No document covers a paused service explicitly.

Trigger: 20 groups move to the only service. A second one is added, and then gets SIGSTOP.

Expected: all groups are readable. With `--control`, the second service gets SIGKILL instead.
"""

import signal

from harness import run_main, start_cluster
from harness.values import find_bad_reads, write_groups


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5, shard_count=1) as cluster:
        client = cluster.create_client()
        values = write_groups(client, "user", 20, 5_000)
        for namespace in values:
            client.group(namespace, "group").move("archive")
        added_archive = cluster.add_archive()
        cluster.stop_nodes(signal_number=signal.SIGTERM)
        for number in cluster.nodes_by_number:
            cluster.start_node(number)
        cluster.wait_until_healthy(90)
        added_archive.process.send_signal(signal.SIGKILL if is_control else signal.SIGSTOP)
        failures = find_bad_reads(client, values)
        print("expected: 0 failed reads")
        print(f"actual:   {len(failures)} of {len(values)}: {list(failures.values())[:1]}")
        return bool(failures)


run_main(reproduce_bug)
