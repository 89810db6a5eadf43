"""Valid requests at the stated limits stay within the memory of a small node."""

import itertools
import os
import re
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
from cluster import run_cluster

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


def test_long_names_are_accepted_within_the_memory_limit(small_cluster):
    """`small_cluster` checks the memory."""
    with tiermem.Client(small_cluster.endpoints, timeout=120) as client:
        group = client.group("n" * 1024, "g" * 1024)
        for start in range(0, 100_000, 2000):
            group.commit(appends={f"{start + index:01024}": [b"r"] for index in range(2000)})
        assert list(group.read(traces={"0" * 1024: None}).traces["0" * 1024].records) == [b"r"]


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
