"""The client processes. Most share their groups, so that their calls overlap."""

import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from multiprocessing.synchronize import Event as Signal
from pathlib import Path

from history import Commit, Event, Read, Value, save_events
from recorder import Recorder

from tiermem import Client, NameRange, ObjectRead, RangeRead, Tier, TraceRead, UnavailableError

NAMESPACES = ["user-0", "user-1", "user-2", "user-3", "usér/4", "erased"]
OBJECT_NAMES = [f"{prefix}/{index:02}" for prefix in ("a", "b", "é", "😀") for index in range(30)]
TRACE_NAMES = ["log", "b/log"]
TIERS: list[Tier] = ["dram", "nvme", "archive"]
SMALL_NAMESPACE = "small"
SMALL_GROUP_COUNT = 64
TENANT = "other"


@dataclass(frozen=True)
class ClientRole:
    """One process. Its threads share one `Client`, and so one stream for each node."""

    name: str
    timeout: float
    thread_count: int = 1
    tenant: str = ""


# Short timeouts produce unknown outcomes even without a fault.
CLIENT_ROLES = [
    *(ClientRole("mixed", timeout) for timeout in (0.05, 0.3, 1.0, 3.0, 10.0)),
    ClientRole("holds", 10.0),
    ClientRole("large", 5.0),
    # A stream carries 256 calls, so a paused node makes the others wait in the client.
    ClientRole("small", 2.0, thread_count=300),
    # It uses the same names as the previous role, and must see none of its writes.
    ClientRole("small", 0.3, thread_count=16, tenant=TENANT),
]


@dataclass(frozen=True)
class Signals:
    """The clients send calls while `traffic` is set. `stop` is set when the cluster is healthy."""

    traffic: Signal
    stop: Signal


class Workload:
    def __init__(self, recorder: Recorder, seed: str, binary: Path) -> None:
        self.recorder, self.seed, self.binary = recorder, seed, binary
        self.random = random.Random(seed)
        self.value_count = 0
        self.repeatable_commits: list[Event] = []

    def create_value(self, size: int | None = None) -> Value:
        self.value_count += 1
        if size is None:
            size = self.random.randint(0, self.random.choice([0, 200, 200, 2000, 2000, 100_000]))
        return Value(f"{self.seed}-{self.value_count}", size)

    def create_range(self) -> NameRange:
        start, end = sorted(self.random.sample(OBJECT_NAMES, 2))
        ranges = [NameRange(start[:3]), NameRange("", start, end), NameRange(start[:2], start)]
        return self.random.choice(ranges)

    def create_commit(self) -> Commit:
        rng = self.random
        names = rng.sample(OBJECT_NAMES, rng.choice([1, 1, 3, 3, 8, 40]))
        commit = Commit(delete_group=rng.random() < 0.01)
        if rng.random() < 0.1:
            commit.delete_ranges = [self.create_range()]
        if commit.delete_group and rng.random() < 0.5:
            return commit
        for name in names:
            if rng.random() < 0.15:
                commit.deletes.append(name)
                continue
            commit.puts[name] = replace(
                self.create_value(),
                kind=rng.choice(["state", "vector", "blob"]),
                if_absent=rng.random() < 0.2,
                streamed=rng.random() < 0.02,
            )
        for name in rng.sample(TRACE_NAMES, rng.randint(0, 2)):
            sizes = [rng.randint(8, 500) for _ in range(rng.randint(1, 4))]
            commit.appends[name] = [self.create_value(size) for size in sizes]
        # Trims are frequent, because `stat` still counts the records of a long trim for a while.
        for name in TRACE_NAMES:
            if rng.random() < 0.1:
                commit.trim_to_last[name] = rng.randrange(40)
            elif rng.random() < 0.05:
                commit.trim_before[name] = rng.randrange(100)
        return commit

    def create_read(self) -> Read:
        rng = self.random
        read = Read()
        for name in rng.sample(OBJECT_NAMES, 6):
            byte_range = ObjectRead(name, rng.randint(0, 300), rng.choice([None, 0, 50, 5000]))
            choices = [ObjectRead(name), byte_range, ObjectRead(name, metadata_only=True)]
            read.objects.append(rng.choice(choices))
        for name in TRACE_NAMES:
            by_offset = TraceRead(rng.randint(0, 60), rng.choice([None, 1, 20]))
            read.traces[name] = rng.choice([None, 1, 10, by_offset])
        return read

    def send_commit(self, address: tuple[str, str], commit: Commit) -> None:
        request_id = None
        if self.random.random() < 0.3:
            with contextlib.suppress(UnavailableError):
                request_id = self.recorder.client.create_request_id()
        event = self.recorder.record_commit(address, commit, request_id)
        if event.request_id and event.error in ("", "ConflictError"):
            self.repeatable_commits.append(event)

    def send_conditional_commit(self, address: tuple[str, str]) -> None:
        read, commit = self.create_read(), self.create_commit()
        snapshot = self.recorder.record_read(address, read, touch=True).result
        if snapshot is None:
            return
        match self.random.randrange(3):
            case 0:
                commit.if_version = snapshot.version
            case 1:
                for name in (selection.name for selection in read.objects):
                    view = snapshot.objects.get(name)
                    commit.if_object_versions[name] = view.version if view else 0
            case _:
                trace = snapshot.traces.get("log")
                commit.if_trace_lengths["log"] = trace.length if trace else 0
        self.send_commit(address, commit)

    def read_pages(self, address: tuple[str, str]) -> None:
        rng, bounds = self.random, self.create_range()
        page = RangeRead(bounds.prefix, bounds.start, bounds.end, limit=rng.choice([3, 10, 40]))
        page = replace(page, reverse=rng.random() < 0.5, metadata_only=rng.random() < 0.3)
        last_name = None
        while True:
            read = Read(ranges=[(page, last_name)])
            snapshot = self.recorder.record_read(address, read, touch=rng.random() < 0.5).result
            if snapshot is None or self.recorder.cursors[0] is None:
                return
            page = replace(page, cursor=self.recorder.cursors[0])
            last_name = snapshot.pages[0][0][-1].name

    def run_mixed_step(self) -> None:
        rng, recorder = self.random, self.recorder
        # The busy groups rotate, so the others are demoted automatically and recalled later.
        group_index = rng.randrange(6) if rng.random() < 0.02 else int(time.monotonic() / 4) % 6
        address = (rng.choice(NAMESPACES), f"group-{group_index}")
        choice = rng.randrange(100)
        if choice < 25:
            self.send_commit(address, self.create_commit())
        elif choice < 45:
            self.send_conditional_commit(address)
        elif choice < 68:
            recorder.record_read(address, self.create_read(), touch=rng.random() < 0.7)
        elif choice < 76:
            self.read_pages(address)
        elif choice < 80:
            recorder.record_move(address, rng.choice(TIERS))
        elif choice < 83:
            recorder.record_stat(address)
        elif choice < 86:
            recorder.record_group_listing(address[0], rng.choice(["", "group-", address[1]]))
        elif choice < 87:
            recorder.record_namespace_listing()
        elif choice < 88 and address[0] == "erased":
            recorder.record_namespace_deletion(address[0])
        elif choice < 89 and "/" not in address[0]:
            recorder.record_cli_get(self.binary, address, rng.choice(OBJECT_NAMES))
        elif choice < 93 and self.repeatable_commits:
            recorder.repeat_commit(rng.choice(self.repeatable_commits[-200:]))
        elif unresolved := recorder.get_unresolved_commits():
            recorder.retry_commit(unresolved[0])
        time.sleep(0.005)

    def run_holds_step(self) -> None:
        """Move a private group. A download is this client's touching read; reads do not touch."""
        recorder, value = self.recorder, self.create_value(3000)
        address = ("holds", value.token)
        if recorder.record_commit(address, Commit(puts={"a": value})).error:
            return
        for _ in range(3):
            if (
                self.random.random() < 0.7
                and recorder.record_download(address, ObjectRead("a")).error
            ):
                return
            if recorder.record_move(address, self.random.choice(TIERS)).error:
                return
            recorder.record_stat(address)
            recorder.record_read(address, Read([ObjectRead("a")]), touch=False)
            time.sleep(0.3)
            recorder.record_stat(address)
        earlier_moves = [event for event in recorder.events if event.operation == "move"]
        recorder.record_stat(("holds", self.random.choice(earlier_moves).group))

    def run_large_step(self) -> None:
        rng, address = self.random, ("large", f"group-{self.random.randrange(2)}")
        size = rng.choice([1, 3, 3, 9, 20, 70]) * 2**20 + rng.randrange(5000)
        value = replace(self.create_value(size), kind="blob", streamed=rng.random() < 0.7)
        commit = Commit(puts={"video": value}, appends={"log": [self.create_value(100)]})
        event = self.recorder.record_commit(address, commit)
        if event.error == "OutcomeUnknownError":
            self.recorder.retry_commit(event)
        self.recorder.record_move(address, rng.choice(TIERS))
        for selection in (ObjectRead("video"), ObjectRead("video", rng.randrange(size), 2**21)):
            self.recorder.record_download(address, selection)
        time.sleep(2)

    def run_small_step(self) -> None:
        rng, recorder = self.random, self.recorder
        address = (SMALL_NAMESPACE, f"group-{rng.randrange(SMALL_GROUP_COUNT)}")
        read = Read([ObjectRead("state")], traces={"log": 3})
        snapshot = recorder.record_read(address, read, touch=True).result
        commit = Commit({"state": self.create_value(200)}, {"log": [self.create_value(50)]})
        if snapshot is not None and rng.random() < 0.3:
            commit.if_version = snapshot.version
        recorder.record_commit(address, commit)
        # The sleeps of all threads end at the same few moments, so that their calls form batches.
        time.sleep(rng.randrange(8) / 4 + -time.monotonic() % 0.25)
        if rng.random() < 0.7 and (unresolved := recorder.get_unresolved_commits()):
            recorder.retry_commit(unresolved[0])


def run_client(
    role: ClientRole,
    token: str | None,
    seed: str,
    endpoints: list[str],
    binary: Path,
    path: Path,
    signals: Signals,
) -> None:
    """Run until `signals.stop`, and save the record."""
    client = Client(endpoints, role.timeout, token)
    recorders = [Recorder(endpoints, client) for _ in range(role.thread_count)]

    def run_thread(index: int) -> None:
        workload = Workload(recorders[index], f"{seed}-{index}", binary)
        run_step = {
            "mixed": workload.run_mixed_step,
            "holds": workload.run_holds_step,
            "large": workload.run_large_step,
            "small": workload.run_small_step,
        }[role.name]
        while signals.traffic.wait() and not signals.stop.is_set():
            run_step()
        recorders[index].resolve_commits()

    try:
        with ThreadPoolExecutor(role.thread_count) as executor:
            list(executor.map(run_thread, range(role.thread_count)))
    finally:
        events = (event for recorder in recorders for event in recorder.events)
        save_events(path, (replace(event, tenant=role.tenant) for event in events))
