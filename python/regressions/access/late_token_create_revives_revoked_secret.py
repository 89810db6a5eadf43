"""Before `upgrade finalize`, an abandoned attempt of `token create` makes the secret of a revoked token valid again.

Promise: S3 (a revoked token is refused).
Trigger: all nodes of a cluster of TIERMEM_RELEASED_BINARY are upgraded to TIERMEM_BINARY. The link from the operator to one
node gains 15 s of latency when `token create` sends its request. The command retries at another node and succeeds. The
operator revokes the token before the first attempt arrives. `--control` runs `upgrade finalize` first.
Expected: the revoked secret reads nothing, also with the next token ID.
"""

import contextlib
import os
import queue
import socket
import threading
import time

from harness import BINARY, run_main, select_binary
from harness.memory_limit import launch_limited_cluster

TENANT, DELAY_S = "customer-acme", 15
LABEL, TLS_APPLICATION_DATA = "x" * 250, b"\x17"


def start_delay_proxy(endpoint, delay_s):
    """Delays the traffic to `endpoint` by `delay_s` from the first TLS record that is large enough for LABEL. Returns its address."""
    listener, (host, port) = socket.create_server(("127.0.0.1", 0)), endpoint.rsplit(":", 1)
    delay_event = threading.Event()

    def receive_chunks(source, chunks, is_request):
        data = b"x"
        while data:
            try:
                data = source.recv(65536)
            except OSError:
                data = b""
            if is_request and data[:1] == TLS_APPLICATION_DATA and len(data) > len(LABEL) + 100:
                delay_event.set()
            chunks.put(
                (time.monotonic() + (delay_s if is_request and delay_event.is_set() else 0), data)
            )

    def send_chunks(chunks, target):
        data = b"x"
        while data:
            due_time, data = chunks.get()
            time.sleep(max(0, due_time - time.monotonic()))
            with contextlib.suppress(OSError):
                target.sendall(data) if data else target.shutdown(socket.SHUT_WR)

    def accept_connections():
        while True:
            client, server = listener.accept()[0], socket.create_connection((host, int(port)))
            for source, target in [(client, server), (server, client)]:
                chunks = queue.Queue()
                threading.Thread(
                    target=receive_chunks, args=(source, chunks, source is client), daemon=True
                ).start()
                threading.Thread(target=send_chunks, args=(chunks, target), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def show_bug(is_control):
    select_binary(os.environ["TIERMEM_RELEASED_BINARY"])
    with launch_limited_cluster(has_credentials=True) as cluster:

        def run_checked(*arguments, **variables):
            result = cluster.run_command(*arguments, **variables)
            assert result.returncode == 0, (arguments, result.stderr)
            return result.stdout.strip()

        select_binary(BINARY)
        for node in cluster.nodes:
            node.command[0] = BINARY
        cluster.restart_all_nodes()
        cluster.wait_until_healthy(60)
        if is_control:
            run_checked("upgrade", "finalize")
        run_checked("tenant", "create", TENANT)
        run_checked("put", "bela/trip/state", "--value", "Lisbon", "--tenant", TENANT)
        proxy_address = start_delay_proxy(cluster.nodes[4].endpoint, DELAY_S)
        start_time = time.monotonic()
        token = run_checked(
            "token", "create", TENANT, "--label", LABEL, "--endpoints", proxy_address
        )
        prefix, tenant, token_id, secret = token.split(".")
        run_checked("token", "revoke", token_id)
        assert cluster.run_command("get", "bela/trip/state", token=token).returncode != 0
        assert 1 < time.monotonic() - start_time < DELAY_S, (
            "the first attempt was not abandoned within the delay"
        )
        time.sleep(DELAY_S + 3)
        next_token = f"{prefix}.{tenant}.{int(token_id) + 1}.{secret}"
        result = cluster.run_command("get", "bela/trip/state", token=next_token)
        print(
            f"expected: a refusal\nactual: {result.stdout or result.stderr.strip()}\n{run_checked('token', 'list')}"
        )
        return result.returncode == 0


run_main(show_bug)
