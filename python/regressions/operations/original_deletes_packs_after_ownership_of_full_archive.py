"""After `take-ownership` of a full archive, a returning original is still an owner, and deletes live packs.

Promises: B1, R3, and docs/operations: "Each running cluster therefore keeps a claim in the archive. While the
archive has several claims [...], no pack is deleted".

Trigger: the archive is full. The cluster is moved to new directories and addresses, and `take-ownership` succeeds.
A user then removes the TTL of a cold group. The old machines boot again, and no client calls them.

Expected: the original counts as a copy, and the group stays readable in the moved cluster.
With `--control`, the archive becomes full only after `take-ownership`.
"""

import shutil
import signal

from _archive_proxy import restart_archive

from harness import Cluster, poll_until, run_main, start_cluster
from harness.values import find_bad_reads, write_groups

# Without backups, no retention delays the deletion of a pack.
CONFIG = "[backup]\nenabled = false\n"


def exhaust_archive_capacity(cluster: Cluster) -> None:
    """Unlike the fault `full`, an exhausted capacity admits the empty claim of `take-ownership`."""
    cluster.config_path.write_text(CONFIG + '[archive.emulator]\ncapacity = "1 KiB"\n')
    restart_archive(cluster, cluster.archives[0].data_directory)
    cluster.config_path.write_text(CONFIG)


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5, CONFIG, shard_count=1) as original:
        client = original.create_client()
        values = write_groups(client, "user", 1, 5_000)
        original.run_checked_command("move", "user-0/group", "archive")
        client.group("user-0", "group").set_ttl(25)
        original.stop_nodes(signal_number=signal.SIGTERM)
        if not is_control:
            exhaust_archive_capacity(original)

        moved = Cluster(
            0,
            CONFIG,
            base_port=7500,
            directory=original.directory / "moved",
            omits_stopped_nodes=True,
        )
        moved.archives = original.archives
        try:
            for number, node in original.nodes_by_number.items():
                shutil.copytree(node.data_directory, moved.define_node(number).data_directory)
            for number in moved.nodes_by_number:
                moved.start_node(number)
            arguments = ("archive", "take-ownership")
            if not poll_until(lambda: moved.run_command(*arguments).returncode == 0, 15, 1):
                raise RuntimeError("take-ownership is refused")
            if is_control:
                exhaust_archive_capacity(original)
            client = moved.create_client()
            client.group("user-0", "group").set_ttl(None)
            if failures := find_bad_reads(client, values):
                raise RuntimeError(f"before the start of the original: {failures=}")

            for number in original.nodes_by_number:
                original.start_node(number)
            poll_until(lambda: find_bad_reads(client, values), 70, 2)
            for name, cluster in [("original", original), ("moved", moved)]:
                print(f"{name}: warnings={str(cluster.get_status()['warnings'])[:900]}")
                print(cluster.run_command("archive", "claims").stdout)
            failures = find_bad_reads(client, values)
            print("expected: failed reads {}")
            print(f"actual:   failed reads {failures}")
            return bool(failures)
        finally:
            moved.stop_nodes()


run_main(reproduce_bug)
