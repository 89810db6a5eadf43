"""Promises E2 and R4: `erase` prints `erased` only when no pack has the data.

Trigger: during a maintenance, the reverse proxy in front of the archive answers each DELETE with
303 and the location of a static status page.

Expected: `erase` fails after --max-wait, or no file of the archive has the value.
With --control, the proxy answers 503.
"""

import http.client
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import tiermem
from harness import run_main, start_deployment
from harness.deployment import ARCHIVE_PORT

PROXY_PORT = 9101
VALUE = b"personal-data-of-bela-0123456789"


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
        if self.maintenance_status and self.command == "DELETE":
            return self.send_reply(self.maintenance_status, {"location": "/maintenance.html"}, b"")
        connection = http.client.HTTPConnection("127.0.0.1", ARCHIVE_PORT)
        connection.request(self.command, self.path, body, dict(self.headers))
        response = connection.getresponse()
        headers = {name.lower(): value for name, value in response.getheaders()}
        headers.pop("transfer-encoding", None)
        self.send_reply(response.status, headers, response.read())
        connection.close()

    do_GET = do_PUT = do_HEAD = do_DELETE = serve_request


def check_erasure(is_control: bool) -> bool:
    proxy = ThreadingHTTPServer(("127.0.0.1", PROXY_PORT), ProxyHandler)
    proxy.handle_error = lambda *arguments: None
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    with start_deployment() as deployment:
        deployment.archive_addresses = f"127.0.0.1:{PROXY_PORT}"
        cluster = deployment.create_cluster()
        group = tiermem.Client(cluster.endpoints).group("bela", "chat")
        group.commit(puts={"state": VALUE})
        group.move("archive")
        ProxyHandler.maintenance_status = 503 if is_control else 303
        result = cluster.run_command("erase", "bela/chat", "--max-wait", "40s")
        paths = deployment.find_archive_files(VALUE)
        print(
            f"expected: exit code 1, or no file\nactual:   exit code {result.returncode}, and the files {paths}"
        )
        return result.returncode == 0 and bool(paths)


run_main(check_erasure)
