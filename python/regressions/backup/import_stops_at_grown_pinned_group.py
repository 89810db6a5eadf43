"""Promises X5 and X6: a complete export can be imported, and a repeated import resumes.

Trigger: a small group is pinned to DRAM, and then grows beyond a fifth of `dram.capacity`, which
the source accepts. The tenant is exported, and imported into an empty cluster with the same
configuration.

Expected: the target has all groups, and none keeps the marker of an incomplete import. The import
may report that it could not set the pin.
With --control, the group has no pin.
"""

import os

import tiermem
from harness import run_main, start_deployment

GROUP_COUNT = 200


def check_import(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source, export_directory = deployment.create_cluster(), str(deployment.directory / "export")
        client = tiermem.Client(source.endpoints, timeout=60)
        pinned_group = client.group("bela", "active")
        pinned_group.commit(puts={"state": b"value"})
        if not is_control:
            pinned_group.set_target("dram")
        for index in range(7):
            pinned_group.commit(puts={f"file-{index}": os.urandom(8 << 20)})
        for index in range(GROUP_COUNT - 1):
            client.group("bela", f"chat-{index}").commit(puts={"state": b"value"})
        # With --concurrency 1, the order of the groups is deterministic.
        source.run_checked_command("export", export_directory, "--concurrency", "1")
        source.stop_nodes()

        target = deployment.create_cluster()
        for options in [[], [], ["--overwrite"]]:
            result = target.run_command("import", export_directory, "--concurrency", "1", *options)
            print(f"import {options} exited with {result.returncode}: {result.stderr.strip()}")
        client = tiermem.Client(target.endpoints)
        group_count = len(list(client.list_groups("bela")))
        has_marker = ".tiermem-import" in target.run_checked_command("ls", "bela/active")
        print(
            f"expected: {GROUP_COUNT} groups, marker False\nactual:   {group_count} groups, marker {has_marker}"
        )
        return group_count != GROUP_COUNT or has_marker


run_main(check_import)
