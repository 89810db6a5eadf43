"""On a full archive, the deletion of one small group makes its shard delete its last backup.

Promises: X2 (`restore` rebuilds a cluster from the bucket alone) and X1 (`tiermem backup` covers
all earlier writes).

Trigger: `tiermem backup` succeeds. The shard then gets 40 MB, for which the archive of 16 MiB has
no space, and an archived group of 1 kB is deleted. After the next backup attempt, the disks of all
nodes are lost. With `--control`, the archive is just as full, but no group is deleted.

Expected: `tiermem restore` succeeds, and has the groups of the confirmed backup.
"""

import os

from harness import run_main, start_cluster

GROUP_COUNT = 20


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(config='[archive.emulator]\ncapacity = "16 MiB"\n') as cluster:
        client = cluster.create_client(timeout_s=30)
        values = {f"chat-{index}": os.urandom(1000) for index in range(GROUP_COUNT)}
        for name, value in {**values, "obsolete": os.urandom(1000)}.items():
            client.group("app", name).commit({"state": value})
        client.group("app", "obsolete").move("archive")
        cluster.run_checked_command("backup", "--max-wait", "60s")

        for index in range(40):
            client.group("app", f"upload-{index}").commit({"file": os.urandom(1_000_000)})
        if not is_control:
            client.group("app", "obsolete").delete()
        assert cluster.run_command("backup", "--max-wait", "30s").returncode != 0, (
            "the archive is not full"
        )
        print(
            "status:",
            *(
                line
                for line in cluster.run_command("status").stdout.splitlines()
                if "backup" in line
            ),
            sep="\n  ",
        )

        cluster.stop_nodes()
        for number, node in cluster.nodes_by_number.items():
            print(
                *(line for line in node.read_log().splitlines(True) if "last backup" in line),
                end="",
            )
            node.erase_directory()
            cluster.start_node(number)
        result = cluster.run_command("restore")
        print(
            f"restore exits with {result.returncode}: {(result.stdout or result.stderr).splitlines()[-1]}"
        )
        if result.returncode != 0:
            cluster.run_checked_command("restore", "--accept-data-loss")
        client = cluster.create_client(timeout_s=30)
        restored_count = sum(
            client.group("app", name).get("state") == value for name, value in values.items()
        )
        print(f"expected: {GROUP_COUNT} restored groups\nactual:   {restored_count}")
        return result.returncode != 0 or restored_count < GROUP_COUNT


run_main(reproduce_bug)
