"""Promises E1 and E2. archive.md: without versioning, nodes need only `s3:GetObject`, `s3:PutObject`,
`s3:DeleteObject` and `s3:ListBucket`.

Trigger: the bucket has no versioning, and a proxy refuses the requests beyond those permissions with
403. It adds `x-amz-version-id` to the replies to uploads, as some services do without versioning.

Expected: `erase` succeeds, and no object contains the value.
With --control, the proxy adds no header. The script needs MinIO; see _minio.py.
"""

import http.client
import http.server
import os
import secrets
import threading

from _minio import MINIO_PORT, find_versions, format_archive_config, start_minio

import tiermem
from harness import Cluster, run_main
from harness.disks import create_tmpfs_directory

PROXY_PORT = 9110
VALUE = os.urandom(2000)


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    adds_version_id = False

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if any(query in self.path for query in ["versioning=", "versions=", "versionId="]):
            return self.send_error(403)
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
        if self.adds_version_id and self.command == "PUT" and response.status == 200:
            self.send_header("x-amz-version-id", secrets.token_hex(16))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request

    def log_message(self, *_):
        pass


def main(is_control):
    s3 = start_minio()
    ProxyHandler.adds_version_id = not is_control
    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", PROXY_PORT), ProxyHandler)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    with Cluster(
        config=format_archive_config(PROXY_PORT), directory=create_tmpfs_directory()
    ) as cluster:
        cluster.start(shard_count=1)
        group = tiermem.Client(cluster.endpoints, timeout=60).group("bela", "chat")
        group.commit(puts={"state": VALUE})
        group.move("archive")
        assert find_versions(s3, VALUE), "no object contains the value"
        result = cluster.run_command("erase", "bela/chat", "--max-wait", "45s")
        versions = find_versions(s3, VALUE)
        print(result.stderr[-600:], cluster.get_status()["warnings"])
        print("expected: exit code 0, and no object with the value")
        print(f"actual:   exit code {result.returncode}, {versions}")
        return result.returncode != 0 or bool(versions)


run_main(main)
