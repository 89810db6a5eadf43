"""After the restore of an earlier backup, `erase` misses a pack behind a delete marker.

Promises: E1, E2 and R6.

Trigger: in a bucket with versioning, a plain DELETE hides the pack of an archived group. The cluster is
restored with --at, from the backup before that pack. The operator erases the group.
--control  The pack is not deleted.

Expected: once `erase` has succeeded, no object version contains the value.
The script needs MinIO.
"""

import os
import secrets
import time

from _minio import BUCKET, find_versions, format_archive_config, start_minio

from harness import Cluster, SetupError, run_main

SECRET = secrets.token_hex(12).encode()


def check_erasure(is_control):
    s3 = start_minio()
    s3.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"})
    with Cluster(config=format_archive_config()) as cluster:
        cluster.start(shard_count=1)
        group = cluster.client.group("alice", "documents")
        group.commit(puts={"passport": SECRET + os.urandom(3000)})
        cluster.run_checked_command("backup")
        time.sleep(2)
        restore_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        time.sleep(1)
        group.move("archive")
        cluster.run_checked_command("backup")
        cluster.stop_nodes()
        keys = [key for key, *_ in find_versions(s3, SECRET) if "/backups/" not in key]
        if len(keys) != 1:
            raise SetupError(f"expected one pack with the value, found {keys}")
        if not is_control:
            s3.delete_object(Bucket=BUCKET, Key=keys[0])
        for node in cluster.nodes:
            node.erase_directory()
        cluster.start_all_nodes()
        cluster.run_checked_command("restore", "--at", restore_time)

        result = cluster.run_command("erase", "alice/documents", "--max-wait", "60s")
        versions = find_versions(s3, SECRET)
        print(f"erase exited with {result.returncode}: {result.stdout.strip()!r}")
        print(f"status: {cluster.list_problems()}")
        print(f"versions with the value: expected [], actual {versions}")
        return result.returncode == 0 and bool(versions)


run_main(check_erasure)
