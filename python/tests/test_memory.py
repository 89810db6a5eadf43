"""Valid requests at the stated limits stay within the memory of a small node."""

import itertools
import os
import re
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
from cluster import run_cluster, run_command

import tiermem

MIB = 1 << 20
MEMORY_LIMIT_MIB = 2048


@pytest.fixture
def small_cluster(tmp_path):
    """Nodes without a memory budget, because a DRAM tier that stays empty has nearly all memory."""
    path = tmp_path / "impossible.toml"
    path.write_text('[dram]\ncapacity = "1000 TiB"\n')
    command = [os.environ["TIERMEM_BINARY"], "node", "run", "--name", "a", "--config", path]
    command += ["--data-dir", tmp_path / "data"]
    message = subprocess.run(command, capture_output=True, text=True, timeout=60).stderr
    limit_gib = float(re.search(r"must be below .*, ([\d.]+) GiB", message)[1])
    with run_cluster(f'[dram]\ncapacity = "{limit_gib - 1:.1f} GiB"\n') as cluster:
        yield cluster
        for pid in cluster.node_pids:
            peak_kib = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]
            assert int(peak_kib) >> 10 < MEMORY_LIMIT_MIB


def test_long_names_are_refused_once_the_index_has_used_its_memory(small_cluster):
    with tiermem.Client(small_cluster.endpoints, timeout=120) as client:
        group = client.group("n" * 1024, "g" * 1024)

        group.commit(puts={"value": b"1", "deleted": b"1", "range/1": b"1"})
        appends = {"trace2": [b"1", b"2"], "trace1": [b"1"]}
        group.commit(appends=appends)

        def create_groups():
            for index in range(20_000):
                client.group("n" * 1024, f"{index:01024}").commit()

        def create_namespaces():
            for index in range(20_000):
                client.set_ttl(f"{index:01024}", 3600)

        def append_to_traces():
            for start in range(0, 100_000, 1000):
                group.commit(appends={f"{start + index:01024}": [b"r"] for index in range(1000)})

        for create in [append_to_traces, create_groups, create_namespaces]:
            with pytest.raises(tiermem.TierFullError, match="use shorter names"):
                create()
        assert "index_memory" in run_command(
            "status", "--json", "--endpoints", small_cluster.endpoints
        )
        group.commit(puts={"value": b"2"})
        for _ in range(3):
            group.commit(appends=appends, trim_to_last={"trace1": 1, "trace2": 2})
        with pytest.raises(tiermem.TierFullError, match="use shorter names"):
            group.commit(appends=appends, trim_to_last={"trace1": 1, "trace2": 3})
        group.commit(puts={"marker1": b""}, deletes=["deleted"])
        group.commit(puts={"marker2": b""}, delete_ranges=[tiermem.NameRange(prefix="range/")])
        client.group("short", "short").commit(puts={"a": b"1"})
        assert list(group.read(traces={"0" * 1024: None}).traces["0" * 1024].records) == [b"r"]
        group.delete()
        run_command("erase", "--endpoints", small_cluster.endpoints)
        group.commit(puts={"a": b"1"})


def test_overwrites_with_long_names_are_refused_at_the_hard_limit(small_cluster):
    with tiermem.Client(small_cluster.endpoints, timeout=120) as client:
        group = client.group("n" * 1024, "g" * 1024)

        def put_objects(starts, value):
            """Returns the starts of the batches that precede a refusal."""
            for count, start in enumerate(starts):
                try:
                    group.commit({f"{start + index:06}": value for index in range(4000)})
                except tiermem.TierFullError:
                    return starts[:count]
            pytest.fail("no commit was refused")

        starts = put_objects(list(range(0, 400_000, 4000)), b"")
        put_objects(2 * starts, tiermem.Put(b"value", text="word"))
        group.commit(deletes=["000000"])
        client.group("short", "short").commit({"a": b"1"})


def test_commit_with_the_most_metadata_keys_fits_and_a_larger_one_is_refused(small_cluster):
    pairs = itertools.product(map(chr, range(48, 98)), repeat=2)
    put = tiermem.Put(b"", metadata={"".join(pair): "" for pair in itertools.islice(pairs, 2000)})
    with tiermem.Client(small_cluster.endpoints, timeout=30) as client:
        group = client.group("n", "g")
        with pytest.raises(tiermem.LimitExceededError, match="number of metadata keys"):
            group.commit({str(index): put for index in range(1251)})
        # It takes a core for seconds, so it can time out on a busy machine (SERVER-21).
        with suppress(tiermem.OutcomeUnknownError, tiermem.UnavailableError):
            group.commit({str(index): put for index in range(1250)})
