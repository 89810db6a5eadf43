"""A 409 to the PUT that empties a pack counts as success, so erased data stays in the bucket.

Promise: E1 and E2, and R4 (transient errors are retried).

Trigger: two transient faults of S3. First, the PUT of a backup object is stored, but the service
then answers nothing for 7 s, so the object is later emptied with a PUT instead of being deleted.
Second, that PUT is answered once with 409 OperationAborted ("A conflicting conditional operation is
currently in progress against this resource. Try again.").

Expected: once `erase` has succeeded, no object contains the value.

With --control, the second answer is 503 instead. The script needs root for its mount.
"""

import http.client
import http.server
import threading
import time

import tiermem
from harness import Cluster, read_decoded_bytes, run_main
from harness.disks import create_tmpfs_directory
from harness.values import write_values

ARCHIVE_ADDRESS = "127.0.0.1:7399"
SECRET, PROXY_PORT = b"passport-number-73519024", 9200
CONFIG = f'[archive]\nurl = "s3://tiermem"\nendpoint = "http://127.0.0.1:{PROXY_PORT}"\n'


class Proxy(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    outage_end_time, refusal, refused_paths = None, None, set()

    def send_reply(self, status, headers, body):
        self.send_response_only(status)
        for name, value in headers:
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        is_overwrite = (
            self.command == "PUT"
            and self.path.endswith(".pack")
            and "if-none-match" not in self.headers
        )
        if is_overwrite and self.path not in Proxy.refused_paths:
            Proxy.refused_paths.add(self.path)
            error = f"<Error><Code>{Proxy.refusal[1]}</Code></Error>".encode()
            return self.send_reply(Proxy.refusal[0], [("content-length", len(error))], error)
        connection = http.client.HTTPConnection(ARCHIVE_ADDRESS)
        connection.request(self.command, self.path, body, dict(self.headers))
        response = connection.getresponse()
        if SECRET in body and Proxy.outage_end_time is None:
            Proxy.outage_end_time = time.monotonic() + 7
        time.sleep(max(0, (Proxy.outage_end_time or 0) - time.monotonic()))
        self.send_reply(response.status, response.getheaders(), response.read())

    do_GET = do_HEAD = do_PUT = do_DELETE = forward_request


def main(is_control):
    Proxy.refusal = (503, "SlowDown") if is_control else (409, "OperationAborted")
    server = http.server.ThreadingHTTPServer(("127.0.0.1", PROXY_PORT), Proxy)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    with Cluster(config=CONFIG, directory=create_tmpfs_directory()) as cluster:
        for node in cluster.nodes:
            node.environment = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
        cluster.add_archive()
        cluster.start(shard_count=1)
        # The first backup of a term is followed by a listing, which would remove the object.
        write_values(cluster, 1)
        assert cluster.run_command("backup").returncode == 0, "the first backup failed"
        time.sleep(12)
        tiermem.Client(cluster.endpoints).group("bela", "documents").commit(
            puts={SECRET.decode(): b"scan"}
        )
        assert cluster.run_command("backup").returncode == 0, "the backup failed"
        exit_codes = [
            cluster.run_command("erase", "bela/documents", "--max-wait", "40s").returncode
        ]
        # The leader checks each deleted pack again after 30 s, and in each erasure.
        time.sleep(40)
        exit_codes.append(cluster.run_command("erase", "--max-wait", "40s").returncode)
        paths = [
            path
            for path in (cluster.directory / "archive-1").rglob("*")
            if path.is_file() and SECRET in read_decoded_bytes(path)
        ]
        print(f"exit codes of two erasures: {exit_codes}; refused once: {Proxy.refused_paths}")
        print("expected: 0 objects contain the erased name")
        print(f"actual:   {len(paths)}; healthy={cluster.is_healthy()}")
        return 0 in exit_codes and bool(paths)


run_main(main)
