"""Forced erasure, against a real cluster."""

import multiprocessing
import warnings

import pytest
from cluster import run_cluster, run_command

import tiermem


def test_erase_waits_and_names_what_remains(client: tiermem.Client, namespace: str) -> None:
    deleted, kept = client.group(namespace, "deleted"), client.group(namespace, "kept")
    deleted.commit({"state": b"secret"})
    kept.commit({"state": b"kept"})
    deleted.delete()
    with pytest.raises(tiermem.UnavailableError, match="erasure is not complete"):
        client.erase(timeout=0.1)
    assert client.erase(timeout=240) == []
    assert (deleted.get("state"), kept.get("state")) == (None, b"kept")


def test_erase_warns_of_a_name_in_a_shard_boundary() -> None:
    with run_cluster() as cluster, tiermem.Client(cluster.endpoints, timeout=60) as client:
        run_command("shard", "split", "--at", "users/bela", "--endpoints", cluster.endpoints)
        with pytest.warns(RuntimeWarning, match="the lower boundaries of the shards"):
            assert client.erase(timeout=240) == []
        with warnings.catch_warnings(record=True) as issued:
            warnings.simplefilter("default")
            for _ in range(2):
                client.erase(timeout=240)
        assert [warning.category for warning in issued].count(RuntimeWarning) == 2


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_erase_does_not_reuse_the_erasure_of_a_forked_child(
    client: tiermem.Client, group: tiermem.Group
) -> None:
    client.erase(timeout=240)  # The child inherits all state that this call initializes.
    child = multiprocessing.get_context("fork").Process(target=client.erase)
    child.start()
    child.join()
    assert child.exitcode == 0
    group.commit({"state": b"secret"})
    group.delete()
    with pytest.raises(tiermem.UnavailableError, match="erasure is not complete"):
        client.erase(timeout=0.1)
