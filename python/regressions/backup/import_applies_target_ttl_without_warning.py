"""Promises X5 and X6. docs/operations/export.md: if a namespace of the target has overrides, "it keeps its
overrides, with a warning".

Trigger: a namespace without overrides is exported. A wrong TTL on the namespace then deletes its
groups, and the operator imports the export to recover them.

Expected: the import warns that the namespace keeps its overrides, or the groups stay.
With --control, the exported namespace has a latency target, and the import prints that warning.
"""

import time

import tiermem
from harness import run_main, start_deployment, wait_until

GROUP_COUNT = 20
TTL_S = 4


def check_import(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster, export_directory = (
            deployment.create_cluster(),
            str(deployment.directory / "export"),
        )
        client = tiermem.Client(cluster.endpoints, timeout=60)
        for index in range(GROUP_COUNT):
            client.group("bela", f"chat-{index}").commit(puts={"state": b"value"})
        if is_control:
            client.set_target("bela", 1.0)
        cluster.run_checked_command("export", export_directory)
        client.set_ttl("bela", TTL_S)
        wait_until(lambda: not list(client.list_groups("bela")), 60, "the groups have expired")

        result = cluster.run_command("import", export_directory)
        print(f"import exited with {result.returncode}: {result.stderr.strip()}")
        time.sleep(3 * TTL_S)
        group_count = len(list(client.list_groups("bela")))
        has_warning = result.returncode != 0 or "warning" in result.stderr
        print(f"expected: a warning, or {GROUP_COUNT} groups")
        print(f"actual:   has_warning={has_warning}, {group_count} groups")
        return not has_warning and group_count != GROUP_COUNT


run_main(check_import)
