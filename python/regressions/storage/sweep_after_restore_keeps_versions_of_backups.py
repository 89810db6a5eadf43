"""After a restore in a versioned bucket, `erase` prints `erased` while versions of the backups of the
source keep the value.

Promise: E1 and E2, and archive.md: "nodes delete every version of a deleted pack. [...] Otherwise
the deletion fails, `status` warns, and `erase` does not complete."

Trigger: metadata is backed up, and the cluster is restored. When the retention of the backups of the
source ends, a proxy answers listings of versions with 503 for 15 s. With --refuse, it answers with
403, like a bucket policy that the operator then corrects. The data is erased afterwards.

Expected: once `erase` has succeeded, no object version contains the value.

With --control, no request fails. The script needs MinIO; see _minio.py.
"""

import http.client
import http.server
import secrets
import shutil
import sys
import threading
import time

from _minio import BUCKET, MINIO_PORT, find_versions, format_archive_config, start_minio

import tiermem
from harness import Cluster, poll_until, run_main
from harness.disks import create_tmpfs_directory

# Random, so that the compression of backup rows keeps it literal.
SECRET = secrets.token_urlsafe(18)
PROXY_PORT = 9110
FAULT_DURATION_S = 15
BACKUP_CONFIG = '[backup]\nretention = "2s"\n[erasure]\nrestart_hold = "1s"\n'
NAMESPACES = [f"user-{index}" for index in range(20)]


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    fault_end_time = None

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if "versions=" in self.path:
            if ProxyHandler.fault_end_time is None:
                ProxyHandler.fault_end_time = time.monotonic() + FAULT_DURATION_S
            if time.monotonic() < ProxyHandler.fault_end_time:
                return self.send_error(403 if "--refuse" in sys.argv else 503)
        connection = http.client.HTTPConnection("127.0.0.1", MINIO_PORT)
        connection.request(self.command, self.path, body, dict(self.headers))
        response = connection.getresponse()
        content = response.read()
        connection.close()
        self.send_response_only(response.status)
        for name, value in response.getheaders():
            if name.lower() == "transfer-encoding":
                name, value = "Content-Length", str(len(content))
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request

    def log_message(self, *_):
        pass


def main(is_control):
    s3 = start_minio()
    s3.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"})
    ProxyHandler.fault_end_time = 0 if is_control else None
    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", PROXY_PORT), ProxyHandler)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    with Cluster(
        config=format_archive_config(PROXY_PORT) + BACKUP_CONFIG, directory=create_tmpfs_directory()
    ) as cluster:
        cluster.start(shard_count=3)
        client = tiermem.Client(cluster.endpoints)
        for namespace in NAMESPACES:
            client.group(namespace, "documents").commit(
                puts={"passport": tiermem.Put(b"scan", metadata={"number": SECRET})}
            )
        assert cluster.run_command("backup").returncode == 0, "the backup failed"
        assert find_versions(s3, SECRET.encode()), "no object contains the value"
        for node in cluster.nodes:
            node.stop()
            shutil.rmtree(node.data_directory)
        for node in cluster.nodes:
            node.start()
        assert poll_until(lambda: cluster.run_command("restore").returncode == 0, 60), (
            "the restore failed"
        )

        assert poll_until(lambda: ProxyHandler.fault_end_time is not None, 40), "no deletion"
        time.sleep(FAULT_DURATION_S)
        for namespace in NAMESPACES:
            assert cluster.run_command("rm", namespace, "--recursive").returncode == 0
        result = cluster.run_command("erase", "--max-wait", "100s")
        assert result.returncode == 0, result.stderr
        versions, status = find_versions(s3, SECRET.encode()), cluster.try_get_status()
        print(f"erase: {result.stdout.strip()!r}, healthy={status['healthy']}")
        print("expected: no version contains the value after a successful erase")
        print(f"actual:   {versions}")
        if "--wait" in sys.argv:
            time.sleep(70)
            cluster.run_command("erase")
            print(f"after 70 s and a second erase: {find_versions(s3, SECRET.encode())}")
        return bool(versions)


run_main(main)
