"""The response to a JSON `read` continues after `token revoke` has returned.

Promise: C4: the command returns when every reachable node refuses the token, even on open streams.
Trigger: a client reads the first bytes of a response of 56 MB, its token is revoked, and it reads on.
`--control` sends a raw GET of the same object.
Expected: no more arrives than socket buffers can hold (16 MiB).
"""

import http.client
import json
import os
import ssl

from _secure_cluster import create_tenant, start_secure_cluster

import tiermem
from harness import SetupError, run_main

SIZE, MAX_BUFFERED_BYTES = 40 << 20, 16 << 20


def show_bug(is_control):
    with start_secure_cluster() as cluster:
        token = create_tenant(cluster, "acme")
        token_id = max(
            entry["id"]
            for entry in json.loads(cluster.run_checked_command("token", "list", "--json"))
        )
        tiermem.Client(cluster.endpoints, token=token, timeout=60).group("n", "g").commit(
            {"o": os.urandom(SIZE)}
        )
        context = ssl.create_default_context(cafile=cluster.credentials / "ca.pem")
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        connection = http.client.HTTPSConnection(
            "127.0.0.1", cluster.nodes[0].port + 2, timeout=30, context=context
        )
        headers, path = {"Authorization": f"Bearer {token}"}, "/v1/namespaces/n/groups/g"
        if is_control:
            connection.request("GET", f"{path}/objects/o", None, headers)
        else:
            connection.request(
                "POST", f"{path}/read", json.dumps({"objects": [{"name": "o"}]}), headers
            )
        response = connection.getresponse()
        if response.status != 200:
            raise SetupError(f"{response.status} {response.read()}")
        response.read(1000)
        cluster.run_checked_command("token", "revoke", token_id)
        byte_count = 0
        try:
            while chunk := response.read(1 << 16):
                byte_count += len(chunk)
        except (OSError, http.client.HTTPException) as error:
            print("the response has ended:", repr(error))
        print(
            f"expected: at most {MAX_BUFFERED_BYTES} bytes after the revocation\nactual: {byte_count}"
        )
        return byte_count > MAX_BUFFERED_BYTES


run_main(show_bug)
