"""The faults. Each starts at a healthy status and stays within docs/guarantees.md."""

import errno
import json
import os
import random
import shutil
import signal
import time
import urllib.request
from collections.abc import Callable

from history import Commit, Read
from processes import Cluster, LivenessError, Server, kill_servers, start_servers, wait_until
from recorder import Recorder
from workload import NAMESPACES, Workload

from tiermem import ObjectRead


class FaultInjector:
    def __init__(self, cluster: Cluster, recorder: Recorder, seed: int) -> None:
        self.cluster, self.recorder = cluster, recorder
        self.random = random.Random(seed)
        self.workload = Workload(recorder, f"{seed}-faults", cluster.binary)
        # Corruption counts until it is found, so afterwards only the same two nodes lose data.
        self.loss_candidates = cluster.nodes

    def get_faults(self, scenario: str) -> list[Callable[[], None]]:
        crashes = [self.kill_one, self.kill_two, self.kill_all, self.pause_nodes, self.kill_archive]
        losses = [self.empty_directories, self.roll_back_directories, self.kill_all_and_empty_two]
        return {
            "crash": [*crashes, self.degrade_archive, self.restart_in_sequence],
            "loss": [*losses, self.kill_two],
            "corruption": [self.corrupt_segments, self.corrupt_any_files, *losses],
            "tier-full": [self.fill_tiers, self.kill_two, self.kill_all],
            "disk-full": [self.fill_two_filesystems, self.fill_all_filesystems, self.kill_two],
        }[scenario]

    def _sleep(self) -> None:
        time.sleep(self.random.uniform(0.2, 5))

    def _probe_service(self) -> None:
        """Require a commit in each namespace."""
        for namespace in NAMESPACES[:-1]:
            address, value = (namespace, "probe"), self.workload.create_value(100)
            commit = self.recorder.record_commit(address, Commit(puts={"a": value}))
            if commit.error:
                raise LivenessError(f"a commit failed with {commit.error}: {commit.message}")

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

    def roll_back_directories(self) -> None:
        nodes = self.random.sample(self.loss_candidates, 2)
        backups = self.cluster.directory.parent / "backups"
        kill_servers(nodes)
        for node in nodes:
            shutil.copytree(node.data_directory, backups / node.name)
        start_servers(nodes)
        self.cluster.wait_until_healthy()
        self._sleep()
        killed_nodes = self.random.choice([nodes, self.cluster.nodes])
        kill_servers(killed_nodes)
        for node in nodes:
            node.empty_directory()
            shutil.copytree(backups / node.name, node.data_directory, dirs_exist_ok=True)
        shutil.rmtree(backups)
        start_servers(killed_nodes)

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

    def _wait_for_commit(self) -> None:
        def is_accepted() -> bool:
            commit = Commit(puts={"a": self.workload.create_value(2**20)})
            return not self.recorder.record_commit(("filler", "probe"), commit).error

        wait_until("a commit after space was freed", is_accepted)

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
        self._wait_for_commit()

    def _fill_filesystems(self, nodes: list[Server]) -> None:
        paths = [node.data_directory / "ballast" for node in nodes]
        deadline = time.monotonic() + 6
        while time.monotonic() < deadline:
            for path in paths:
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
        for path in paths:
            path.unlink()
        self._wait_for_commit()

    def fill_two_filesystems(self) -> None:
        self._fill_filesystems(self.random.sample(self.cluster.nodes, 2))

    def fill_all_filesystems(self) -> None:
        self._fill_filesystems(self.cluster.nodes)
