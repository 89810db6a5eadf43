"""R2: cold reads work again within a minute after the archive service is reachable under its name.

The nodes have `--archive archive.tiermem.test:7403`. The service restarts with another IP address, as a
container does, and DNS has the new address at once. With `--control`, it restarts at the same address.
"""

import signal

from _dns import start_name_servers

import tiermem
from harness import ArchiveService, Cluster, poll_until, run_main

ARCHIVE_PORT = 7403
RECOVERY_S = 65


def reproduce_bug(is_control):
    with Cluster() as cluster:
        (name_server,) = start_name_servers(cluster.directory, 1)
        archive = ArchiveService(cluster.directory, "archive", ARCHIVE_PORT, "127.0.0.8")
        cluster.archives.append(archive)
        archive.start()
        name_server.addresses["archive"] = archive.host
        cluster.get_archive_addresses = lambda: f"archive.tiermem.test:{ARCHIVE_PORT}"
        cluster.start(shard_count=1)
        group = cluster.client.group("user", "group")
        group.commit(puts={"file": b"value"})
        group.move("archive")

        archive.stop(signal.SIGTERM)
        archive.host = name_server.addresses["archive"] = "127.0.0.8" if is_control else "127.0.0.9"
        archive.start()
        errors = []

        def is_readable():
            try:
                return group.get("file", touch=False) == b"value"
            except tiermem.TiermemError as error:
                errors.append(error)
                return False

        has_recovered = poll_until(is_readable, RECOVERY_S)
        print(f"expected: the archived value is readable within {RECOVERY_S} s")
        print(f"actual: {'it is' if has_recovered else repr(errors[-1])}")
        if not has_recovered:
            for node in cluster.nodes:
                node.stop(signal.SIGTERM)
                node.start().wait_until_started()
            print("readable after a restart of each node:", poll_until(is_readable, 30))
        return not has_recovered


run_main(reproduce_bug)
