"""K3: `restore` fails while a node of the source cluster answers.

The nodes of the source advertise DNS names, and all of them run. Two of three name servers are down, so
each lookup succeeds only after two timeouts of glibc.
An operator runs `restore` without `--clone` on five empty nodes.
With `--control`, all name servers answer.
"""

import time

from _dns import start_name_servers

import tiermem
from harness import run_main, start_deployment


def reproduce_bug(is_control):
    with start_deployment() as deployment:
        first_server, second_server, _ = start_name_servers(deployment.directory, 3)
        source = deployment.define_cluster("source", [7400 + 4 * index for index in range(5)], "")
        for node in source.nodes:
            node.extra_arguments = ["--advertise-host", f"{node.name}.tiermem.test"]
        source.start_all_nodes()
        source.run_checked_command("init", "--shards", "1")
        source.wait_until_healthy()
        group = source.client.group("user", "group")
        group.commit(puts={"object": b"before the backup"})
        source.run_checked_command("backup")
        target = deployment.start_empty_nodes()

        first_server.is_down = second_server.is_down = not is_control
        start_time = time.monotonic()
        result = target.run_command("restore")
        first_server.is_down = second_server.is_down = False
        print("expected: restore fails, because the source runs")
        print(f"actual: exit code {result.returncode} after {time.monotonic() - start_time:.1f} s")
        print(result.stdout + result.stderr)
        if result.returncode != 0:
            return False
        try:
            group.commit(puts={"object": b"after the restore"})
            print("the source still acknowledges a commit")
        except tiermem.TiermemError as error:
            print(f"the source refuses a commit: {error!r}")
        print("the restored cluster reads:", target.client.group("user", "group").get("object"))
        print("a backup of the source:", source.run_command("backup", timeout_s=60).stderr)
        return True


run_main(reproduce_bug)
