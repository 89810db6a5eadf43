"""The faults. Each starts at a healthy status and stays within docs/reference/guarantees.md."""

import contextlib
import errno
import json
import os
import random
import shutil
import signal
import threading
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from history import Commit, Event, Read, Value
from processes import Cluster, LivenessError, Server, kill_servers, start_servers, wait_until
from recorder import Recorder
from workload import NAMESPACES, SMALL_GROUP_COUNT, SMALL_NAMESPACE, Signals, Workload

from tiermem import Client, ObjectRead


class FaultInjector:
    def __init__(
        self, cluster: Cluster, recorder: Recorder, signals: Signals, scenario: str, seed: int
    ) -> None:
        self.cluster, self.recorder, self.signals = cluster, recorder, signals
        self.scenario, self.random = scenario, random.Random(seed)
        self.can_be_full = scenario in ("tier-full", "disk-full")
        if scenario == "tier-full":
            # The largest values exceed nvme.capacity, so the tier can fill at any time.
            recorder.events.append(Event("nvme_full", "", "", None, 0))
        self.workload = Workload(recorder, f"{seed}-faults", cluster.binary)
        self.backup_directory = cluster.directory.parent / "backups"
        # Corruption counts until it is found, so afterwards only the same two nodes lose data.
        self.loss_candidates = cluster.nodes

    def get_faults(self) -> list[Callable[[], None]]:
        crashes = [self.kill_one, self.kill_two, self.kill_all, self.pause_nodes, self.kill_archive]
        losses = [self.empty_directories, self.roll_back_directories, self.kill_all_and_empty_two]
        return {
            "crash": [*crashes, self.degrade_archive, self.restart_in_sequence, self.flood_shard],
            "loss": [*losses, self.empty_pairs_in_sequence, self.hide_only_current_node],
            "membership": [self.drain_node, self.kill_all_and_declare_two_lost, self.kill_two],
            "elastic": [
                self.split_and_kill_two,
                self.split_and_kill_all,
                self.split_and_empty_two,
                self.split_and_roll_back_two,
                self.join_and_kill_one,
                self.join_and_drain,
                self.pause_idle_nodes,
                self.erase_and_kill_two,
            ],
            "corruption": [self.corrupt_segments, self.corrupt_any_files, *losses],
            "tier-full": [self.fill_tiers, self.kill_two, self.kill_all],
            "disk-full": [
                self.fill_two_filesystems,
                self.fill_all_filesystems,
                self.fill_all_but_log_reserves,
                self.kill_all_while_full,
                self.kill_two,
            ],
        }[self.scenario]

    def _sleep(self) -> None:
        time.sleep(self.random.uniform(0.2, 5))

    def _probe_service(self) -> None:
        """Require a commit in each namespace. A full tier must free space without an operator."""
        for namespace in NAMESPACES[:-1]:
            self._wait_for_commit(namespace, 100)

    def _restart_after_probe(self, servers: list[Server]) -> None:
        kill_servers(servers)
        self._probe_service()
        self._sleep()
        start_servers(servers)

    def kill_one(self) -> None:
        self._restart_after_probe(self.random.sample(self.cluster.nodes, 1))

    def kill_two(self) -> None:
        self._restart_after_probe(self.random.sample(self.cluster.nodes, 2))

    def kill_archive(self) -> None:
        self._restart_after_probe([self.cluster.archive])

    def kill_all(self) -> None:
        servers = [*self.cluster.nodes, self.cluster.archive]
        kill_servers(servers)
        for server in self.random.sample(servers, len(servers)):
            time.sleep(self.random.uniform(0, 0.5))
            server.start_process()

    def restart_in_sequence(self) -> None:
        for _ in range(8):
            node = self.random.choice(self.cluster.nodes)
            kill_servers([node])
            node.start_process()
            time.sleep(self.random.uniform(0, 0.8))

    def pause_nodes(self) -> None:
        nodes = self.random.sample(self.cluster.nodes, self.random.randint(1, 4))
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
        if len(nodes) <= 2:
            self._probe_service()
        self._sleep()
        for node in nodes:
            node.send_signal(signal.SIGCONT)

    def flood_shard(self) -> None:
        """Queue more commits at a paused leader than it has slots, and than a client may send."""
        endpoints, call_count = self.cluster.endpoints, 1200
        timeouts = (0.3, 0.55, 0.6, 8)
        recorders = [Recorder(endpoints, Client(endpoints, timeout)) for timeout in timeouts]
        barrier = threading.Barrier(call_count + 1)

        def send_commit(index: int, value: Value) -> Event:
            barrier.wait()
            address, commit = ("flood", f"group-{index % 101}"), Commit(appends={"log": [value]})
            return recorders[index % len(recorders)].record_commit(address, commit)

        with ThreadPoolExecutor(call_count) as executor:
            values = [self.workload.create_value(50) for _ in range(call_count)]
            events = executor.map(send_commit, range(call_count), values)
            for recorder in recorders:
                recorder.record_read(("flood", "group-0"), Read([ObjectRead("a")]), touch=False)
            for node in self.cluster.nodes:
                node.send_signal(signal.SIGSTOP)
            barrier.wait()
            time.sleep(0.4)
            for node in self.cluster.nodes:
                node.send_signal(signal.SIGCONT)
        self.recorder.events += events

    def _set_archive_faults(self, faults: dict[str, object]) -> None:
        address = self.cluster.archive.endpoint.removeprefix("http://")
        url, body = f"http://{address}/_tiermem/faults", json.dumps(faults).encode()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        opener.open(urllib.request.Request(url, body, method="PUT"), timeout=30).close()

    def degrade_archive(self) -> None:
        faults = ("unavailable", "short_body", "late_write")
        probabilities = {f"{name}_probability": 0.2 for name in faults}
        self._set_archive_faults({**probabilities, "late_write_delay": "3s"})
        self._probe_service()
        time.sleep(5)
        self._set_archive_faults({})

    def _lose_data(self, nodes: list[Server], killed_nodes: list[Server]) -> None:
        kill_servers(killed_nodes)
        for node in nodes:
            node.empty_directory()
        start_servers(killed_nodes)

    def empty_directories(self) -> None:
        nodes = self.random.sample(self.loss_candidates, 2)
        self._lose_data(nodes, nodes)

    def kill_all_and_empty_two(self) -> None:
        self._lose_data(self.random.sample(self.loss_candidates, 2), self.cluster.nodes)

    def empty_pairs_in_sequence(self) -> None:
        """Rely on the first healthy status, while no archive copy can hide a missed repair."""
        self._set_archive_faults({"full": True})
        time.sleep(3)
        nodes = self.random.sample(self.cluster.nodes, 5)
        for pair in (nodes[:2], nodes[2:4], [nodes[4], nodes[0]]):
            self._lose_data(pair, pair)
            self.cluster.wait_until_healthy()
        self._set_archive_faults({})

    def hide_only_current_node(self) -> None:
        """Run two lagging and two rolled-back or empty nodes while the current one is paused."""
        *lagging_nodes, hidden_node = self.random.sample(self.cluster.nodes, 3)
        others = [node for node in self.cluster.nodes if node not in [*lagging_nodes, hidden_node]]
        nodes = self.random.sample(others, 2)
        self._back_up_directories(self.random.choice([nodes, nodes[:1], []]))
        kill_servers(lagging_nodes)
        self._probe_service()
        time.sleep(2)
        hidden_node.send_signal(signal.SIGSTOP)
        kill_servers(nodes)
        self._restore_directories(nodes)
        start_servers([*lagging_nodes, *nodes])
        time.sleep(6)
        hidden_node.send_signal(signal.SIGCONT)

    def _back_up_directories(self, nodes: list[Server]) -> None:
        kill_servers(nodes)
        for node in nodes:
            shutil.copytree(node.data_directory, self.backup_directory / node.name)
        start_servers(nodes)
        self.cluster.wait_until_healthy()

    def _restore_directories(self, nodes: list[Server]) -> None:
        """A node without a backup is left empty."""
        for node in nodes:
            node.empty_directory()
            if (backup := self.backup_directory / node.name).exists():
                shutil.copytree(backup, node.data_directory, dirs_exist_ok=True)
                shutil.rmtree(backup)

    def roll_back_directories(self) -> None:
        self._roll_back_after(self._sleep)

    def _roll_back_after(self, run_task: Callable[[], None]) -> None:
        nodes = self.random.sample(self.loss_candidates, 2)
        self._back_up_directories(nodes)
        run_task()
        killed_nodes = self.random.choice([nodes, self.cluster.nodes])
        kill_servers(killed_nodes)
        self._restore_directories(nodes)
        start_servers(killed_nodes)

    def drain_node(self) -> None:
        node = self.random.choice(self.cluster.nodes)
        self.cluster.run_operator_command("node", "drain", node.name)
        kill_servers([node])
        self.cluster.nodes.remove(node)
        self.cluster.run_operator_command("node", "declare-lost", node.name)

    def kill_all_and_declare_two_lost(self) -> None:
        nodes = self.random.sample(self.cluster.nodes, 2)
        kill_servers(self.cluster.nodes)
        for node in nodes:
            self.cluster.nodes.remove(node)
        start_servers(self.cluster.nodes)
        self._sleep()
        self.cluster.run_operator_command("node", "declare-lost", *(node.name for node in nodes))

    def _split_namespaces(self) -> None:
        """Start shards inside the busy namespace, the one that is deleted, and a third."""
        for address in (
            f"{SMALL_NAMESPACE}/group-{self.random.randrange(SMALL_GROUP_COUNT)}",
            f"erased/group-{self.random.randrange(5)}",
            f"user-{self.random.randrange(4)}/group-{self.random.randrange(5)}",
        ):
            self.cluster.run_operator_command("shard", "split", "--at", address)

    def _inject_during(self, run_task: Callable[[], object], inject: Callable[[], None]) -> None:
        with ThreadPoolExecutor(1) as executor:
            task = executor.submit(run_task)
            time.sleep(self.random.uniform(0, 1))
            inject()
            task.result()

    def split_and_kill_two(self) -> None:
        self._inject_during(self._split_namespaces, self.kill_two)

    def split_and_kill_all(self) -> None:
        self._inject_during(self._split_namespaces, self.kill_all)

    def split_and_empty_two(self) -> None:
        self._inject_during(self._split_namespaces, self.empty_directories)

    def split_and_roll_back_two(self) -> None:
        self._roll_back_after(self._split_namespaces)

    def join_and_kill_one(self) -> None:
        self.cluster.add_node()
        self._sleep()
        self.kill_one()

    def join_and_drain(self) -> None:
        self.cluster.add_node()
        self._inject_during(self._split_namespaces, self.drain_node)

    def pause_idle_nodes(self) -> None:
        """Depose idle leaders, and wake them when the clients resume after newer commits."""
        nodes = self.random.sample(self.cluster.nodes, 2)
        for number in (signal.SIGSTOP, signal.SIGCONT):
            self.signals.traffic.clear()
            time.sleep(6)
            self.signals.traffic.set()
            for node in nodes:
                node.send_signal(number)
            self._probe_service()
            time.sleep(2)

    def erase_and_kill_two(self) -> None:
        """Delete a group with copies on NVMe and in the archive, and search all files for it."""
        recorder, client = self.recorder, self.recorder.client
        values = [self.workload.create_value(5000) for _ in range(2)]
        address = ("user-0", f"secret-{values[0].token}")
        # A stored key has each byte of a name plus one.
        markers = [bytes(byte + 1 for byte in address[1].encode())]
        markers += [value.generate_data()[:32] for value in values]
        events = [
            recorder.record_commit(address, Commit(puts={"a": values[0]})),
            recorder.record_move(address, "archive"),
            recorder.record_commit(address, Commit(puts={"b": values[1]})),
        ]
        if errors := [event.message for event in events if event.error]:
            raise LivenessError(f"cannot write {address}: {errors}")
        if missing := [marker for marker in markers if not self._find_files([marker])]:
            raise LivenessError(f"the search does not find {missing} before the deletion")
        recorder.record_commit(address, Commit(delete_group=True))
        self._inject_during(lambda: client.erase(timeout=240), self.kill_two)
        if paths := self._find_files([*markers, address[1].encode()]):
            raise LivenessError(f"the erased group {address} remains in {paths}")

    def _find_files(self, markers: list[bytes]) -> list[Path]:
        paths = []
        for server in [*self.cluster.nodes, self.cluster.archive]:
            for directory, _, names in os.walk(server.data_directory):
                for path in (Path(directory, name) for name in names):
                    with contextlib.suppress(FileNotFoundError):
                        if any(map(path.read_bytes().__contains__, markers)):
                            paths.append(path)
        return paths

    def _corrupt_files(self, pattern: str) -> None:
        nodes = self.loss_candidates = self.random.sample(self.loss_candidates, 2)
        kill_servers(nodes)
        for node in nodes:
            paths = [path for path in sorted(node.data_directory.glob(pattern)) if path.is_file()]
            for path in paths:
                size = path.stat().st_size
                if size == 0 or self.random.random() < 0.5:
                    continue
                with path.open("r+b") as file:
                    if self.random.random() < 0.3:
                        file.truncate(self.random.randrange(size))
                        continue
                    for _ in range(1 + size // 100_000):
                        file.seek(offset := self.random.randrange(size))
                        file.write(self.random.randbytes(min(16, size - offset)))
        start_servers(nodes)

    def corrupt_segments(self) -> None:
        self._corrupt_files("segments/**/*")

    def corrupt_any_files(self) -> None:
        self._corrupt_files("*/**/*")

    def _commit_until_refused(self) -> list[tuple[str, str]]:
        """Write 1 MiB to one new group after another until a commit gets `TierFullError`."""
        addresses: list[tuple[str, str]] = []

        def is_refused() -> bool:
            value = self.workload.create_value(2**20)
            addresses.append(("filler", value.token))
            event = self.recorder.record_commit(addresses[-1], Commit(puts={"a": value}))
            return event.error == "TierFullError"

        wait_until("TierFullError", is_refused)
        return addresses

    def _wait_for_commit(self, namespace: str, size: int) -> None:
        def is_accepted() -> bool:
            commit = Commit(puts={"a": self.workload.create_value(size)})
            event = self.recorder.record_commit((namespace, "probe"), commit)
            if event.error and not (event.error == "TierFullError" and self.can_be_full):
                raise LivenessError(f"a commit failed with {event.error}: {event.message}")
            return not event.error

        wait_until(f"free space for {size} bytes in {namespace}", is_accepted)

    def fill_tiers(self) -> None:
        self._set_archive_faults({"full": True})
        addresses = self._commit_until_refused()
        self._sleep()
        for address in addresses:
            read = self.recorder.record_read(address, Read([ObjectRead("a")]), touch=False)
            deletion = self.recorder.record_commit(address, Commit(delete_group=True))
            if read.error or deletion.error:
                raise LivenessError(f"with full tiers: {read.message} {deletion.message}")
        self._set_archive_faults({})
        self._wait_for_commit("filler", 2**20)

    def _fill_filesystems(
        self, nodes: list[Server], killed_nodes: list[Server], keeps_log_reserves: bool = False
    ) -> None:
        """The ballast also takes the reserves of the Raft logs, unless `keeps_log_reserves`."""
        paths = [node.data_directory / "ballast" for node in nodes]
        self.recorder.events.append(period := Event("nvme_full", "", "", None, time.monotonic()))
        deadline = time.monotonic() + 6
        while time.monotonic() < deadline:
            for node, path in zip(nodes, paths, strict=True):
                if not keeps_log_reserves:
                    node.release_log_reserve()
                try:
                    with path.open("ab", buffering=0) as file:
                        usage = os.statvfs(path)
                        free_bytes = usage.f_bavail * usage.f_frsize
                        if free_bytes:
                            os.posix_fallocate(file.fileno(), file.tell(), free_bytes)
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
            time.sleep(0.05)
        if len(nodes) <= 2:
            self._probe_service()
        kill_servers(killed_nodes)
        for path in paths:
            path.unlink()
        start_servers(killed_nodes)
        self._wait_for_commit("filler", 2**20)
        self.cluster.wait_until_healthy()
        period.end_time = time.monotonic()

    def fill_two_filesystems(self) -> None:
        self._fill_filesystems(self.random.sample(self.cluster.nodes, 2), [])

    def fill_all_filesystems(self) -> None:
        self._fill_filesystems(self.cluster.nodes, [])

    def fill_all_but_log_reserves(self) -> None:
        self._fill_filesystems(self.cluster.nodes, [], keeps_log_reserves=True)

    def kill_all_while_full(self) -> None:
        self._fill_filesystems(self.cluster.nodes, self.cluster.nodes)
