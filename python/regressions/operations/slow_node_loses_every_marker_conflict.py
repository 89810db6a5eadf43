"""While several nodes write sequence markers, the node with the highest archive latency completes no move.

Promises: P3 and G5, as for ARCHIVE-27.

Trigger: the archive address of the control leader leads to an empty service. Clients move groups in all shards.
The archive's replies to one shard leader take ADDED_LATENCY_S longer than those to the others.

Expected: each of PROBE_COUNT moves, which are spread over the shards, ends within MOVE_TIMEOUT_S.
With `--control`, the control leader keeps the archive.
"""

import contextlib
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from _archive_proxy import (
    PROXY_PORT_OFFSET,
    ArchiveProxy,
    list_leader_numbers,
    restart_behind_proxy,
)

import tiermem
from harness import ArchiveService, run_main, start_cluster
from harness.values import write_groups

ADDED_LATENCY_S = float(os.environ.get("ADDED_LATENCY_S", "0.5"))
MOVE_TIMEOUT_S = 20
PROBE_COUNT = 12
LOAD_COUNT = 240


class DelayingProxy(ArchiveProxy):
    latency_s = 0.0

    def forward_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        archive_port = self.archive_port
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and archive_port == self.archive_port:
                if data.startswith(b"HTTP/1.1"):
                    time.sleep(self.latency_s)
                destination.sendall(data)
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5, shard_count=3) as cluster, contextlib.ExitStack() as stack:
        proxies = {}
        for number, node in cluster.nodes_by_number.items():
            proxies[number] = DelayingProxy(node.port + PROXY_PORT_OFFSET, cluster.archives[0].port)
            restart_behind_proxy(cluster, number)
        for _ in range(8):
            cluster.wait_until_settled(stable_s=4)
            control_leader, *shard_leaders = leaders = list_leader_numbers(cluster)
            if control_leader not in shard_leaders and len(set(shard_leaders)) > 1:
                break
            restart_behind_proxy(cluster, control_leader)
        else:
            raise RuntimeError(f"the leaders are not separate: {leaders=}")
        empty = ArchiveService(cluster.directory, "empty", 7300)
        empty.start()
        stack.callback(empty.stop)
        client = cluster.create_client(timeout_s=MOVE_TIMEOUT_S)

        def measure_move(namespace: str) -> float | None:
            start_time = time.monotonic()
            try:
                client.group(namespace, "group").move("archive")
            except tiermem.TiermemError:
                return None
            return round(time.monotonic() - start_time, 1)

        with ThreadPoolExecutor(LOAD_COUNT) as pool:
            if None in list(pool.map(measure_move, write_groups(client, "first", 20, 5_000))):
                raise RuntimeError("a move has failed before the fault")
            namespaces = write_groups(client, "user", LOAD_COUNT, 5_000)
            proxies[shard_leaders[0]].latency_s = ADDED_LATENCY_S
            if not is_control:
                proxies[control_leader].archive_port = empty.port
            futures = []
            for namespace in namespaces:
                futures.append(pool.submit(measure_move, namespace))
                time.sleep(0.1)
        durations_s = [future.result() for future in futures[:PROBE_COUNT]]
        print(f"leaders before: {leaders}, after: {list_leader_numbers(cluster)}, {durations_s=}")
        print("expected: failure_count=0")
        print(f"actual:   failure_count={durations_s.count(None)}")
        return None in durations_s


run_main(reproduce_bug)
