"""Promise E2. archive.md: if versioning is enabled or suspended and the permissions for versions are
missing, "the deletion fails, `status` warns, and `erase` does not complete".

Trigger: a pack is uploaded with versioning, which is then suspended. A proxy refuses the requests
beyond the four basic permissions with 403, and during the erasure each upload with 507, as a full
MinIO does. Backups are off, as backup.md advises for a full archive.

Expected: `erase` fails, or no object version contains the value.
With --control, the bucket is not full. The script needs MinIO; see _minio.py.
"""

import http.client
import http.server
import os
import threading

from _minio import BUCKET, MINIO_PORT, find_versions, format_archive_config, start_minio

import tiermem
from harness import Cluster, run_main
from harness.disks import create_tmpfs_directory

PROXY_PORT = 9110
VALUE = os.urandom(2000)


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    is_full = False

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if any(query in self.path for query in ["versioning=", "versions=", "versionId="]):
            return self.send_error(403)
        if self.is_full and self.command == "PUT":
            return self.send_error(507)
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
    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", PROXY_PORT), ProxyHandler)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    config = format_archive_config(PROXY_PORT) + "[backup]\nenabled = false\n"
    with Cluster(config=config, directory=create_tmpfs_directory()) as cluster:
        cluster.start(shard_count=1)
        group = tiermem.Client(cluster.endpoints, timeout=60).group("bela", "chat")
        group.commit(puts={"state": VALUE})
        group.move("archive")
        assert find_versions(s3, VALUE), "no object contains the value"
        s3.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Suspended"})
        ProxyHandler.is_full = not is_control
        result = cluster.run_command("erase", "bela/chat", "--max-wait", "25s")
        versions = find_versions(s3, VALUE)
        print(result.stdout, result.stderr[-600:], cluster.get_status()["warnings"])
        print("expected: a nonzero exit code, or no version with the value")
        print(f"actual:   exit code {result.returncode}, {versions}")
        return result.returncode == 0 and bool(versions)


run_main(main)
