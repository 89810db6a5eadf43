"""The rest of ERASE-31: `erase` prints `erased` while versions behind delete markers keep the data.

Promises: E2, and R6 (without the permissions for versions, `erase` does not complete).

Trigger: a bucket policy refuses both calls about versions, and the probe. The cluster is restored. Just
before it deletes the backups of its source, versioning is enabled. 15 s later the operator grants the
permissions, and erases the data.
--control  The policy permits the probe.

Expected: once `erase` has succeeded, no object version contains the value.
The script needs MinIO.
"""

import secrets
import shutil
import sys
import threading
import time
from pathlib import Path

from _archive_proxy import Proxy

import harness
import tiermem
from harness import Cluster, run_main, wait_until

sys.path.append(str(Path(harness.__file__).parent.parent / "storage"))
from _minio import BUCKET, MINIO_PORT, find_versions, format_archive_config, start_minio

SECRET = secrets.token_urlsafe(18)
PROXY_PORT, FAULT_DURATION_S = 9110, 15
CONFIG = '[backup]\nretention = "2s"\n[erasure]\nrestart_hold = "1s"\n'
NAMESPACES = [f"user-{index}" for index in range(20)]


def main(is_control):
    s3, lock, state = start_minio(), threading.Lock(), {"is_restored": False, "end_time": None}

    def handle_request(request):
        with lock:
            is_first_removal = "versions=" in request.path and ".pack" in request.path
            if is_first_removal and state["is_restored"] and state["end_time"] is None:
                s3.put_bucket_versioning(
                    Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"}
                )
                state["end_time"] = time.monotonic() + FAULT_DURATION_S
        refused_parts = ["versioning=", "versions=", "versionId="] + (
            [] if is_control else [".probe"]
        )
        is_restricted = state["end_time"] is None or time.monotonic() < state["end_time"]
        if is_restricted and any(part in request.path for part in refused_parts):
            return request.send_reply(403)
        request.send_reply(*request.forward(MINIO_PORT))

    Proxy(PROXY_PORT, handle_request)
    with Cluster(config=format_archive_config(PROXY_PORT) + CONFIG) as cluster:
        cluster.start(shard_count=1)
        client = tiermem.Client(cluster.endpoints)
        for namespace in NAMESPACES:
            client.group(namespace, "documents").commit(
                {"passport": tiermem.Put(b"scan", metadata={"number": SECRET})}
            )
        cluster.run_checked_command("backup")
        assert find_versions(s3, SECRET.encode()), "no object contains the value"
        cluster.stop_nodes()
        for node in cluster.nodes:
            shutil.rmtree(node.data_directory)
            node.start()
        state["is_restored"] = True
        wait_until(lambda: cluster.run_command("restore").returncode == 0, 60, "the restore")
        wait_until(lambda: state["end_time"], 60, "the first removal")
        time.sleep(FAULT_DURATION_S)
        for namespace in NAMESPACES:
            cluster.run_checked_command("rm", namespace, "--recursive")
        result = cluster.run_command("erase", "--max-wait", "80s")
        versions = find_versions(s3, SECRET.encode())
        print(f"erase: {result.stdout.strip()!r} {result.stderr.strip()[:200]}")
        print("expected: a nonzero exit code, or no version with the value")
        print(f"actual:   exit code {result.returncode}, {versions}")
        return result.returncode == 0 and bool(versions)


run_main(main)
