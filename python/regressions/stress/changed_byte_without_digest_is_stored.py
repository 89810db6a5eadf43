"""One changed bit in an HTTP request without TLS and without a digest is stored.

Promise: B1 and B2: a read returns the acknowledged value.
Trigger: a proxy changes one bit of a `PUT` that has no `Content-Digest`. `--control` sends the digest.
Expected: the `PUT` fails, or stores the value of the caller.
"""

import base64
import hashlib
from http.client import HTTPConnection

from _byte_proxy import ByteProxy

from harness import SetupError, run_main, start_cluster

VALUE, CHANGED_VALUE = b"balance=1000;", b"balance=9000;"
PROXY_PORT = 7600


def show_bug(is_control):
    with start_cluster(shard_count=1) as cluster:
        cluster.wait_until_settled()
        proxy = ByteProxy(PROXY_PORT, cluster.nodes[0].port + 2)
        proxy.replace_once(VALUE, CHANGED_VALUE)
        digest = base64.b64encode(hashlib.sha256(VALUE).digest()).decode()
        headers = {"Content-Digest": f"sha-256=:{digest}:"} if is_control else {}
        connection = HTTPConnection("127.0.0.1", PROXY_PORT, timeout=60)
        connection.request("PUT", "/v1/namespaces/n/groups/g/objects/a", VALUE, headers)
        status = connection.getresponse().status
        if proxy.change_count != 1:
            raise SetupError("the proxy has not seen the value")
        stored = cluster.client.group("n", "g").get("a")
        print(f"expected: an error, or {VALUE}\nactual: status={status}, stored {stored}")
        return stored == CHANGED_VALUE


run_main(show_bug)
