"""In a versioned bucket, the delete markers of replaced claims accumulate until the listing of the claims times out.

Promise: docs/operations/archive.md, which supports versioning and asks for no lifecycle rule.

Trigger: a cluster replaces its claim every five minutes. Each DELETE leaves a noncurrent version and a delete marker,
which every later listing has to skip. The script lets the cluster replace a claim. Only if that leaves a
version, it writes and deletes the claims of DAY_COUNT days through the S3 interface, instead of waiting.
The nodes then restart.

Expected: `archive claims` and a move to the archive succeed.
With `--control`, the bucket has no versioning. The script needs MinIO; see _minio.py.
"""

import json
import os
import signal
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from http.client import HTTPConnection

from _minio import BUCKET, MINIO_PORT, format_archive_config, start_minio

import tiermem
from harness import Cluster, run_main
from harness.disks import create_tmpfs_directory

DAY_COUNT = int(os.environ.get("DAY_COUNT", "1200"))
CLAIMS_PER_DAY = 288
PROCESS_COUNT = 6


def write_and_delete_claims(prefix):
    with closing(HTTPConnection("127.0.0.1", MINIO_PORT, timeout=30)) as connection:
        for _ in range(DAY_COUNT * CLAIMS_PER_DAY // PROCESS_COUNT):
            path = f"/{BUCKET}/{prefix}/{os.urandom(8).hex()}"
            for method, body in [("PUT", bytes(200)), ("DELETE", None)]:
                connection.request(method, path, body)
                response = connection.getresponse()
                reply = response.read()
                assert response.status < 300, f"{method} {path}: {response.status} {reply}"


def allow_unsigned_requests(s3):
    statement = {
        "Effect": "Allow",
        "Principal": "*",
        "Action": ["s3:PutObject", "s3:DeleteObject"],
        "Resource": f"arn:aws:s3:::{BUCKET}/*",
    }
    policy = {"Version": "2012-10-17", "Statement": [statement]}
    s3.put_bucket_policy(Bucket=BUCKET, Policy=json.dumps(policy))


def try_command(cluster, *arguments):
    try:
        result = cluster.run_command(*arguments, timeout_s=30)
    except subprocess.TimeoutExpired:
        print(f"{' '.join(arguments)}: no result after 30 s", flush=True)
        return False
    print(f"{' '.join(arguments)}: exit code {result.returncode} {result.stderr[:400]}", flush=True)
    return result.returncode == 0


def main(is_control):
    s3 = start_minio()
    if not is_control:
        s3.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"})
    with Cluster(config=format_archive_config(), directory=create_tmpfs_directory()) as cluster:
        cluster.start(shard_count=1)
        tiermem.Client(cluster.endpoints).group("user", "group").commit(
            puts={"object": os.urandom(5000)}
        )
        assert try_command(cluster, "backup")
        assert try_command(cluster, "archive", "take-ownership")
        markers = s3.list_object_versions(Bucket=BUCKET).get("DeleteMarkers", [])
        deleted_keys = [marker["Key"] for marker in markers if "/claims/" in marker["Key"]]
        print(f"claims with a delete marker: {deleted_keys}", flush=True)
        if deleted_keys:
            prefix = os.path.dirname(deleted_keys[0])
            allow_unsigned_requests(s3)
            with ProcessPoolExecutor(PROCESS_COUNT) as pool:
                list(pool.map(write_and_delete_claims, [prefix] * PROCESS_COUNT))
            start_time = time.monotonic()
            key_count = s3.list_objects_v2(Bucket=BUCKET, Prefix=f"{prefix}/")["KeyCount"]
            print(
                f"listing of {key_count} claims: {time.monotonic() - start_time:.1f} s", flush=True
            )
        for node in cluster.nodes:
            node.stop(signal.SIGKILL)
        for node in cluster.nodes:
            node.start()
        is_listed = try_command(cluster, "archive", "claims", "--timeout", "25s")
        is_moved = try_command(cluster, "move", "user/group", "archive")
        print(f"warnings={str(cluster.try_get_status().get('warnings'))[:900]}")
        print("expected: is_listed=True, is_moved=True")
        print(f"actual:   {is_listed=}, {is_moved=}")
        return not (is_listed and is_moved)


if __name__ == "__main__":
    run_main(main)
