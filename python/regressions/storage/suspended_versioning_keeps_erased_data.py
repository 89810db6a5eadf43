"""On MinIO with suspended versioning, `erase` prints `erased` while the deleted value stays
readable in the bucket.

Promise: E1 and E2, and archive.md: "If versioning is enabled or suspended, nodes delete every
version of a deleted pack."

Trigger: a value is archived and backed up while the bucket has versioning. The operator suspends
versioning, and later erases the value. The settings are the defaults, and there is no fault.

Expected: once `erase` has succeeded, no object version contains the value.

With --control, versioning stays enabled. The script needs MinIO; see _minio.py.
"""

import time

from _minio import BUCKET, find_versions, format_archive_config, start_minio

import tiermem
from harness import Cluster, run_main
from harness.disks import create_tmpfs_directory

SECRET = b"passport-number-73519024"


def main(is_control):
    s3 = start_minio()
    s3.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"})
    with Cluster(config=format_archive_config(), directory=create_tmpfs_directory()) as cluster:
        cluster.start()
        tiermem.Client(cluster.endpoints).group("bela", "documents").commit(
            puts={"passport": SECRET}
        )
        assert cluster.run_command("backup").returncode == 0, "the backup failed"
        assert cluster.run_command("move", "bela/documents", "archive").returncode == 0, (
            "the move failed"
        )
        assert find_versions(s3, SECRET), "no object contains the value"
        if not is_control:
            s3.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Suspended"})
        result = cluster.run_command("erase", "bela/documents", "--max-wait", "90s")
        print(f"erase: exit code {result.returncode}, {result.stdout.strip()!r}")
        # The leader checks each deleted pack again after 30 s.
        time.sleep(40)
        versions, status = find_versions(s3, SECRET), cluster.try_get_status()
        print(f"healthy={status['healthy']}, warnings={status.get('warnings')}")
        print("expected: no version contains the value after a successful erase")
        print(f"actual:   {versions}")
        return result.returncode == 0 and bool(versions)


run_main(main)
