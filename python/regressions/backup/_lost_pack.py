"""A stopped cluster with a complete backup, and a later one whose pack the archive has lost."""

import os

from harness import Deployment


def create_incomplete_backup(deployment: Deployment) -> None:
    source = deployment.create_cluster("--shards", "1")
    source.client.group("bela", "chat").commit({"state": b"old"})
    source.run_checked_command("backup")
    source.client.group("bela", "chat").commit({"state": b"new"})
    source.client.group("bela", "trip").commit({"photo": os.urandom(100_000)})
    source.client.group("bela", "trip").move("archive")
    source.run_checked_command("backup")
    source.stop_nodes()
    keys = deployment.list_object_keys()
    [pack_key] = [key for key in keys if key.endswith(".pack") and "/backups/" not in key]
    deployment.request_object("DELETE", pack_key)
