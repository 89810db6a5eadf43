"""The faults. Each starts at a healthy status, and affects two nodes, one zone or all nodes."""

import functools
import random
import shutil
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from history._volatile_disk import DISCARDING, VolatileDisk

from harness import BINARY, Cluster, Node, run_checked, select_binary
from harness.network import partition_hosts, restore_network
from harness.servers import stop_servers


class OutageInjector:
    """`probe_service` records calls that must succeed."""

    def __init__(
        self,
        cluster: Cluster,
        disks: list[VolatileDisk],
        zones: list[list[Node]],
        probe_service: Callable[[], None],
        seed: int,
    ) -> None:
        self.cluster, self.disks, self.zones = cluster, disks, zones
        self.probe_service, self.random = probe_service, random.Random(seed)
        self.binaries = dict.fromkeys(cluster.nodes, BINARY)

    def draw_faults(self) -> list[functools.partial[None]]:
        nodes = self.cluster.nodes
        methods = [self.kill_nodes, self.pause_nodes, self.partition_nodes, self.cut_power]
        methods += [self.wipe_nodes, self.roll_back_nodes]
        faults = [
            functools.partial(method, targets)
            for method in methods
            for targets in (self.random.sample(nodes, 2), self.random.choice(self.zones))
        ]
        faults += [functools.partial(self.cut_power, nodes)] * 2
        faults += [functools.partial(self.cut_power_and_wipe_two, nodes)]
        faults += [functools.partial(self.wipe_node_during_outage, self.zones[0])]
        return self.random.sample(faults, len(faults))

    def start_node(self, node: Node) -> None:
        select_binary(self.binaries[node])
        node.start()
        select_binary(BINARY)

    def clear_faults(self) -> None:
        restore_network()
        for node in self.cluster.nodes:
            self.start_node(node) if node.is_stopped else node.send_signal(signal.SIGCONT)

    def _wait_during_outage(self) -> None:
        self.probe_service()
        time.sleep(self.random.choice([0.5, 2, 8]))

    def kill_nodes(self, nodes: list[Node]) -> None:
        stop_servers(nodes)
        self._wait_during_outage()

    def pause_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            node.pause()
        self._wait_during_outage()

    def partition_nodes(self, nodes: list[Node]) -> None:
        """The clients reach both sides."""
        other_hosts = [node.host for node in self.cluster.nodes if node not in nodes]
        partition_hosts([node.host for node in nodes], other_hosts)
        self._wait_during_outage()

    def cut_power(self, nodes: list[Node]) -> None:
        disks = [self.disks[node.index] for node in nodes]
        for disk in disks:
            disk.cut_power()
        time.sleep(0.1)  # An acknowledgement that waits for no flush reaches its client.
        for node in nodes:
            node.send_signal(signal.SIGKILL)
        loss_percent = self.random.choice([10, 50, 100, 100])
        with ThreadPoolExecutor(len(disks)) as pool:
            list(pool.map(lambda disk: disk.restore_power(loss_percent), disks))
        stop_servers(nodes)

    def wipe_nodes(self, nodes: list[Node]) -> None:
        stop_servers(nodes)
        for node in nodes:
            node.erase_directory()

    def roll_back_nodes(self, nodes: list[Node]) -> None:
        self.cut_power(nodes)
        images = {node: self.cluster.directory / f"{node.name}-image" for node in nodes}
        for node, image_directory in images.items():
            shutil.copytree(node.data_directory, image_directory)
            self.start_node(node)
        time.sleep(8)
        self.wipe_nodes(nodes)
        for node, image_directory in images.items():
            shutil.move(image_directory, node.data_directory)
            run_checked("sync", "--file-system", node.data_directory)

    def cut_power_and_wipe_two(self, nodes: list[Node]) -> None:
        self.cut_power(nodes)
        self.wipe_nodes(self.random.sample(nodes, 2))

    def wipe_node_during_outage(self, nodes: list[Node]) -> None:
        stop_servers(nodes)
        self.probe_service()
        time.sleep(12)  # The guarantee requires eight seconds.
        node = self.random.choice([node for node in self.cluster.nodes if node not in nodes])
        self.wipe_nodes([node])
        self.start_node(node)
        self.probe_service()

    def discard_flushes(self, nodes: list[Node]) -> None:
        """Lose synced writes. That is outside the fault model, so the checker must fail."""
        for node in nodes:
            self.disks[node.index].control[0] = DISCARDING
        self.probe_service()
        self.cut_power(nodes)
