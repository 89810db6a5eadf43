"""`erase` prints `erased` while a pack behind a delete marker has the value.

Promises: E2 and R6.

Trigger: in a bucket with versioning, a DELETE without a version ID hides one pack, as `aws s3 rm`
or a lifecycle rule does. The pack has an archived group. The operator erases one object of that
group, and afterwards removes the delete marker, as the runbook "An object is unreadable" advises.
The nodes have all permissions.
--control  The pack is not deleted.

Expected: once `erase` has succeeded, no object version contains the value.
The script needs MinIO.
"""

import os
import secrets
import sys
from pathlib import Path

import harness
from harness import Cluster, SetupError, poll_until, run_main

sys.path.append(str(Path(harness.__file__).parent.parent / "storage"))
from _minio import BUCKET, find_versions, format_archive_config, start_minio

SECRET = secrets.token_hex(12).encode()
ADDRESS = "alice/documents/passport"


def check_erasure(is_control):
    s3 = start_minio()
    s3.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"})
    with Cluster(config=format_archive_config()) as cluster:
        cluster.start(shard_count=1)
        group = cluster.client.group("alice", "documents")
        group.commit(puts={"passport": SECRET + os.urandom(3000), "notes": os.urandom(3000)})
        group.move("archive")
        versions = find_versions(s3, SECRET)
        if len(versions) != 1:
            raise SetupError(f"expected one pack with the value, found {versions}")
        key = versions[0][0]
        delete_reply = None if is_control else s3.delete_object(Bucket=BUCKET, Key=key)

        result = cluster.run_command("erase", ADDRESS, "--max-wait", "60s")
        versions = find_versions(s3, SECRET)
        print(f"erase exited with {result.returncode}: {result.stdout.strip()!r}")
        print(f"status: {cluster.list_problems()}")
        print(f"versions with the value: expected [], actual {versions}")
        has_leak = result.returncode == 0 and bool(versions)

        if has_leak and delete_reply:
            s3.delete_object(Bucket=BUCKET, Key=key, VersionId=delete_reply["VersionId"])
            poll_until(lambda: not find_versions(s3, SECRET), 10)
            output = cluster.run_checked_command("erase", "--max-wait", "60s")
            print(f"after the removal of the delete marker, and another {output.strip()!r}:")
            print(f"versions with the value: {find_versions(s3, SECRET)}")
            print(f"status: {cluster.list_problems()}")
        return has_leak


run_main(check_erasure)
