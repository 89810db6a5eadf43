"""If versioning is suspended, each deleted claim and sequence marker leaves a delete marker, as in ARCHIVE-24.

Promise: docs/operations/archive.md: "If versioning is enabled or suspended [...] The versions of deleted claims and sequence
markers are deleted too, if the bucket permits that."

Trigger: the versioning of the bucket is suspended. Groups move to the archive, and the claim is replaced.

Expected: the bucket has no delete marker.
With `--control`, versioning stays enabled. The script needs MinIO; see _minio.py.
"""

import os
import time
from collections import Counter

from _minio import BUCKET, format_archive_config, start_minio

import tiermem
from harness import Cluster, run_main
from harness.disks import create_tmpfs_directory


def main(is_control):
    s3 = start_minio()
    for status in ["Enabled"] if is_control else ["Enabled", "Suspended"]:
        s3.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": status})
    with Cluster(config=format_archive_config(), directory=create_tmpfs_directory()) as cluster:
        cluster.start(shard_count=1)
        client = tiermem.Client(cluster.endpoints)
        for index in range(40):
            group = client.group("user", f"group-{index}")
            group.commit(puts={"object": os.urandom(5000)})
            group.move("archive")
        for arguments in [("backup",), ("archive", "take-ownership")]:
            result = cluster.run_command(*arguments, timeout_s=30)
            assert result.returncode == 0, f"{arguments=}: {result.stderr}"
        time.sleep(12)
        markers = s3.list_object_versions(Bucket=BUCKET).get("DeleteMarkers", [])
        marker_counts = dict(Counter(marker["Key"].split("/")[2] for marker in markers))
        print("expected: marker_counts={}")
        print(f"actual:   {marker_counts=}")
        return bool(marker_counts)


if __name__ == "__main__":
    run_main(main)
