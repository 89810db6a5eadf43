"""Starts a cluster whose shard 1 has a wrong derived row, the state for which `shard repair` exists.

It stands for "an earlier entry stored a wrong row" in docs/operations, and needs no patched build: one increment of
a backup gets the rows of its predecessor, with valid checksums. The restored namespace then counts one of its two groups.
"""

import contextlib
import os
import struct

import tiermem
from harness import Cluster, Deployment

NAMESPACE = "miscounted"
FOOTER = struct.Struct("<QIII8s")
# The directory of a pack starts with the shard ID and the number of the backup, one byte each below 128.
BACKUP_NUMBER_OFFSET = 1


def compute_crc32c(data: bytes) -> int:
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82F63B78 if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


def renumber_pack(pack: bytes, backup_number: int) -> bytes:
    directory_offset, _, format_version, _, magic = FOOTER.unpack(pack[-FOOTER.size :])
    directory = bytearray(pack[directory_offset : -FOOTER.size])
    directory[BACKUP_NUMBER_OFFSET] = backup_number
    fields = struct.pack("<QII", directory_offset, compute_crc32c(directory), format_version)
    return (
        pack[:directory_offset]
        + directory
        + fields
        + struct.pack("<I", compute_crc32c(fields))
        + magic
    )


def create_cluster_with_wrong_row(deployment: Deployment, node_count: int = 5) -> Cluster:
    source = deployment.create_cluster("--shards", "1")
    client = tiermem.Client(source.endpoints)
    client.group("intact", "group").commit(puts={"state": b""})
    manifest_keys = []
    for group_name in ["first", "first", "second", "second"]:
        client.group(NAMESPACE, group_name).commit(puts={"state": b""})
        source.run_checked_command("backup")
        manifest_keys.append(
            max(key for key in deployment.list_object_keys() if "/backups/shard-1/" in key)
        )
    source.stop_nodes()
    _, previous_key, replaced_key, _ = manifest_keys
    backup_number = int(replaced_key.rsplit("/", 1)[1].split("-")[0])
    deployment.request_object("DELETE", replaced_key)
    deployment.request_object(
        "PUT",
        replaced_key,
        renumber_pack(deployment.request_object("GET", previous_key), backup_number),
    )
    return deployment.restore_cluster(node_count=node_count)


def restore_with_damaged_group(
    deployment: Deployment, source: Cluster, namespace: str, group_name: str
) -> Cluster:
    """Replaces `source` with a cluster in which the object `photo` of a group lacks its payload row."""
    client = tiermem.Client(source.endpoints)
    group = client.group(namespace, group_name)

    def create_backup() -> str:
        source.run_checked_command("backup")
        return max(key for key in deployment.list_object_keys() if "/backups/shard-1/" in key)

    client.group("intact", "group").commit(puts={"state": b""})
    create_backup()
    group.commit(puts={"state": b""})
    previous_key = create_backup()
    # The value is too large to be inline, so no write-back changes its payload row.
    group.commit(puts={"photo": os.urandom(300_000)})
    replaced_key = create_backup()
    group.set_target(None, object_name="photo")  # It rewrites the object row, and no payload row.
    create_backup()
    source.stop_nodes()
    backup_number = int(replaced_key.rsplit("/", 1)[1].split("-")[0])
    replacement = renumber_pack(deployment.request_object("GET", previous_key), backup_number)
    deployment.request_object("DELETE", replaced_key)
    deployment.request_object("PUT", replaced_key, replacement)
    return deployment.restore_cluster()


def halt_shard(cluster: Cluster) -> None:
    """The second deletion finds no namespace row, so each replica that applies it halts."""
    client = tiermem.Client(cluster.endpoints, timeout=8)
    client.group(NAMESPACE, "first").delete()
    with contextlib.suppress(tiermem.OutcomeUnknownError):
        client.group(NAMESPACE, "second").delete()
    if not list_halted_nodes(cluster):
        raise RuntimeError("no replica has halted")


def list_halted_nodes(cluster: Cluster) -> list[str]:
    conditions = [
        entry for entry in cluster.get_status()["conditions"] if entry["code"] == "replica_halted"
    ]
    return sorted(name for condition in conditions for name in condition["node_names"])


def is_shard_serving(cluster: Cluster) -> bool:
    try:
        return (
            "state"
            in tiermem.Client(cluster.endpoints, timeout=5)
            .group("intact", "group")
            .read(["state"])
            .objects
        )
    except tiermem.UnavailableError:
        return False
