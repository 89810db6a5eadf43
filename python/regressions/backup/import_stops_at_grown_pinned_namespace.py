"""Promises X5 and X6: a complete export can be imported. docs/operations/export.md: if the cluster has no space
for a pin, import continues without it, and exits with 1.

Trigger: a namespace is pinned to DRAM, and one of its groups then grows beyond a fifth of
`dram.capacity`, which the cluster accepts. The tenant is exported. A wrong TTL is then set on the
namespace, groups are deleted, and the operator recovers with `import --overwrite`.

Expected: all groups return, and the wrong TTL is gone. The import may report a refused pin.
With --control, the group does not grow.
"""

import os

import tiermem
from harness import run_main, start_deployment

GROUP_COUNT = 20


def check_import(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster, export_directory = (
            deployment.create_cluster(),
            str(deployment.directory / "export"),
        )
        client = tiermem.Client(cluster.endpoints, timeout=60)
        client.set_target("bela", "dram")
        for index in range(1 if is_control else 7):
            client.group("bela", "active").commit(puts={f"file-{index}": os.urandom(8 << 20)})
        for index in range(GROUP_COUNT):
            client.group("carl", f"chat-{index}").commit(puts={"state": b"value"})
        cluster.run_checked_command("export", export_directory)
        client.set_ttl("bela", 3600)
        client.delete_namespace("carl")

        for _ in range(2):
            result = cluster.run_command("import", export_directory, "--overwrite")
            print(f"import exited with {result.returncode}: {result.stderr.strip()}")
        actual = (len(list(client.list_groups("carl"))), client.get_overrides("bela").ttl)
        print(f"group count and TTL\nexpected: {(GROUP_COUNT, None)}\nactual:   {actual}")
        return actual != (GROUP_COUNT, None)


run_main(check_import)
