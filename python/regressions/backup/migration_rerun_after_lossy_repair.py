"""frameworks.md: a copy that is absent after an accepted data loss is a failure of a rerun.

Trigger: the migration copies an item into a group with a damaged row. `shard repair
--accept-data-loss` then deletes that group, but not the ledger.

Expected: a rerun exits with 1, and names the loss.
With --control, the shard does not halt, so the rerun exits with 0 and the item exists.
"""

import contextlib
import subprocess
import sys

from _wrong_row import list_halted_nodes, restore_with_damaged_group
from langgraph.store.sqlite import SqliteStore

import tiermem
from harness import run_main, start_deployment, wait_until
from tiermem.langgraph import TiermemStore

LABELS = ("bela",)


def check_rerun(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster = deployment.create_cluster("--shards", "1")
        client = tiermem.Client(cluster.endpoints)
        TiermemStore(client).put(LABELS, "own", {"text": "a"})
        (namespace,) = client.list_namespaces()
        (group_name,) = client.list_groups(namespace)
        client.group(namespace, group_name).delete()
        cluster = restore_with_damaged_group(deployment, cluster, namespace, group_name)
        client, path = tiermem.Client(cluster.endpoints), f"{deployment.directory}/source.db"
        with SqliteStore.from_conn_string(path) as source:
            source.setup()
            for labels in (LABELS, ("intact",)):
                source.put(labels, "seat", {"text": "window"})
        command = [sys.executable, "-m", "tiermem.langgraph.migration", path]
        command += ["--endpoints", cluster.endpoints]
        subprocess.run(command, check=True, timeout=120)

        if not is_control:
            with contextlib.suppress(tiermem.OutcomeUnknownError):
                client.with_timeout(3).group(namespace, group_name).commit(deletes=["photo"])
            wait_until(lambda: len(list_halted_nodes(cluster)) >= 3, 20, "the shard has halted")
            cluster.run_checked_command("shard", "repair", "1", "--accept-data-loss")
        rerun = subprocess.run(command, capture_output=True, text=True, timeout=120)
        item = TiermemStore(client).get(LABELS, "seat")
        print(f"{item=}; the rerun exited with {rerun.returncode}: {rerun.stderr}")
        assert (item is not None) == is_control, "the repair has deleted another group"
        if is_control:
            return rerun.returncode != 0
        return rerun.returncode != 1 or "accepted data loss" not in rerun.stderr


run_main(check_rerun)
