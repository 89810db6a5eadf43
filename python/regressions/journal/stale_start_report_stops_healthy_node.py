"""A healthy node exits with "has run in a copy", although no copy of the cluster exists.

Promises: G4 and O3 (a node rejoins after a crash), O7 (only a copy is refused).

Trigger: all nodes are killed and started, and node-5 is killed and started again about a second
later. node-5 is behind a TCP proxy that models slow links from three of its peers: their
connections take 1.4 s to establish, as after a lost SYN, and have a low bandwidth. The proxy never
changes, reorders or replays the bytes of a connection. The delay of the second restart varies by
round. With `--control`, the restarts are the same, but all links are fast.

Expected: node-5 keeps running, and the cluster becomes healthy after each round.
"""

import asyncio
import contextlib
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

from harness import Cluster, poll_until, run_main

PROXY_PORT, DURATION_S = 7600, 150
CONNECT_DELAY_S, CHUNK_BYTES, CHUNK_DELAY_S = 1.4, 64, 0.02
SLOW_PEER_NAMES = [b"node-2", b"node-3", b"node-4"]


class Proxy:
    def __init__(self, upstream_port: int) -> None:
        self.upstream_port, self.is_slow = upstream_port, False
        threading.Thread(target=asyncio.run, args=[self.run_server()], daemon=True).start()

    async def run_server(self) -> None:
        await (
            await asyncio.start_server(self.relay_connection, "127.0.0.1", PROXY_PORT)
        ).serve_forever()

    async def copy_stream(self, reader, writer, is_throttled: bool) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(
                CHUNK_BYTES if is_throttled and self.is_slow else 1 << 16
            ):
                await asyncio.sleep(CHUNK_DELAY_S if is_throttled and self.is_slow else 0)
                writer.write(data)
                await writer.drain()

    async def relay_connection(self, reader, writer) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            handshake = await reader.read(1024)
            is_slow_peer = any(name in handshake for name in SLOW_PEER_NAMES)
            await asyncio.sleep(CONNECT_DELAY_S if is_slow_peer and self.is_slow else 0)
            upstream_reader, upstream_writer = await asyncio.open_connection(
                "127.0.0.1", self.upstream_port
            )
            upstream_writer.write(handshake)
            await asyncio.gather(
                self.copy_stream(reader, upstream_writer, is_slow_peer),
                self.copy_stream(upstream_reader, writer, False),
            )


def reproduce_bug(is_control: bool) -> bool:
    with (
        TemporaryDirectory() as directory,
        contextlib.ExitStack() as stack,
        ThreadPoolExecutor(5) as pool,
    ):
        cluster = Cluster(0, directory=Path(directory), omits_stopped_nodes=True)
        stack.callback(cluster.kill_servers)
        cluster.add_archive()
        node = [cluster.define_node(number) for number in range(1, 6)][-1]
        node.extra_arguments = ["--advertise-peer-address", f"127.0.0.1:{PROXY_PORT}"]
        proxy = Proxy(node.port + 1)
        list(pool.map(cluster.start_node, cluster.nodes_by_number))
        cluster.run_checked_command("init")
        cluster.wait_until_healthy(90)

        print("expected: node-5 never exits by itself")
        deadline, round_count = time.monotonic() + DURATION_S, 0
        while time.monotonic() < deadline:
            round_count += 1
            cluster.stop_nodes()
            proxy.is_slow = not is_control
            list(pool.map(cluster.start_node, cluster.nodes_by_number))
            time.sleep(delay_s := random.uniform(0.8, 1.8))
            cluster.stop_nodes([5])
            cluster.start_node(5)
            if poll_until(lambda: not node.is_running(), 1.5):
                print(
                    f"actual:   exit code {node.process.returncode} in round {round_count}, delay_s={delay_s:.2f}"
                )
                print(node.read_log().splitlines()[-1])
                assert "has run in a copy" in node.read_log(), "node-5 exited for another reason"
                proxy.is_slow = False
                cluster.start_node(5)
                print(
                    "healthy after another start of node-5:",
                    poll_until(lambda: cluster.is_healthy(), 20),
                )
                return True
            proxy.is_slow = False
            cluster.wait_until_healthy(90)
        print(f"actual:   no exit in {round_count} rounds")
        return False


run_main(reproduce_bug)
