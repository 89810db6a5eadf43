"""Inputs that have broken other stores of agent memory."""

import json
import multiprocessing
import os
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from cluster import run_cluster, wait_until

import tiermem
from tiermem import Client, Group

TIERS: list[tiermem.Tier] = ["dram", "nvme", "archive"]


@pytest.mark.parametrize("tier", TIERS)
def test_unusual_names_and_values(client: Client, namespace: str, tier: tiermem.Tier) -> None:
    names = ["a/b", "%2F", "a:b", "..", " ", "🧠", "\0", "x" * 1024]
    values = [b"", b"\0", bytes(range(256)), b"a\0b"]
    puts = {name: values[index % len(values)] for index, name in enumerate(names)}
    group = client.group(f"{namespace}/../🧠 %", "../:\0")
    group.commit(puts, {"trace": values})
    group.move(tier)
    assert group.stat().tier == tier
    snapshot = group.read(names, {"trace": None})
    assert {name: item.data for name, item in snapshot.objects.items()} == puts
    assert snapshot.traces["trace"].records == values
    assert list(client.list_groups(group.namespace)) == [group.name]


@pytest.mark.parametrize("size", [401_000, 17_000_000, 80_000_000])
def test_large_checkpoint_round_trips(group: Group, size: int) -> None:
    data = random.Random(size).randbytes(size)
    group.commit({"checkpoint": data})
    is_equal = group.get("checkpoint") == data
    assert is_equal
    group.delete()


def test_large_records_round_trip(group: Group) -> None:
    records = [b"first", random.Random(1).randbytes(16 << 20), b"", b"last"]
    group.commit({"a": b"1"}, {"t": records})
    is_equal = group.read(["a"], {"t": None}).traces["t"].records == records
    assert is_equal


def test_exceeded_limit_leaves_earlier_data(group: Group) -> None:
    group.commit({"a": b"old"})
    with pytest.raises(tiermem.LimitExceededError, match=r"16777217.*16777216"):
        group.commit({"a": b"new"}, {"t": [bytes((16 << 20) + 1)]})
    assert group.get("a") == b"old"


def test_appends_keep_their_order(group: Group) -> None:
    records = [str(index).encode() for index in range(1000)]
    for record in records:
        group.commit(appends={"t": [record]})
    assert group.read(traces={"t": None}).traces["t"].records == records


@pytest.mark.parametrize("step_seconds", [0, -60], ids=["frozen", "reversed"])
def test_appends_keep_their_order_whatever_their_times(group: Group, step_seconds: int) -> None:
    """An import is the only way in which the clock of a caller reaches the cluster."""
    records, start = [str(index).encode() for index in range(1000)], time.time() - 60
    for index in range(0, 1000, 10):
        appends = {"t": records[index : index + 10]}
        group.commit(appends=appends, last_access_time=start + index * step_seconds)
    assert group.read(traces={"t": None}).traces["t"].records == records


def test_ttl_counts_from_the_latest_commit_and_deletes_the_whole_group(group: Group) -> None:
    # The set-up is repeated only if a stall may have let the TTL end before the second commit.
    for ttl_seconds in (5, 20, 80):
        group.commit({"a": b"1"}, {"t": [b"1"]})
        ttl_start = time.monotonic()
        group.set_ttl(ttl_seconds)
        time.sleep(1)
        start = time.monotonic()
        group.commit({"b": b"2"})
        if time.monotonic() - ttl_start < ttl_seconds - 1:
            break
    while (snapshot := group.read(["a", "b"], {"t": None})).version:
        assert (sorted(snapshot.objects), list(snapshot.traces)) == (["a", "b"], ["t"])
        assert time.monotonic() < start + 120, "the group did not expire"
        time.sleep(0.05)
    assert time.monotonic() - start > ttl_seconds - 0.5
    assert (snapshot.objects, snapshot.traces) == ({}, {})


def test_one_of_two_conditional_writers_wins(group: Group) -> None:
    def try_commit(version: int) -> bool:
        with suppress(tiermem.ConflictError):
            group.commit({"a": b"x"}, if_version=version)
            return True
        return False

    with ThreadPoolExecutor(2) as executor:
        for _ in range(20):
            assert sorted(executor.map(try_commit, [group.stat().version] * 2)) == [False, True]


def test_lone_writer_never_conflicts_during_migrations(group: Group) -> None:
    version = group.commit({"a": b"0"}).version
    with ThreadPoolExecutor(1) as executor:
        moves = [executor.submit(group.move, tier) for tier in TIERS * 2]
        while not moves[-1].done():
            version = group.commit({"a": b"1"}, if_version=version).version
        for move in moves:
            move.result()
    assert group.stat().version == version


def add_items(client: Client, namespace: str, writer: str) -> None:
    for index in range(100):
        client.group(namespace, "group").commit({f"{writer}/{index}": b"item"})


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
@pytest.mark.parametrize("context_type", ["fork", "spawn"])
def test_two_processes_add_items(client: Client, group: Group, context_type: str) -> None:
    assert group.stat().version == 0  # The parent is connected before the fork.
    is_fork = context_type == "fork"
    context = (
        multiprocessing.get_context("fork") if is_fork else multiprocessing.get_context("spawn")
    )
    processes = [context.Process(target=add_items, args=(client, group.namespace, w)) for w in "ab"]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
        assert process.exitcode == 0
    assert group.stat().object_count == 200


def test_appends_apply_once_while_each_node_is_paused_and_two_are_killed() -> None:
    with run_cluster() as cluster:
        group = Client(cluster.endpoints, timeout=60).group("namespace", "group")
        records: list[bytes] = []

        def append_records() -> None:
            for _ in range(20):
                records.append(str(len(records)).encode())
                group.commit(appends={"t": records[-1:]})

        append_records()
        for pid in cluster.node_pids:
            os.kill(pid, signal.SIGSTOP)
            try:
                append_records()
            finally:
                os.kill(pid, signal.SIGCONT)
        for pid in cluster.node_pids[-2:]:
            os.kill(pid, signal.SIGKILL)
            append_records()
        assert group.read(traces={"t": None}).traces["t"].records == records


def wait_until_healthy(endpoints: str) -> None:
    command = [os.environ["TIERMEM_BINARY"], "status", "--json", "--endpoints", endpoints]

    def is_healthy() -> object:
        output = subprocess.run(command, capture_output=True).stdout
        return json.loads(output or "{}").get("healthy")

    wait_until(is_healthy)


def test_retry_applies_once_and_idle_client_reconnects_after_each_node_is_killed() -> None:
    """One of the nodes leads the group when it is killed, and every connection is cut."""
    with run_cluster() as cluster, ExitStack() as restarted_nodes:
        client = Client(cluster.endpoints, timeout=60)
        group = client.group("namespace", "group")
        idle_group = Client(cluster.endpoints, timeout=60).group("namespace", "group")
        idle_group.commit(appends={"t": [b"equal"]})
        for pid, command in zip(cluster.node_pids, cluster.node_commands, strict=True):
            request_id = client.create_request_id()
            lost_reply = group.commit(appends={"t": [b"equal"]}, request_id=request_id)
            os.kill(pid, signal.SIGKILL)
            assert group.commit(appends={"t": [b"equal"]}, request_id=request_id) == lost_reply
            with suppress(FileNotFoundError):
                while "(zombie)" not in Path(f"/proc/{pid}/status").read_text():
                    time.sleep(0.01)
            process = restarted_nodes.enter_context(subprocess.Popen(command))
            restarted_nodes.callback(process.kill)
            wait_until_healthy(cluster.endpoints)
        idle_group.commit(appends={"t": [b"equal"]})
        assert group.read(traces={"t": None}).traces["t"].records == [b"equal"] * 7


def test_full_tier_refuses_commits_explicitly() -> None:
    configuration = '[nvme]\ncapacity = "64 MiB"\n[archive.emulator]\ncapacity = "1 MiB"\n'
    with run_cluster(configuration) as cluster:
        group = Client(cluster.endpoints, timeout=60).group("namespace", "group")
        data = random.Random(1).randbytes(1 << 20)
        stored_names = []

        def fill_tier() -> None:
            for index in range(400):
                group.commit({str(index): data})
                stored_names.append(str(index))

        with pytest.raises(tiermem.TierFullError, match=r"(?i)nvme"):
            fill_tier()
        assert group.stat().object_count == len(stored_names) > 0
        assert all(group.get(name) == data for name in stored_names)
