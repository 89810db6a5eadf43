"""A redirected PUT of a pack counts as an upload, and the local copies are dropped.

Promises: B1 (an acknowledged write survives any migration), R1 (while the archive is down, no group
leaves NVMe) and R4 (archive.md: any other reply, "such as 503 or the 301 of a wrong region", is
retried).

Trigger: during a maintenance, the reverse proxy in front of the archive answers every request with
a redirect to a static status page on the same host. `--status CODE` selects the code, by default
303. With `--control` the proxy answers 503 instead.

Expected: no group leaves NVMe during the maintenance, and all values are readable after it.
"""

import http.client
import os
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import tiermem
from harness import BINARY, launch_cluster, run_main

DAY_S = 86_400
SERVICE_PORT, PROXY_PORT = 9100, 9101
GROUP_COUNT = 20
REDIRECT_STATUS = int(sys.argv[sys.argv.index("--status") + 1]) if "--status" in sys.argv else 303


class ProxyHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    maintenance_status = None

    def log_message(self, *arguments):
        pass

    def send_reply(self, status, headers, body):
        self.send_response_only(status)
        for name, value in {"content-length": str(len(body)), **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def serve_request(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        if self.path == "/maintenance.html":
            # A web server sends these headers with any static file.
            headers = {"etag": '"65a1-13"', "last-modified": "Mon, 01 Jan 2024 00:00:00 GMT"}
            return self.send_reply(200, headers, b"<h1>Back soon</h1>\n")
        if self.maintenance_status:
            return self.send_reply(self.maintenance_status, {"location": "/maintenance.html"}, b"")
        connection = http.client.HTTPConnection("127.0.0.1", SERVICE_PORT)
        connection.request(self.command, self.path, body, dict(self.headers))
        response = connection.getresponse()
        headers = {name.lower(): value for name, value in response.getheaders()}
        headers.pop("transfer-encoding", None)
        self.send_reply(response.status, headers, response.read())
        connection.close()

    do_GET = do_PUT = do_HEAD = do_DELETE = serve_request


def is_readable(group, value):
    try:
        return group.get("file", touch=False) == value
    except tiermem.TiermemError:
        return False


def check_uploads(is_control):
    os.environ.update(
        AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy", AWS_REGION="us-east-1"
    )
    proxy = ThreadingHTTPServer(("127.0.0.1", PROXY_PORT), ProxyHandler)
    proxy.handle_error = lambda *arguments: None
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    config = f'[archive]\nurl = "s3://tiermem"\nendpoint = "http://127.0.0.1:{PROXY_PORT}"\n'
    with tempfile.TemporaryDirectory() as archive_directory:
        command = [BINARY, "archive", "run", "--data-dir", archive_directory]
        service = subprocess.Popen(
            [*command, "--listen", f"127.0.0.1:{SERVICE_PORT}"], stderr=subprocess.DEVNULL
        )
        try:
            with launch_cluster(config) as cluster:
                return run_maintenance(cluster, 503 if is_control else REDIRECT_STATUS)
        finally:
            service.kill()


def run_maintenance(cluster, status):
    for index in range(GROUP_COUNT):
        probe = cluster.client.group(f"user-{index}", "probe")
        probe.commit({"file": b"the archive works"})
        probe.move("archive")

    ProxyHandler.maintenance_status = status
    groups = [cluster.client.group(f"user-{index}", "chat") for index in range(GROUP_COUNT)]
    values = [os.urandom(20_000) for _ in groups]
    for group, value in zip(groups, values, strict=False):
        # The age makes the group due for its automatic demotion now.
        group.commit({"file": tiermem.Put(value, "blob")}, idle_time=70 * DAY_S)
    time.sleep(15)
    demoted_count = sum(group.stat().cold_bytes > 0 for group in groups)
    ProxyHandler.maintenance_status = None
    time.sleep(10)

    with ThreadPoolExecutor(GROUP_COUNT) as executor:
        lost_count = list(executor.map(is_readable, groups, values)).count(False)
    print(f"expected: of {GROUP_COUNT} groups, 0 leave NVMe during status={status}, and 0 are lost")
    print(f"actual:   {demoted_count} left NVMe, and {lost_count} are lost")
    print("problems:", cluster.get_status()["problems"][:1])
    return lost_count > 0


run_main(check_uploads)
