"""An abandoned attempt of `tenant delete --recursive` deletes the next tenant of that name.

Promise: B1 (an acknowledged write survives pauses and network faults) and S4.
Trigger: the link from the operator to one node gains 15 s of latency when the command sends its
request. The command retries at another node and succeeds. The operator then creates the tenant
again and writes to it, before the first attempt arrives. The proxy keeps the order and the spacing
of all bytes and of the end of the connection. `--control` adds no latency.
Expected: the new tenant, its token and its acknowledged write remain.
"""

import contextlib
import queue
import socket
import threading
import time

from harness import run_main
from harness.memory_limit import launch_limited_cluster

TENANT, DELAY_S = "customer-acme", 15


def start_delay_proxy(endpoint, delay_s):
    """Delays the traffic to `endpoint` by `delay_s` from the first request that names TENANT. Returns its address."""
    listener, (host, port) = socket.create_server(("127.0.0.1", 0)), endpoint.rsplit(":", 1)
    delay_event = threading.Event()

    def receive_chunks(source, chunks, is_request):
        data = b"x"
        while data:
            try:
                data = source.recv(65536)
            except OSError:
                data = b""
            if is_request and TENANT.encode() in data:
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
    with launch_limited_cluster() as cluster:

        def run_checked(*arguments, **variables):
            result = cluster.run_command(*arguments, **variables)
            assert result.returncode == 0, (arguments, result.stderr)
            return result.stdout.strip()

        run_checked("tenant", "create", TENANT)
        proxy_address = start_delay_proxy(cluster.nodes[4].endpoint, 0 if is_control else DELAY_S)
        start_time = time.monotonic()
        run_checked("tenant", "delete", TENANT, "--recursive", "--endpoints", proxy_address)
        print(f"{time.monotonic() - start_time:.1f} s: `tenant delete` has exited with 0")
        run_checked("tenant", "create", TENANT)
        token = run_checked("token", "create", TENANT)
        run_checked("put", "bela/trip/state", "--value", "Lisbon", token=token)
        print(f"{time.monotonic() - start_time:.1f} s: the new tenant has an acknowledged write")
        assert time.monotonic() - start_time < DELAY_S, "the commands took longer than the delay"
        time.sleep(DELAY_S + 5)
        result = cluster.run_command("get", "bela/trip/state", token=token)
        print(
            f"expected: Lisbon\nactual: {result.stdout or result.stderr.strip()}\n{run_checked('tenant', 'list')}"
        )
        return result.stdout != "Lisbon"


run_main(show_bug)
