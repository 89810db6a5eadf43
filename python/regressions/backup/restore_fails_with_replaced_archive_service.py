"""docs/operations/backup.md: `--accept-data-loss` "takes an earlier backup if the newest is damaged, and continues if [...] an
empty archive service replaces a lost one". The error of `restore` names the same remedy.

Trigger: the first archive service has a complete backup. A second one is appended, and two more backups follow. All
nodes and the second service are lost. The operator lists an empty service in its place.

Expected: `restore --accept-data-loss` succeeds, with `--incomplete-backups skip` if it asks for a choice, and each group has one of its values.
With --control, the second service survives.
"""

import tiermem
from harness import run_main, start_deployment

CONFIG = '[archive.emulator]\nlatency_min = "5ms"\nlatency_p99 = "20ms"\n'
SECOND_PORT, EMPTY_PORT = 7004, 7005
NAMESPACES = [f"user-{index}" for index in range(80)]


def check_restore(is_control: bool) -> bool:
    with start_deployment(CONFIG) as deployment:
        source = deployment.create_cluster("--shards", "12")
        client = tiermem.Client(source.endpoints, timeout=30)

        def back_up_value(value: bytes) -> None:
            for namespace in NAMESPACES:
                client.group(namespace, "chat").commit(puts={"state": value})
            source.run_checked_command("backup")

        back_up_value(b"0")
        deployment.start_archive(SECOND_PORT)
        first_address = deployment.archive_addresses
        deployment.archive_addresses = f"{first_address},127.0.0.1:{SECOND_PORT}"
        for index in range(5):
            source.nodes[index].process.terminate()
            source.nodes[index].process.wait()
            source.nodes[index].start()
            source.wait_until_healthy()
        back_up_value(b"1")
        back_up_value(b"2")
        source.stop_nodes()

        if not is_control:
            deployment.start_archive(EMPTY_PORT)
            deployment.archive_addresses = f"{first_address},127.0.0.1:{EMPTY_PORT}"
        cluster = deployment.start_empty_nodes()
        options = ["--accept-data-loss"]
        for _ in range(3):
            result = cluster.run_command("restore", *options, timeout_s=40)
            if "--incomplete-backups skip" in result.stderr:
                options.append("--incomplete-backups=skip")
            print(f"restore exited with {result.returncode}: {result.stderr.strip()}")
            if result.returncode == 0:
                client = tiermem.Client(cluster.endpoints, timeout=30)
                try:
                    return not all(client.group(name, "chat").get("state") for name in NAMESPACES)
                except tiermem.UnavailableError as error:
                    print(f"a read after the restore failed: {error}")
                    return True
        return True


run_main(check_restore)
